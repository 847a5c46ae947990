#pragma once

#include <memory>

#include "sql/functions/routine_runner.h"
#include "sql/nested/host.h"

namespace walshift::sql {

// Returns a runner for LANGUAGE sql and LANGUAGE plpgsql, in the session of `host`.
std::unique_ptr<RoutineRunner> make_routine_runner(std::unique_ptr<RoutineHost> host);

}  // namespace walshift::sql
