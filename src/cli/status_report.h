#pragma once

#include "cli/cluster_status.h"

namespace walshift::cli {

// Returns the value of `key` as text, or "-" if it is null or absent.
std::string format_cell(const Json& entry, const char* key);

// Returns a line for an element of the "problems" of `cluster`.
std::string format_problem(const Json& cluster, const Json& problem);

// Prints a row for each node in a result of fetch_status, and then the problems.
void print_status_table(const Json& status);

// `walshift cluster status`: unhealthy clusters come first. With `repeats`, it never returns.
// Returns whether every cluster is healthy.
bool print_cluster_status(const Path& data_directory, bool as_json, bool repeats);

// Returns a phrase about the single failures that would stop the writes of `cluster`.
std::string format_fault_tolerance(const Json& cluster);

}  // namespace walshift::cli
