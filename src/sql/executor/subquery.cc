#include "sql/executor/subquery.h"

#include "runtime/task.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/key_set.h"
#include "sql/executor/relational.h"
#include "sql/executor/row_spool.h"

namespace walshift::sql {
namespace {

using types::Value;

const SubqueryPlan& get_subquery_plan(const Expression& expression, Execution& execution) {
  return execution.get_subplans().subqueries.at(expression.query.get());
}

Value run_subquery(ExpressionKind kind, const SubqueryPlan& plan, Execution& execution) {
  RowStream rows = plan.root.open_stream(execution);
  if (kind == ExpressionKind::kExists) {
    return Value::from_bool(rows.advance());
  }
  OperatorMemory memory(execution);
  types::Row values;
  while (rows.advance()) {
    if (kind == ExpressionKind::kScalarSubquery && !values.empty()) {
      throw Error(sql_state::kCardinalityViolation,
                  "more than one row returned by a subquery used as an expression");
    }
    memory.add_bytes(estimate_row_size(execution.get_variables(plan.outputs)),
                     "the result of a subquery");
    values.push_back(execution.get_variable(plan.outputs.first));
  }
  if (kind == ExpressionKind::kArraySubquery) {
    return Value::from_array(std::move(values));
  }
  return values.empty() ? Value() : values[0];
}

RowStream open_element_stream(Value array, VariableIndex variable, Execution& execution) {
  if (array.is_null()) {
    co_return;
  }
  for (const Value& element : array.get_array().elements) {
    runtime::yield_if_due();
    execution.get_variable(variable) = element;
    co_yield RowReady{};
  }
}

// Requires is_list_test.
RowStream open_list_stream(const Expression& test, Execution& execution) {
  for (const Expression& element : test.arguments[0].arguments) {
    runtime::yield_if_due();
    execution.get_variable(test.index) = evaluate_expression(element, execution);
    co_yield RowReady{};
  }
}

// Rows that are computed on demand and kept for later readers.
struct Spool {
  RowStream source;
  RowSpool rows;
  // For a recursive WITH query: the rows of the previous iteration.
  size_t working_begin = 0;
  size_t working_end = 0;

  // Returns whether row `index` exists. Readers proceed in order, so index <= rows.size().
  bool fill_row(size_t index, VariableRange source_outputs, Execution& execution) {
    runtime::yield_if_due();
    if (index == rows.size() && source.advance()) {
      rows.add_row(execution.get_variables(source_outputs));
    }
    return index < rows.size();
  }
};

RowStream open_subquery_stream(const Expression& expression, Execution& execution) {
  const SubqueryPlan& plan = get_subquery_plan(expression, execution);
  const VariableRange variables{expression.index, plan.outputs.count};
  if (plan.is_correlated) {
    for (RowStream rows = plan.root.open_stream(execution); rows.advance();) {
      execution.copy_to_variables(variables, execution.get_variables(plan.outputs));
      co_yield RowReady{};
    }
    co_return;
  }
  Spool& spool = execution.get_state(
      &plan, [&] { return Spool{plan.root.open_stream(execution), RowSpool(execution)}; });
  for (size_t i = 0; spool.fill_row(i, plan.outputs, execution); ++i) {
    execution.copy_to_variables(variables, spool.rows.read_row(i));
    co_yield RowReady{};
  }
}

Value test_candidates(RowStream candidates, const Expression& test, Execution& execution) {
  bool has_null = false;
  while (candidates.advance()) {
    Value result = evaluate_expression(test, execution);
    if (result.is_true()) {
      return result;
    }
    has_null |= result.is_null();
  }
  return has_null ? Value() : Value::from_bool(false);
}

struct CandidateSet {
  KeySet keys;
  bool has_null = false;
};

// Returns an empty set if the elements of an array do not fit, since the planner counts on such a
// test not to fail.
CandidateSet hash_candidates(const Expression& expression, const HashedAnyPlan& plan,
                             Execution& execution) {
  CandidateSet result{KeySet(execution)};
  std::string key;
  for (RowStream rows = open_candidate_stream(expression, execution); rows.advance();) {
    try {
      if (evaluate_key(plan.candidates, execution, key)) {
        result.keys.insert_key(key);
      } else {
        result.has_null = true;
      }
    } catch (const Error& error) {
      if (expression.query || error.get_state() != sql_state::kOutOfMemory) {
        throw;
      }
      return {KeySet(execution)};
    }
  }
  return result;
}

// Returns nullopt if the result depends on a comparison with each candidate.
std::optional<Value> probe_candidates(const Expression& expression, const HashedAnyPlan& plan,
                                      Execution& execution) {
  std::string key;
  CandidateSet& candidates =
      execution.get_state(&plan, [&] { return hash_candidates(expression, plan, execution); });
  if (candidates.keys.empty() && !candidates.has_null) {
    return std::nullopt;  // False for an empty array, but NULL for a NULL array.
  }
  const bool has_key = evaluate_key(plan.probes, execution, key);
  if (has_key && candidates.keys.contains_key(key)) {
    return Value::from_bool(true);
  }
  if (plan.is_null_false || (has_key && !candidates.has_null)) {
    return Value::from_bool(false);
  }
  // Rows that are partly NULL can still differ in another column.
  return plan.probes.size() == 1 ? std::optional(Value()) : std::nullopt;
}

Spool& get_common_table_spool(const CommonTable& table, Execution& execution);

bool needs_working_row(const Query& query, const CommonTable& table);

// True if `item` has no rows while the working table of `table` is empty.
bool needs_working_row(const FromItem& item, const CommonTable& table) {
  for (size_t i = 0; i < item.children.size(); ++i) {
    if (!item.is_nullable_child(i) && needs_working_row(item.children[i], table)) {
      return true;
    }
  }
  return item.kind == FromKind::kSubquery
             ? needs_working_row(*item.query, table)
             : item.kind == FromKind::kWorkingTable && item.common_table == &table;
}

bool needs_working_row(const Query& query, const CommonTable& table) {
  return query.from && !query.is_grouped && needs_working_row(*query.from, table);
}

RowStream open_recursive_stream(const CommonTable& table, const CommonTablePlan& plan,
                                Execution& execution) {
  Spool& spool = get_common_table_spool(table, execution);
  const std::vector<KeyColumn> columns = list_output_columns(*table.query, plan.outputs);
  KeySet seen_keys(execution);
  std::string key;
  const Operator* term = &plan.root;
  // A recursive term that can return rows for an empty working table runs at least once.
  const int min_step_count = needs_working_row(*table.recursive_query, table) ? 1 : 2;
  for (int step = 0; step < min_step_count || spool.working_begin < spool.working_end;
       step = std::min(step + 1, 2)) {
    for (RowStream rows = term->open_stream(execution); rows.advance();) {
      if (!table.is_distinct || seen_keys.insert_key(encode_key(columns, execution, key))) {
        co_yield RowReady{};
      }
    }
    term = &plan.recursive_root;
    spool.working_begin = std::exchange(spool.working_end, spool.rows.size());
  }
}

Spool& get_common_table_spool(const CommonTable& table, Execution& execution) {
  return execution.get_state(&table, [&] {
    const CommonTablePlan& plan = execution.get_subplans().common_tables.at(&table);
    return Spool{plan.recursive_root ? open_recursive_stream(table, plan, execution)
                                     : plan.root.open_stream(execution),
                 RowSpool(execution)};
  });
}

RowStream open_queue_stream(SpillQueue rows, VariableRange outputs, Execution& execution) {
  for (types::Row row; rows.has_rows();) {
    rows.read_row().unpack_values(row);
    execution.copy_to_variables(outputs, row);
    co_yield RowReady{};
  }
}

}  // namespace

void store_returned_rows(const CommonTable& table, SpillQueue rows, Execution& execution) {
  execution.get_state(&table, [&] {
    const VariableRange outputs = execution.get_subplans().common_tables.at(&table).outputs;
    return Spool{open_queue_stream(std::move(rows), outputs, execution), RowSpool(execution)};
  });
}

Value evaluate_subquery(const Expression& expression, Execution& execution) {
  const SubqueryPlan& plan = get_subquery_plan(expression, execution);
  const auto compute_result = [&] { return run_subquery(expression.kind, plan, execution); };
  return plan.is_correlated ? compute_result() : execution.get_state(&plan, compute_result);
}

Value evaluate_any(const Expression& expression, Execution& execution) {
  const auto& hashed_tests = execution.get_subplans().hashed_tests;
  if (const auto entry = hashed_tests.find(&expression); entry != hashed_tests.end()) {
    if (std::optional<Value> result = probe_candidates(expression, entry->second, execution)) {
      return *result;
    }
  }
  const Expression& test = expression.arguments.back();
  if (expression.kind == ExpressionKind::kAnyRow || is_list_test(expression)) {
    return test_candidates(open_candidate_stream(expression, execution), test, execution);
  }
  Value array = evaluate_expression(expression.arguments[0], execution);
  if (array.is_null()) {
    return {};
  }
  return test_candidates(open_element_stream(std::move(array), expression.index, execution), test,
                         execution);
}

RowStream open_candidate_stream(const Expression& expression, Execution& execution) {
  if (expression.kind == ExpressionKind::kAnyRow) {
    return open_subquery_stream(expression, execution);
  }
  if (is_list_test(expression)) {
    return open_list_stream(expression, execution);
  }
  return open_element_stream(evaluate_expression(expression.arguments[0], execution),
                             expression.index, execution);
}

RowStream CommonTableScope::open_stream(Execution& execution) const {
  for (const CommonTable* table : correlated_tables) {
    execution.discard_state(table);
  }
  return input.open_stream(execution);
}

RowStream CommonTableScan::open_stream(Execution& execution) const {
  execution.check_stack_depth();
  Spool& spool = get_common_table_spool(*item->common_table, execution);
  const VariableRange outputs =
      execution.get_subplans().common_tables.at(item->common_table).outputs;
  const bool is_working_table = item->kind == FromKind::kWorkingTable;
  const size_t end = is_working_table ? spool.working_end : SIZE_MAX;
  for (size_t i = is_working_table ? spool.working_begin : 0;
       i < end && spool.fill_row(i, outputs, execution); ++i) {
    execution.copy_to_variables(item->variables, spool.rows.read_row(i));
    co_yield RowReady{};
    execution.check_stack_depth();
  }
}

}  // namespace walshift::sql
