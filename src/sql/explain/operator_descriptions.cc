// How each operator appears in EXPLAIN, with PostgreSQL's node names where it has the operator.
#include <fmt/format.h>

#include <array>

#include "sql/binder/deparse.h"
#include "sql/executor/aggregate.h"
#include "sql/executor/join.h"
#include "sql/executor/relational.h"
#include "sql/executor/row_lock.h"
#include "sql/executor/sources.h"
#include "sql/executor/window.h"
#include "sql/explain/explainer.h"
#include "sql/functions/function.h"
#include "sql/virtual_table.h"

namespace walshift::sql {
namespace {

constexpr std::string_view kAnd = " AND ";

// Joins the results of `format_element` for the indexes below `count`.
std::string format_list(size_t count, std::string_view separator,
                        const std::function<std::string(size_t)>& format_element) {
  std::string text;
  for (size_t index = 0; index < count; ++index) {
    text.append(index == 0 ? "" : separator).append(format_element(index));
  }
  return text;
}

std::string format_keys(const std::vector<KeyColumn>& keys, const Explainer& explainer) {
  return format_list(keys.size(), ", ", [&](size_t index) {
    return explainer.format_variable(keys[index].variable) + deparse_order(keys[index].order);
  });
}

std::string format_equalities(const Expressions& left, const Expressions& right,
                              Explainer& explainer) {
  return format_list(left.size(), kAnd, [&](size_t index) {
    return "(" + explainer.format_expressions({left[index], right[index]}, " = ") + ")";
  });
}

std::string format_index_column(const FromItem& item, const catalog::Index& index, size_t position,
                                Explainer& explainer) {
  const auto bound_index = std::ranges::find(item.indexes, &index, &BoundIndex::index);
  return bound_index != item.indexes.end()
             ? explainer.format_expression(bound_index->keys[position])
             : explainer.format_variable(item.variables.first + index.columns[position] - 1);
}

void describe_access(const FromItem& item, const AccessPath& path, Explainer& explainer,
                     PlanNode& node) {
  explainer.name_table_columns(*item.table, item.variables);
  node.relation_name = item.table->name;
  if (path.index == nullptr) {
    return;
  }
  node.index_name = path.index->name;
  const auto format_comparison = [&](size_t position, const char* symbol, const Expression* value) {
    return fmt::format("({} {} {})", format_index_column(item, *path.index, position, explainer),
                       symbol, explainer.format_expression(*value));
  };
  std::vector<std::string> conditions;
  for (const KeyEquality& equality : path.equalities) {
    const std::string text = format_list(equality.sources.size(), " OR ", [&](size_t index) {
      const KeySource& source = equality.sources[index];
      return source.any_test != nullptr ? explainer.format_expression(*source.any_test)
                                        : format_comparison(conditions.size(), "=", source.value);
    });
    conditions.push_back(equality.sources.size() > 1 ? "(" + text + ")" : text);
  }
  if (const auto& bound = path.lower_bound) {
    conditions.push_back(
        format_comparison(path.equalities.size(), bound->is_inclusive ? ">=" : ">", bound->value));
  }
  if (const auto& bound = path.upper_bound) {
    conditions.push_back(
        format_comparison(path.equalities.size(), bound->is_inclusive ? "<=" : "<", bound->value));
  }
  node.add_property("Index Cond", fmt::to_string(fmt::join(conditions, kAnd)));
}

}  // namespace

void TableScan::describe_step(Explainer& explainer, PlanNode& node) const {
  node.type = path.index == nullptr ? "Seq Scan" : "Index Scan";
  node.type += path.is_backward ? " Backward" : "";
  describe_access(*item, path, explainer, node);
}

void LockByKey::describe_step(Explainer& explainer, PlanNode& node) const {
  node.type = "Locking Lookup";
  describe_access(*item, path, explainer, node);
  node.add_property("Filter", explainer.format_expressions(conditions, kAnd));
}

void LockRows::describe_step(Explainer& explainer, PlanNode& node) const {
  node = explainer.describe_parent("LockRows", input);
}

void SingleRow::describe_step(Explainer&, PlanNode& node) const { node.type = "Result"; }

void ValuesScan::describe_step(Explainer& explainer, PlanNode& node) const {
  node.type = "Values Scan";
  for (uint32_t index = 0; index < item->variables.count; ++index) {
    explainer.name_variable(item->variables.first + index, fmt::format("column{}", index + 1));
  }
}

void VirtualTableScan::describe_step(Explainer& explainer, PlanNode& node) const {
  node = {"Seq Scan", item->virtual_table->name};
  explainer.name_columns(item->virtual_table->columns, item->variables);
}

void FunctionScan::describe_step(Explainer& explainer, PlanNode& node) const {
  node.type = "Function Scan";
  const auto describe_call = [&](size_t index) {
    const auto& [call, variables] = functions[index];
    std::string text = explainer.format_expression(call);
    explainer.name_variable(variables.first, call.function != nullptr ? call.function->name : text);
    if (call.function != nullptr && call.function->output_columns.size() == variables.count) {
      explainer.name_columns(call.function->output_columns, variables);
    }
    return text;
  };
  node.add_property("Function Call", format_list(functions.size(), ", ", describe_call));
  if (ordinality_variable) {
    explainer.name_variable(*ordinality_variable, "ordinality");
  }
}

void StoredScan::describe_step(Explainer& explainer, PlanNode& node) const {
  node = explainer.describe_parent("Materialize", input);
}

void StoredScanScope::describe_step(Explainer& explainer, PlanNode& node) const {
  node = explainer.describe_operator(input);
}

void CommonTableScope::describe_step(Explainer& explainer, PlanNode& node) const {
  node = explainer.describe_operator(input);
}

void CommonTableScan::describe_step(Explainer& explainer, PlanNode& node) const {
  const CommonTable& table = *item->common_table;
  node = {item->kind == FromKind::kWorkingTable ? "WorkTable Scan" : "CTE Scan", table.name};
  explainer.name_columns(table.query->outputs, item->variables,
                         types::quote_identifier(table.name) + ".");
  explainer.refer_to_common_table(table);
}

void Filter::describe_step(Explainer& explainer, PlanNode& node) const {
  node = explainer.describe_operator(input);
  const std::string text = explainer.format_expressions(conditions, kAnd);
  if (!node.properties.empty() && node.properties.back().first == "Filter") {
    node.properties.back().second.append(kAnd).append(text);
  } else {
    node.add_property("Filter", text);
  }
}

void Prefilter::describe_step(Explainer& explainer, PlanNode& node) const {
  node = explainer.describe_operator(input);
}

void Project::describe_step(Explainer& explainer, PlanNode& node) const {
  node = explainer.describe_operator(input);
  for (size_t index = 0; index < outputs.size(); ++index) {
    explainer.name_variable(outputs[index], explainer.format_expression(*expressions[index]));
  }
}

void Sort::describe_step(Explainer& explainer, PlanNode& node) const {
  node = explainer.describe_parent("Sort", input);
  node.add_property("Sort Key", format_keys(keys, explainer));
}

void Distinct::describe_step(Explainer& explainer, PlanNode& node) const {
  node = explainer.describe_parent("Unique", input);
  node.add_property("Group Key", format_keys(keys, explainer));
}

void Limit::describe_step(Explainer& explainer, PlanNode& node) const {
  node = explainer.describe_parent("Limit", input);
}

void FirstNonNull::describe_step(Explainer& explainer, PlanNode& node) const {
  node = explainer.describe_parent("Limit", input);
}

void SetOperation::describe_step(Explainer& explainer, PlanNode& node) const {
  constexpr std::array kNames{"Union", "Intersect", "Except"};
  node = explainer.describe_parent(kNames.at(static_cast<size_t>(item->set_operator)), left, right);
  node.type += item->keeps_duplicates ? " All" : "";
  explainer.name_columns(item->query->outputs, item->variables);
}

void Aggregate::describe_step(Explainer& explainer, PlanNode& node) const {
  node = explainer.describe_parent(group_keys.empty() ? "Aggregate" : "HashAggregate", input);
  const auto describe_key = [&](size_t index) {
    std::string text = explainer.format_expression(group_keys[index].expression);
    explainer.name_variable(group_keys[index].variable, text);
    return text;
  };
  node.add_property("Group Key", format_list(group_keys.size(), ", ", describe_key));
  for (const AggregateCall& aggregate : calls) {
    explainer.name_variable(aggregate.variable, explainer.format_expression(aggregate.call));
  }
}

void Window::describe_step(Explainer& explainer, PlanNode& node) const {
  node = explainer.describe_parent("WindowAgg", input);
  for (const WindowCall* call : calls) {
    explainer.name_variable(call->variable, "(window result)");
  }
}

void NestedLoopJoin::describe_step(Explainer& explainer, PlanNode& node) const {
  node = explainer.describe_parent(keeps_unmatched_left ? "Nested Loop Left Join" : "Nested Loop",
                                   left, right);
}

void HashJoin::describe_step(Explainer& explainer, PlanNode& node) const {
  constexpr std::array kNames{"Hash Join", "Hash Left Join", "Hash Right Join", "Hash Full Join"};
  node = explainer.describe_parent(kNames.at(static_cast<size_t>(kind)), left, right);
  node.add_property("Hash Cond", format_equalities(left_keys, right_keys, explainer));
  node.add_property("Join Filter", explainer.format_expressions(conditions, kAnd));
}

void CachedLookup::describe_step(Explainer& explainer, PlanNode& node) const {
  node = index_lookup ? explainer.describe_parent("Adaptive Lookup", index_lookup, input)
                      : explainer.describe_parent("Cached Lookup", input);
  node.add_property("Hash Cond", format_equalities(probes, keys, explainer));
}

}  // namespace walshift::sql
