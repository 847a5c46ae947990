#pragma once

#include "sql/executor/execution.h"
#include "transaction/lock/reserved_update.h"

namespace walshift::sql {

// Rewrites expressions on the reservable columns of one row as sums and linear conditions, which
// hold for a range of values. Subexpressions without such a column are evaluated on the frame. The
// conditions also exclude every overflow that the expressions could raise.
class Linearizer {
 public:
  // Adds the deltas and conditions to `update`.
  Linearizer(Execution& execution, transaction::ReservedUpdate& update)
      : execution_(execution), update_(update) {}

  // Makes both variables stand for the column, whose value is in `old_variable`. Returns false if
  // that is not a finite number.
  bool add_column(const catalog::Column& column, VariableIndex old_variable,
                  VariableIndex new_variable);

  // Returns false unless `assignment` adds a constant to its column.
  bool add_delta(const Assignment& assignment, VariableIndex new_variable);

  // Returns false if `condition` fails on the present values, or is not linear.
  bool add_condition(const Expression& condition, bool accepts_null);

 private:
  static constexpr int64_t kAnyScale = INT64_MAX;

  struct Form {
    transaction::ColumnSum sum;
    transaction::Amount constant;
    transaction::Amount present_sum;  // The value of `sum` in the newest version of the row.
    int64_t sum_scale = INT64_MIN;    // The most fraction digits that `sum` can have.
    bool is_null = false;
    bool has_product = false;
  };

  const Form* find_form(VariableIndex variable) const;
  bool reads_column(const Expression& expression) const;
  Form refuse_expression();

  Form make_form(const Expression& expression);
  Form make_constant_form(const Expression& expression);
  Form make_call_form(const Expression& call);
  Form require_range(Form form, types::Type type);
  static Form add_forms(Form left, const Form& right);
  static Form multiply_form(Form form, const transaction::Amount& factor);

  // These return whether the condition holds on the present values.
  using Conditions = decltype(transaction::ReservedUpdate::conditions);
  bool require_result(const Expression& condition, bool result, bool accepts_null,
                      Conditions& output);
  bool require_comparison(const Expression& call, bool result, bool accepts_null,
                          Conditions& output);
  static bool require_sign(const Form& form, bool excludes_zero, Conditions& output);

  Execution& execution_;
  transaction::ReservedUpdate& update_;
  absl::InlinedVector<std::pair<VariableIndex, Form>, 3> forms_;  // The last match applies.
  bool is_linear_ = true;
};

}  // namespace walshift::sql
