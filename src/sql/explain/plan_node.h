#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/executor/operator.h"
#include "sql/parser/node.h"

// The output of EXPLAIN.
namespace walshift::sql {

struct ExplainOptions {
  bool analyzes = false;
  bool has_costs = false;
  bool has_timing = false;
  bool has_summary = false;
  bool is_json = false;
  bool has_child_statistics = true;  // False: only the root has row counts and times.
};

// Returns nullopt unless `statement` is an ExplainStmt.
std::optional<ExplainOptions> parse_explain_options(const Node& statement);

struct PlanNode {
  // Has no effect if `value` is empty.
  void add_property(std::string name, std::string value);

  std::string type;
  std::string relation_name;
  std::string index_name;
  std::string subplan_name;
  std::vector<std::pair<std::string, std::string>> properties;
  std::vector<PlanNode> children;
  std::optional<Estimate> estimate;
  OperatorStatistics statistics;
  uint64_t removed_row_count = 0;  // By the node's filter.
};

// Returns a row for each line of text, or one row of JSON.
std::vector<types::Row> format_plan(const PlanNode& root, const ExplainOptions& options,
                                    Duration execution_time);

}  // namespace walshift::sql
