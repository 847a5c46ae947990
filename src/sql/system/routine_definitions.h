#pragma once

#include <string>

#include "sql/binder/display.h"

// The texts of pg_get_function_arguments and its relatives, for user-defined functions.
namespace walshift::sql::system {

// Without `shows_defaults`, the result identifies the function in ALTER and DROP.
std::string format_routine_arguments(const catalog::Routine& routine, const DisplayOptions& options,
                                     bool shows_defaults);
std::string format_routine_result(const catalog::Routine& routine, const DisplayOptions& options);
std::string format_routine_definition(const catalog::Routine& routine,
                                      const DisplayOptions& options);

std::string_view get_language_name(catalog::Language language);

}  // namespace walshift::sql::system
