#include "sql/explain/explainer.h"

#include "common/log.h"
#include "runtime/task.h"
#include "sql/binder/statement_body.h"
#include "sql/functions/function.h"
#include "types/format.h"
#include "types/text.h"

namespace walshift::sql {

PlanNode Explainer::describe_operator(const Operator& step) {
  stack_guard_.check_depth();
  runtime::yield_if_due();
  PlanNode node;
  step.describe_step(*this, node);
  const auto entry = statistics_.find(&step);
  // An operator without a node of its own, such as a filter, has described its input.
  const uint64_t input_row_count = node.statistics.row_count;
  node.statistics = entry == statistics_.end() ? OperatorStatistics() : entry->second;
  node.removed_row_count += input_row_count - std::min(input_row_count, node.statistics.row_count);
  node.estimate = step.get_estimate();
  return node;
}

PlanNode Explainer::describe_modification(const StatementBody& body, const Operator& root) {
  const auto* insert = std::get_if<Insert>(&body);
  const auto* update = std::get_if<Update>(&body);
  PlanNode node{insert != nullptr   ? "Insert"
                : update != nullptr ? "Update"
                                    : "Delete",
                find_target(body)->table->name};
  if (root) {
    node.children.push_back(describe_operator(root));
  }
  // The new values are not shown, but formatting them finds their subqueries.
  if (insert != nullptr) {
    for (const std::vector<Expression>& row : insert->rows) {
      for (const Expression& expression : row) {
        format_expression(expression);
      }
    }
    if (insert->on_conflict) {
      node.add_property("Conflict Resolution",
                        insert->on_conflict->assignments.empty() ? "NOTHING" : "UPDATE");
    }
  } else if (update != nullptr) {
    for (const Assignment& assignment : update->assignments) {
      format_expression(assignment.expression);
    }
  }
  return node;
}

void Explainer::add_subplans(PlanNode& root) {
  for (; !pending_subplans_.empty(); pending_subplans_.pop_front()) {
    if (const auto* query = std::get_if<const Query*>(&pending_subplans_.front())) {
      root.children.push_back(describe_operator(subplans_.subqueries.at(*query).root));
      root.children.back().subplan_name = subplan_names_.at(*query);
      continue;
    }
    const CommonTable* table = std::get<const CommonTable*>(pending_subplans_.front());
    const CommonTablePlan& plan = subplans_.common_tables.at(table);
    if (table->modification) {
      root.children.push_back(describe_modification(table->modification->body, plan.root));
      root.children.back().statistics.loop_count = 1;
    } else {
      root.children.push_back(
          plan.recursive_root ? describe_parent("Recursive Union", plan.root, plan.recursive_root)
                              : describe_operator(plan.root));
    }
    root.children.back().subplan_name = subplan_names_.at(table);
  }
}

void Explainer::refer_to_common_table(const CommonTable& table) {
  if (subplan_names_.try_emplace(&table, "CTE " + types::quote_identifier(table.name)).second) {
    pending_subplans_.emplace_back(&table);
  }
}

void Explainer::name_variable(VariableIndex variable, std::string_view name) {
  // A name can be an expression of other names, which would otherwise grow exponentially.
  constexpr size_t kMaxSize = 256;
  variable_names_[variable] =
      std::string(types::get_byte_prefix(name, kMaxSize)) + (name.size() > kMaxSize ? "..." : "");
}

void Explainer::name_table_columns(const catalog::Table& table, VariableRange variables) {
  if (variable_names_.contains(variables.first)) {
    return;
  }
  std::string name = table.name;
  if (const size_t count = table_reference_counts_[name]++; count > 0) {
    name += fmt::format("_{}", count);
  }
  const std::string prefix = qualifies_columns_ ? types::quote_identifier(name) + "." : "";
  const auto column_count = static_cast<uint32_t>(table.columns.size());
  name_columns(table.columns, {variables.first, column_count}, prefix);
  if (table.is_partitioned()) {
    name_variable(variables.first + column_count, prefix + "tableoid");
  }
}

std::string Explainer::format_variable(VariableIndex variable) const {
  const auto entry = variable_names_.find(variable);
  return entry == variable_names_.end() ? "?column?" : entry->second;
}

std::string Explainer::format_expressions(const Expressions& expressions,
                                          std::string_view separator) {
  std::string text;
  for (const Expression* expression : expressions) {
    text += text.empty() ? "" : separator;
    text += format_expression(*expression);
  }
  return text;
}

std::string Explainer::format_arguments(const Expression& expression, std::string_view separator) {
  Expressions arguments;
  for (const Expression& argument : expression.arguments) {
    arguments.push_back(&argument);
  }
  return format_expressions(arguments, separator);
}

std::string Explainer::format_constant(const Expression& constant) const {
  const Oid type = constant.type.oid;
  if (constant.value.is_null()) {
    return "NULL";
  }
  if (type == types::kBool) {
    return fmt::to_string(constant.value.get_bool());
  }
  const std::string text = types::format_text(constant.value, type, format_options_);
  return types::is_integer_type(type) || type == types::kNumeric ? text
                                                                 : types::quote_literal(text);
}

std::string Explainer::format_call(const Expression& call) {
  const std::string& name = call.function->name;
  if (!call.function->is_operator()) {
    const bool has_star = call.function->is_aggregate() && call.arguments.empty();
    return fmt::format("{}({})", name, has_star ? "*" : format_arguments(call));
  }
  return fmt::format("({}{})", call.arguments.size() == 1 ? name + " " : "",
                     format_arguments(call, " " + name + " "));
}

std::string Explainer::format_case(const Expression& expression) {
  std::string text = "CASE";
  for (size_t index = 0; index + 1 < expression.arguments.size(); ++index) {
    text += (index % 2 == 0 ? " WHEN " : " THEN ") + format_expression(expression.arguments[index]);
  }
  return text + " ELSE " + format_expression(expression.arguments.back()) + " END";
}

std::string Explainer::format_subquery(const Expression& expression) {
  const auto [entry, is_new] = subplan_names_.try_emplace(expression.query.get());
  if (is_new) {
    const bool is_correlated = subplans_.subqueries.at(expression.query.get()).is_correlated;
    entry->second = fmt::format("{} {}", is_correlated ? "SubPlan" : "InitPlan", ++subquery_count_);
    pending_subplans_.emplace_back(expression.query.get());
  }
  return "(" + entry->second + ")";
}

std::string Explainer::format_expression(const Expression& expression) {
  using enum ExpressionKind;
  stack_guard_.check_depth();
  const auto format_argument = [&](size_t index) {
    return format_expression(expression.arguments[index]);
  };
  const auto enclose_arguments = [&](const char* prefix, const char* separator,
                                     const char* suffix) {
    return prefix + format_arguments(expression, separator) + suffix;
  };
  switch (expression.kind) {
    case kConstant:
      return format_constant(expression);
    case kParameter:
      return fmt::format("${}", expression.index + 1);
    case kVariable:
      return format_variable(expression.index);
    case kCall:
      return format_call(expression);
    case kCast:
      return format_argument(0) + "::" + types::format_type(expression.type);
    case kAnd:
      return enclose_arguments("(", " AND ", ")");
    case kOr:
      return enclose_arguments("(", " OR ", ")");
    case kNot:
      return enclose_arguments("(NOT ", "", ")");
    case kIsNull:
      return enclose_arguments("(", "", " IS NULL)");
    case kTrueOnError:
      return enclose_arguments("TRUE_ON_ERROR(", "", ")");
    case kCase:
      return format_case(expression);
    case kCoalesce:
      return enclose_arguments("COALESCE(", ", ", ")");
    case kGreatest:
      return enclose_arguments("GREATEST(", ", ", ")");
    case kLeast:
      return enclose_arguments("LEAST(", ", ", ")");
    case kLet:
      name_variable(expression.index, format_argument(0));
      return format_argument(1);
    case kArray:
      return enclose_arguments("ARRAY[", ", ", "]");
    case kSubscript:
      return fmt::format("{}[{}]", format_argument(0), format_argument(1));
    case kSlice:
      return fmt::format("{}[{}:{}]", format_argument(0), format_argument(1), format_argument(2));
    case kAnyElement:
      name_variable(expression.index, "ANY (" + format_argument(0) + ")");
      return format_argument(1);
    case kScalarSubquery:
      return format_subquery(expression);
    case kExists:
      return "EXISTS" + format_subquery(expression);
    case kArraySubquery:
      return "ARRAY" + format_subquery(expression);
    case kAnyRow:
      name_columns(expression.query->outputs,
                   {expression.index, static_cast<uint32_t>(expression.query->visible_count)},
                   format_subquery(expression) + ".");
      return enclose_arguments("(ANY ", "", ")");
  }
  log_fatal("invalid expression kind {}", static_cast<int>(expression.kind));
}

}  // namespace walshift::sql
