#pragma once

#include <optional>

#include "sql/cursor.h"
#include "sql/executor/execution.h"
#include "sql/executor/spill_queue.h"
#include "sql/functions/compiled_routine.h"

namespace walshift::sql {

// Collects what one call of a user-defined function returns. A set can exceed memory. Not
// thread-safe.
class RoutineResult {
 public:
  // The arguments must outlive this object.
  RoutineResult(const CompiledRoutine& compiled, const FunctionCall& call)
      : compiled_(compiled), call_(call) {}

  types::Type get_type() const { return call_.result_type; }

  // Returns nullptr for a scalar type, and for record without output parameters.
  const types::RowFields* find_fields();

  // Sets the result, or adds a row to a set. `value` has the result type.
  void add_value(types::Value value);

  types::Value take_value() { return std::move(value_); }
  RowGenerator take_rows();

 private:
  const CompiledRoutine& compiled_;
  const FunctionCall& call_;
  std::optional<types::RowFields> fields_;
  types::Value value_;
  std::unique_ptr<Execution> execution_;  // Has the spill file of `rows_`.
  SpillQueue rows_;
};

types::RowFields describe_columns(std::span<const ResultColumn> columns);

// Throws 54001 if records and arrays are nested too deeply in `value`. A loop or a recursion could
// otherwise build a value that no recursive function can read.
void check_value_depth(const types::Value& value, Oid type);

}  // namespace walshift::sql
