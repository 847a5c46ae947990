// How each operator appears in EXPLAIN, with PostgreSQL's node names where it has the operator.
#include <fmt/format.h>

#include <array>

#include "sql/binder/deparse.h"
#include "sql/executor/aggregate.h"
#include "sql/executor/join.h"
#include "sql/executor/merge_append.h"
#include "sql/executor/merge_join.h"
#include "sql/executor/partition_scan.h"
#include "sql/executor/relational.h"
#include "sql/executor/row_lock.h"
#include "sql/executor/runs.h"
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

std::string format_key_condition(const KeyCondition& condition, Explainer& explainer) {
  constexpr std::array kSymbols{"= ",  "< ",  "<= ", "> ", ">= ", "IS NULL", "IS NOT NULL",
                                "~~ ", "^@ ", "@> ", "? ", "~~ ", "~~* "};
  return fmt::format(
      "({} {}{})", explainer.format_expression(*condition.operand),
      kSymbols.at(static_cast<size_t>(condition.test)),
      condition.value != nullptr ? explainer.format_expression(*condition.value) : "");
}

// Adds the drivers of `range` to `node`.
std::string format_range(const IndexRange& range, Explainer& explainer, PlanNode& node) {
  for (const Operator& driver : range.drivers) {
    if (PlanNode child = explainer.describe_operator(driver); !child.type.empty()) {
      node.children.push_back(std::move(child));
    }
  }
  KeyConditions conditions = range.equalities;
  conditions.insert(conditions.end(), range.bounds.begin(), range.bounds.end());
  return format_list(conditions.size(), kAnd, [&](size_t index) {
    return format_key_condition(conditions[index], explainer);
  });
}

void describe_access(const FromItem& item, const AccessPath& path, Explainer& explainer,
                     PlanNode& node) {
  explainer.name_table_columns(*item.table, item.variables);
  node.relation_name = item.table->name;
  node.index_name = path.index != nullptr ? path.index->name : "";
  node.add_property("Index Cond", format_list(path.ranges.size(), " OR ", [&](size_t index) {
                      return format_range(path.ranges[index], explainer, node);
                    }));
}

}  // namespace

void TableScan::describe_step(Explainer& explainer, PlanNode& node) const {
  node.type = path.is_index_only ? "Index Only Scan" : path.index ? "Index Scan" : "Seq Scan";
  node.type += path.is_backward ? " Backward" : "";
  describe_access(*item, path, explainer, node);
}

void IndexUnion::describe_step(Explainer& explainer, PlanNode& node) const {
  node = {"Index Union", table_scan.item->table->name};
  std::vector<std::string> names;
  std::vector<std::string> conditions;
  for (const AccessPath& path : paths) {
    PlanNode scan;
    describe_access(*table_scan.item, path, explainer, scan);
    conditions.push_back(scan.properties[0].second);
    names.push_back(types::quote_identifier(scan.index_name));
    std::ranges::move(scan.children, std::back_inserter(node.children));
  }
  node.add_property("Indexes", fmt::to_string(fmt::join(names, ", ")));
  node.add_property("Index Cond", fmt::to_string(fmt::join(conditions, " OR ")));
}

void PartitionScan::describe_step(Explainer& explainer, PlanNode& node) const {
  constexpr size_t kMaxNameCount = 10;
  node = {merge_keys.empty() ? "Append" : "Merge Append", item->table->name};
  explainer.name_table_columns(*item->table, item->variables);
  std::vector<std::string> texts;
  PartitionPruning known_pruning = pruning;
  for (std::vector<KeyRanges>& conditions : known_pruning.conditions) {
    for (const KeyRanges& condition : conditions) {
      const std::vector<IndexRange>& ranges = condition.ranges;
      texts.push_back(format_list(ranges.size(), " OR ", [&](size_t index) {
        return format_range(ranges[index], explainer, node);
      }));
    }
    std::erase_if(conditions, [](const KeyRanges& condition) { return !condition.is_known; });
  }
  node.add_property("Partition Cond", fmt::to_string(fmt::join(texts, kAnd)));

  const catalog::PartitionTree& tree = *item->partitions.tree;
  const PartitionList leaves = known_pruning.select_leaves(tree, explainer.get_execution());
  const std::string names = format_list(
      std::min(leaves.size(), kMaxNameCount), ", ",
      [&](size_t index) { return types::quote_identifier(leaves[index]->table->name); });
  node.add_property(
      "Partitions",
      fmt::format("{} of {}{}", leaves.size(), tree.get_leaves().size(),
                  leaves.empty() || leaves.size() > kMaxNameCount ? "" : ": " + names));
  for (size_t index = 0; index < shape_scans.size(); ++index) {
    if (std::ranges::count(leaves, index, &catalog::PartitionNode::shape_index) > 0) {
      const IndexUnion& scan = shape_scans[index];
      scan.paths.empty() ? scan.table_scan.describe_step(explainer, node.children.emplace_back())
                         : scan.describe_step(explainer, node.children.emplace_back());
    }
  }
}

// The index condition shows the array or subquery, so the node stays empty.
void CandidateScan::describe_step(Explainer& explainer, PlanNode&) const {
  explainer.format_expression(*any_test);
}

void RunScan::describe_step(Explainer& explainer, PlanNode& node) const {
  node.children.push_back(explainer.describe_operator(source->input));
}

void ForEachRun::describe_step(Explainer& explainer, PlanNode& node) const {
  node = explainer.describe_operator(body);
  node.type = node.type == "Sort" ? "Incremental Sort" : "GroupAggregate";
  node.children = std::exchange(node.children[0].children, {});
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
  const auto [first, count] = item->variables;
  explainer.name_columns(item->virtual_table->columns, {first, count - 1});
  explainer.name_variable(first + count - 1, "tableoid");
}

void FunctionScan::describe_step(Explainer& explainer, PlanNode& node) const {
  node.type = "Function Scan";
  const auto describe_call = [&](size_t index) {
    const auto& [call, variables, expands_record] = functions[index];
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

void MergeAppend::describe_step(Explainer& explainer, PlanNode& node) const {
  operation.describe_step(explainer, node);
  node.type = "Merge Append";
  node.add_property("Sort Key", format_keys(keys, explainer));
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
  if (output != Output::kPairs) {
    node.type = fmt::format("Hash {}{} Join", preserves_right() ? "Right " : "",
                            output == Output::kMatched ? "Semi" : "Anti");
  }
  node.add_property("Hash Cond", format_equalities(left_keys, right_keys, explainer));
  node.add_property("Join Filter", explainer.format_expressions(conditions, kAnd));
}

void MergeSemiJoin::describe_step(Explainer& explainer, PlanNode& node) const {
  node =
      explainer.describe_parent(is_anti_join ? "Merge Anti Join" : "Merge Semi Join", left, right);
  node.add_property("Merge Cond", format_equalities({left_key}, {right_key}, explainer));
}

void CachedLookup::describe_step(Explainer& explainer, PlanNode& node) const {
  node = index_lookup ? explainer.describe_parent("Adaptive Lookup", index_lookup, input)
                      : explainer.describe_parent("Cached Lookup", input);
  node.add_property("Hash Cond", format_equalities(probes, keys, explainer));
}

}  // namespace walshift::sql
