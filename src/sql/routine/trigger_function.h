#pragma once

#include "sql/functions/routine_runner.h"
#include "sql/nested/host.h"

// Implements the trigger methods of RoutineRunner: converts between a table's rows and records.
namespace walshift::sql {

bool run_trigger_condition(const TriggerCall& call, RoutineHost& host);
types::Row run_trigger(const TriggerCall& call, RoutineHost& host);

}  // namespace walshift::sql
