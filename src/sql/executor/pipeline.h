#pragma once

#include <optional>

#include "sql/executor/operator.h"

namespace walshift::sql {

struct CachedLookup;
struct HashJoin;
struct TableScan;

// A table scan and the operators above it that handle each of its rows independently, so that
// several threads can run them on different key ranges (parallel_scan.h).
struct Pipeline {
  const TableScan* scan = nullptr;
  std::vector<const HashJoin*> hash_joins;
  std::vector<const CachedLookup*> lookups;
};

// Returns true if several threads may evaluate `expression` for one session at the same time.
bool is_parallel_safe(const Expression& expression);

// Returns nullopt unless all of `input` is a pipeline.
std::optional<Pipeline> find_pipeline(const Operator& input);

}  // namespace walshift::sql
