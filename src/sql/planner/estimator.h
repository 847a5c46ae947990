#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/planner/assumptions.h"
#include "sql/planner/distribution.h"
#include "sql/planner/key_conditions.h"

namespace walshift::sql {

// Estimates row counts for one run of the planner, and records which inputs it has used. A
// selectivity is the fraction of rows that satisfy a condition. Not thread-safe.
class Estimator {
 public:
  // Returns null if `condition` has no such form.
  using MembershipFinder = std::function<const MembershipTest*(const Expression& condition)>;

  struct TableSize {
    double row_count;
    double row_size;
    // What a scan of the whole table is charged for. A small table can have grown unnoticed.
    double scanned_row_count;
    bool is_analyzed = false;
  };

  // Without `inputs`, all estimates are defaults. The arguments must outlive this object.
  Estimator(PlanInputs* inputs, PlanAssumptions& assumptions, MembershipFinder find_membership)
      : inputs_(inputs), assumptions_(assumptions), find_membership_(std::move(find_membership)) {}

  void add_table(const FromItem& item);
  // Makes `variable` share the statistics of `definition`, which must outlive this object.
  void add_alias(VariableIndex variable, const Expression& definition) {
    aliases_.try_emplace(variable, &definition);
  }

  TableSize get_table_size(const FromItem& item) const {
    return table_sizes_.at({item.table->oid, item.variables.first});
  }
  Distribution find_distribution(const Expression& expression) const;
  const MembershipTest* find_membership_test(const Expression& condition) const {
    return find_membership_(condition);
  }

  // The conditions filter rows that set `variables`. Other variables count as unknown constants.
  double estimate_selectivity(const Conjuncts& conjuncts, const VariableSet& variables);
  double estimate_selectivity(const Expression& condition, const VariableSet& variables);
  double estimate_selectivity(const KeyConditions& conditions);
  // For the keys of `test` with the given indexes.
  double estimate_selectivity(const MembershipTest& test, std::span<const size_t> key_indexes);

  double estimate_element_count(const Expression& array);
  double estimate_result_count(const Expression& call);
  // For a LIMIT or OFFSET. Returns `null_count` for NULL.
  double estimate_row_limit(const Expression& count, double null_count);

  // See PlanAssumptions::assume_same. `subjects` identify the test. Returns false without inputs.
  bool test_inputs(const Expressions& subjects, std::function<bool(PlanInputs&)> test);

 private:
  bool is_known(const Expression& value) const {
    return inputs_ != nullptr && is_known_before_execution(value);
  }
  double measure_inputs(const Expressions& subjects, double min_value,
                        PlanAssumptions::Measure measure);

  double estimate_conjunction(const Expressions& conditions, const VariableSet& variables);
  double estimate_other_condition(const Expression& condition, const VariableSet& variables);
  double estimate_equality(const Expression& operand, const Expression& value);
  double estimate_join_keys(const KeyConditions& equalities);
  double estimate_bounds(const KeyConditions& bounds);
  double estimate_value_list(const Distribution& distribution, const Expression& array);

  PlanInputs* const inputs_;
  PlanAssumptions& assumptions_;
  const MembershipFinder find_membership_;
  absl::flat_hash_map<std::pair<Oid, VariableIndex>, TableSize> table_sizes_;
  absl::flat_hash_map<VariableIndex, Distribution> columns_;
  std::vector<std::pair<const Expression*, Distribution>> index_expressions_;
  absl::flat_hash_map<VariableIndex, const Expression*> aliases_;
  absl::flat_hash_map<Expressions, double> measurements_;
  absl::flat_hash_map<Expressions, bool> test_results_;
  StackGuard stack_guard_;
};

}  // namespace walshift::sql
