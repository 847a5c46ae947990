#include "sql/planner/planner.h"

#include "common/bytes.h"
#include "runtime/task.h"
#include "sql/binder/statement_body.h"
#include "sql/executor/relational.h"
#include "sql/executor/sources.h"
#include "sql/planner/from_planner.h"
#include "sql/planner/infallible.h"
#include "sql/planner/lock_planner.h"
#include "sql/planner/membership.h"
#include "sql/planner/query_planner.h"

namespace walshift::sql {
namespace {

// Each level of nested joins multiplies the plans of the subqueries in it. This many take about 50
// ms.
constexpr size_t kMaxItemPlanCount = 3000;

std::string encode_request(const FromItem& item, const Conjuncts& conjuncts, const Goal& goal) {
  std::string key;
  ByteWriter writer(key);
  const auto write_part = [&](const void* address, bool first_flag, bool second_flag) {
    writer.write_fixed(reinterpret_cast<uintptr_t>(address));
    writer.write_fixed(first_flag);
    writer.write_fixed(second_flag);
  };
  writer.write_fixed(reinterpret_cast<uintptr_t>(&item));
  writer.write_fixed(std::bit_cast<uint64_t>(goal.fraction));
  writer.write_varint(goal.order.size());
  for (const OrderKey& order_key : goal.order) {
    write_part(order_key.expression, order_key.is_descending, order_key.nulls_first);
  }
  for (const Conjunct& conjunct : conjuncts) {
    write_part(conjunct.expression, conjunct.is_optional, conjunct.is_redundant);
  }
  return key;
}

bool tests_only_parameters(const Expression* condition) {
  return is_known_before_execution(*condition) && is_infallible(*condition);
}

// Turns `$1 IS NULL OR a = $1` into `a = $1` for the executions in which $1 is not NULL.
void append_simplified(Conjuncts& conjuncts, const Expression& condition, Estimator& estimator) {
  Expressions tests;
  Expressions others;
  for (const Expression* operand : split_disjunction(condition)) {
    (tests_only_parameters(operand) ? tests : others).push_back(operand);
  }
  if (tests.empty() || others.size() != 1) {
    conjuncts.push_back(make_conjunct(condition));
    return;
  }
  const bool are_tests_false = estimator.test_inputs(tests, [tests](PlanInputs& inputs) {
    return std::ranges::all_of(tests, [&](const Expression* test) {
      const std::optional<types::Value> value = inputs.evaluate_value(*test);
      return value && !value->is_true();
    });
  });
  for (const Expression* part : split_conjunction(are_tests_false ? *others[0] : condition)) {
    conjuncts.push_back(make_conjunct(*part));
    conjuncts.back().is_redundant = !are_tests_false;
  }
}

// Telling NULL from false would compare a row that is partly NULL with every candidate. Only the
// truth of `condition` may matter.
void mark_truth_tests(const Expression& condition, Subplans& subplans) {
  const Expression& test = remove_truth_test(condition);
  if (test.kind == ExpressionKind::kAnd || test.kind == ExpressionKind::kOr) {
    for (const Expression& operand : test.arguments) {
      mark_truth_tests(operand, subplans);
    }
  } else if (test.kind == ExpressionKind::kLet) {
    mark_truth_tests(test.arguments[1], subplans);
  } else if (const auto entry = subplans.hashed_tests.find(&test);
             entry != subplans.hashed_tests.end()) {
    entry->second.is_null_false = true;
  }
}

bool updates_conflicting_rows(const BoundStatement& statement) {
  const auto* insert = std::get_if<Insert>(&statement.body);
  return insert != nullptr && insert->on_conflict && !insert->on_conflict->assignments.empty();
}

Candidate plan_body(const Query& query, const FromItem*, Planner& planner, PhysicalPlan& plan) {
  plan.outputs = planner.allocate_variables(query.visible_count);
  return plan_query(query, plan.outputs, {}, planner);
}

Candidate plan_body(const Insert& insert, const FromItem*, Planner& planner, PhysicalPlan&) {
  return insert.source ? plan_query(*insert.source, insert.source_row, {}, planner)
                       : Candidate{.estimate = {static_cast<double>(insert.rows.size())}};
}

template <typename UpdateOrDelete>
Candidate plan_body(const UpdateOrDelete& body, const FromItem* target, Planner& planner,
                    PhysicalPlan&) {
  FromItems items{target};
  if (body.from) {
    items.push_back(&*body.from);
  }
  Candidate rows = plan_from(items, planner.list_conjuncts(body.where), {}, planner);
  add_row_locks(rows, items, body.where, planner);
  use_locking_lookup(rows, items, body.where, planner);
  return rows;
}

}  // namespace

std::shared_ptr<const PhysicalPlan> plan_statement(const BoundStatement& statement,
                                                   const FromItem* target, PlanInputs* inputs) {
  const auto plan = std::make_shared<PhysicalPlan>();
  plan->variable_count = statement.variable_types.size();
  Planner planner(statement, target, inputs, *plan);
  plan->subplans.locks_rows = planner.locks_rows() || updates_conflicting_rows(statement);
  planner.plan_subplans();
  const auto plan_root = [&](const auto& body) { return plan_body(body, target, planner, *plan); };
  plan->root = std::visit(plan_root, statement.body).root;
  return plan;
}

Planner::Planner(const BoundStatement& statement, const FromItem* target, PlanInputs* inputs,
                 PhysicalPlan& plan)
    : plan_(plan),
      has_target_(target != nullptr || !statement.writing_tables.empty()),
      usage_(statement),
      estimator_(inputs, plan.assumptions, std::bind_front(&Planner::find_membership_test, this)) {
  if (target != nullptr) {
    estimator_.add_table(*target);
  }
  for (const CommonTable* table : statement.writing_tables) {
    const FromItem& item = plan.target_items[table] = make_target_item(table->modification->body);
    if (item.table) {
      estimator_.add_table(item);
    }
  }
  for (const FromItem* item : usage_.table_items) {
    runtime::yield_if_due();
    estimator_.add_table(*item);
  }
}

VariableRange Planner::allocate_variables(size_t count) {
  const VariableRange range{static_cast<VariableIndex>(plan_.variable_count),
                            static_cast<uint32_t>(count)};
  plan_.variable_count += count;
  return range;
}

std::optional<VariableIndex> Planner::get_row_key_variable(const FromItem& item) {
  if (item.kind != FromKind::kTable || !item.locks_rows) {
    return std::nullopt;
  }
  const auto [entry, is_new] = row_key_variables_.try_emplace(&item);
  if (is_new) {
    entry->second = allocate_variables(1).first;
  }
  return entry->second;
}

void Planner::add_stored_scan(Candidate& plan, const FromItem& item) {
  if (stored_scans_.items.contains(&item)) {
    plan.set_root(
        StoredScan{std::move(plan.root), &item, list_variables(collect_live_variables(item))});
  }
}

VariableSet Planner::collect_live_variables(const FromItem& item) {
  VariableSet variables = make_variable_set(item.variables);
  absl::erase_if(variables,
                 [&](VariableIndex variable) { return !usage_.read_variables.contains(variable); });
  if (const auto row_key_variable = get_row_key_variable(item)) {
    variables.insert(*row_key_variable);
  }
  for (const FromItem& child : item.children) {
    variables.merge(collect_live_variables(child));
  }
  return variables;
}

Conjuncts Planner::list_conjuncts(const std::optional<Expression>& condition) {
  if (condition && !plan_.subplans.hashed_tests.empty()) {
    mark_truth_tests(*condition, plan_.subplans);
  }
  Conjuncts conjuncts;
  for (const Expression* operand : condition ? split_conjunction(*condition) : Expressions()) {
    append_simplified(conjuncts, *operand, estimator_);
  }
  return conjuncts;
}

Candidate Planner::plan_item(const FromItem& item, const Conjuncts& conjuncts, const Goal& goal) {
  check_stack_depth();
  runtime::yield_if_due();
  std::string request = encode_request(item, conjuncts, goal);
  if (const auto entry = item_plans_.find(request); entry != item_plans_.end()) {
    return entry->second;
  }
  Candidate plan = plan_new_item(item, conjuncts, goal, *this);
  item_plans_.emplace(std::move(request), plan);
  return plan;
}

bool Planner::can_try_alternatives() const { return item_plans_.size() < kMaxItemPlanCount; }

const MembershipTest* Planner::find_membership_test(const Expression& condition) {
  if (!can_be_membership_test(condition)) {
    return nullptr;
  }
  const auto [entry, is_new] = membership_tests_.try_emplace(&condition);
  std::optional<MembershipTest>& test = entry->second;
  if (is_new) {
    test = plan_membership_test(condition, *this);
  }
  return test ? &*test : nullptr;
}

// Each subplan is planned before those whose costs depend on it.
void Planner::plan_subplans() {
  for (const Expression* any_test : usage_.any_tests) {
    if (auto hashed_test = plan_hashed_test(*any_test)) {
      plan_.subplans.hashed_tests[any_test] = *std::move(hashed_test);
    }
  }
  for (const auto& subplan : usage_.subplans) {
    if (const auto* expression = std::get_if<const Expression*>(&subplan)) {
      plan_subquery(**expression);
    } else {
      plan_common_table(*std::get<const CommonTable*>(subplan));
    }
  }
}

void Planner::plan_subquery(const Expression& expression) {
  const Query& query = *expression.query;
  const VariableRange outputs = allocate_variables(query.visible_count);
  const double row_limit = expression.kind == ExpressionKind::kExists ? 1 : kNoRowLimit;
  Candidate plan = plan_query(query, outputs, {.row_limit = row_limit}, *this);
  subplan_estimates_[&query] = plan.estimate;
  plan_.subplans.subqueries[&query] = {std::move(plan.root), outputs, Usage(query).is_correlated()};
}

void Planner::plan_common_table(const CommonTable& table) {
  constexpr double kIterationCount = 10;
  const VariableRange outputs = allocate_variables(table.query->visible_count);
  const auto plan_write = [&](const auto& body) {
    return plan_body(body, &plan_.target_items.at(&table), *this, plan_);
  };
  Candidate plan = table.modification ? std::visit(plan_write, table.modification->body)
                                      : plan_query(*table.query, outputs, {}, *this);
  subplan_estimates_[table.query.get()] = plan.estimate;
  Operator recursive_root;
  if (table.recursive_query) {
    Candidate step = plan_query(*table.recursive_query, outputs, {}, *this);
    subplan_estimates_[table.query.get()].row_count += kIterationCount * step.estimate.row_count;
    recursive_root = std::move(step.root);
  }
  plan_.subplans.common_tables[&table] = {std::move(plan.root), std::move(recursive_root), outputs};
}

}  // namespace walshift::sql
