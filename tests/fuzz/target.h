#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace walshift::fuzz {

// `run_input` rejects an input by throwing an Error. Any other exception is a finding, and so is a
// failed WALSHIFT_CHECK or a sanitizer report.
struct Target {
  std::function<void(std::string_view input)> run_input;
  std::vector<std::string> seeds;
};

using Targets = std::map<std::string, Target>;

void add_backup_targets(Targets& targets);
void add_connection_targets(Targets& targets);
void add_record_targets(Targets& targets);
void add_text_targets(Targets& targets);

// Returns the queries in tests/integration/sql_cases, relative to the working directory.
std::vector<std::string> read_sample_queries();

}  // namespace walshift::fuzz
