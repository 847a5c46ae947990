#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "sql/executor/subquery.h"
#include "sql/explain/plan_node.h"
#include "sql/stack_guard.h"
#include "types/format.h"
#include "types/identifier.h"

namespace walshift::sql {

// Describes the operators and expressions of one statement. An operator names the variables that it
// sets, so it is described before the expressions that read them. Not thread-safe.
class Explainer {
 public:
  // The arguments must outlive the explainer.
  Explainer(const BoundStatement& statement, const Subplans& subplans,
            const PlanStatistics& statistics, const types::FormatOptions& format_options,
            Execution& execution)
      : subplans_(subplans),
        statistics_(statistics),
        format_options_(format_options),
        execution_(execution),
        qualifies_columns_(statement.tables.size() > 1) {}

  // It has the parameters of the statement, and runs no operator.
  Execution& get_execution() const { return execution_; }

  PlanNode describe_operator(const Operator& step);
  PlanNode describe_modification(const StatementBody& body, const Operator& root);

  // Returns a node of `type` whose children describe `inputs`.
  PlanNode describe_parent(std::string type, const auto&... inputs) {
    PlanNode node{std::move(type)};
    (node.children.push_back(describe_operator(inputs)), ...);
    return node;
  }

  // Adds to `root` the subqueries and WITH queries that have been referred to.
  void add_subplans(PlanNode& root);
  void refer_to_common_table(const CommonTable& table);

  void name_variable(VariableIndex variable, std::string_view name);
  void name_table_columns(const catalog::Table& table, VariableRange variables);
  void name_columns(const auto& columns, VariableRange variables, const std::string& prefix = {}) {
    for (uint32_t index = 0; index < variables.count; ++index) {
      name_variable(variables.first + index, prefix + types::quote_identifier(columns[index].name));
    }
  }

  std::string format_variable(VariableIndex variable) const;
  std::string format_expression(const Expression& expression);
  std::string format_expressions(const Expressions& expressions, std::string_view separator);

 private:
  std::string format_arguments(const Expression& expression, std::string_view separator = ", ");
  std::string format_constant(const Expression& constant) const;
  std::string format_call(const Expression& call);
  std::string format_case(const Expression& expression);
  std::string format_subquery(const Expression& expression);

  const Subplans& subplans_;
  const PlanStatistics& statistics_;
  const types::FormatOptions& format_options_;
  Execution& execution_;
  const bool qualifies_columns_;
  StackGuard stack_guard_;
  absl::flat_hash_map<VariableIndex, std::string> variable_names_;
  absl::flat_hash_map<std::string, size_t> table_reference_counts_;
  absl::flat_hash_map<const void*, std::string> subplan_names_;
  size_t subquery_count_ = 0;
  std::deque<std::variant<const Query*, const CommonTable*>> pending_subplans_;
};

}  // namespace walshift::sql
