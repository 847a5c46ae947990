#pragma once

#include <span>
#include <string>

#include "catalog/objects.h"
#include "sql/functions/function.h"

namespace walshift::sql {

class CompiledRoutine;

// The rows have one value per element of Table::columns, and are empty if the event lacks them.
struct TriggerCall {
  const catalog::Table& table;
  const catalog::Trigger& trigger;
  uint32_t operation;  // One bit of catalog::trigger_type.
  const types::Row& old_row;
  const types::Row& new_row;
};

// Runs user-defined code for one session. That code runs statements in turn, so the binder, the
// executor and DDL reach it only through this interface. See sql/routine/runner.h.
class RoutineRunner {
 public:
  virtual ~RoutineRunner() = default;

  virtual types::Value call_function(const CompiledRoutine& compiled, const FunctionCall& call) = 0;
  virtual RowGenerator call_set_function(const CompiledRoutine& compiled,
                                         const FunctionCall& call) = 0;

  virtual bool evaluate_trigger_condition(const TriggerCall& call) = 0;
  // For a BEFORE ROW trigger, returns the function's row. The result is empty otherwise, and if the
  // function returns NULL.
  virtual types::Row call_trigger(const TriggerCall& call) = 0;

  // Throws 23502 or 23514 if `value` violates `domain`.
  virtual void check_domain_value(const catalog::Domain& domain, const types::Value& value) = 0;

  // Runs the PL/pgSQL of a DO statement.
  virtual void run_block(std::string body) = 0;

  // Throws the errors of the body that can be found without running it.
  virtual void validate_body(const CompiledRoutine& compiled) = 0;
};

}  // namespace walshift::sql
