#include "sql/executor/pipeline.h"

#include <algorithm>

#include "sql/executor/join.h"
#include "sql/executor/relational.h"
#include "sql/executor/table_scan.h"
#include "sql/functions/function.h"

namespace walshift::sql {
namespace {

bool are_parallel_safe(const Expressions& expressions) {
  return std::ranges::all_of(
      expressions, [](const Expression* expression) { return is_parallel_safe(*expression); });
}

}  // namespace

bool is_parallel_safe(const Expression& expression) {
  return !contains_node(expression, [](const Expression& node) {
    return node.query || (node.function != nullptr && !node.function->is_parallel_safe);
  });
}

std::optional<Pipeline> find_pipeline(const Operator& input) {
  Pipeline pipeline;
  return input.extend_pipeline(pipeline) ? std::optional(std::move(pipeline)) : std::nullopt;
}

bool TableScan::extend_pipeline(Pipeline& pipeline) const {
  const auto is_safe = [](const KeyCondition& condition) {
    return condition.value == nullptr || is_parallel_safe(*condition.value);
  };
  pipeline.scan = this;
  return !path.is_backward && path.has_single_range() &&
         std::ranges::all_of(path.ranges[0].equalities, is_safe) &&
         std::ranges::all_of(path.ranges[0].bounds, is_safe);
}

bool Filter::extend_pipeline(Pipeline& pipeline) const {
  return are_parallel_safe(conditions) && input.extend_pipeline(pipeline);
}

bool Project::extend_pipeline(Pipeline& pipeline) const {
  return are_parallel_safe(expressions) && input.extend_pipeline(pipeline);
}

// Each worker runs all of `right` for its rows of `left`.
bool NestedLoopJoin::extend_pipeline(Pipeline& pipeline) const {
  const std::optional<Pipeline> inner = find_pipeline(right);
  if (!inner || !inner->hash_joins.empty()) {
    return false;
  }
  std::ranges::copy(inner->lookups, std::back_inserter(pipeline.lookups));
  return left.extend_pipeline(pipeline);
}

// Only the leader reads `right`.
bool HashJoin::extend_pipeline(Pipeline& pipeline) const {
  pipeline.hash_joins.push_back(this);
  return !preserves_right() && are_parallel_safe(left_keys) && are_parallel_safe(conditions) &&
         are_parallel_safe(unhashed_conditions) && left.extend_pipeline(pipeline);
}

// `probes` are among the expressions of `index_lookup`.
bool CachedLookup::extend_pipeline(Pipeline& pipeline) const {
  pipeline.lookups.push_back(this);
  return index_lookup && index_lookup.extend_pipeline(pipeline);
}

}  // namespace walshift::sql
