#pragma once

#include <absl/functional/function_ref.h>

#include "sql/ddl/context.h"

// The defaults of functions' parameters, which are stored expressions like those of columns.
namespace walshift::sql::ddl {

// Returns a table with one column for each default of `routine`, for the code that finds and locks
// what a table's expressions use.
catalog::Table make_defaults_table(const catalog::Routine& routine);

// Locks each function with a default that `is_dependent`, and calls `edit` for that default.
void edit_parameter_defaults(Context& context,
                             absl::FunctionRef<bool(const std::string&)> is_dependent,
                             absl::FunctionRef<void(std::string&)> edit);

// Drops each function with a default that `is_dependent` on `object`. Throws 2BP01 unless
// `is_cascade`.
void drop_routines_of_defaults(absl::FunctionRef<bool(const std::string&)> is_dependent,
                               std::string_view object, bool is_cascade, Context& context);

}  // namespace walshift::sql::ddl
