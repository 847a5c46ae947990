#pragma once

#include "sql/ddl/context.h"

// The statements for user-defined functions. The execute functions return the command tag.
namespace walshift::sql::ddl {

std::string execute_create_function(const Node& statement, Context& context);
std::string execute_alter_function(const Node& statement, Context& context);
std::string execute_do(const Node& statement, Context& context);

// True for the keywords FUNCTION and ROUTINE.
inline bool is_routine_keyword(std::string_view keyword) {
  return keyword == "FUNCTION" || keyword == "ROUTINE";
}

// Locks the function that an ObjectWithArgs node names, which the session's role must own. Returns
// nullptr only if `is_missing_ok`.
const catalog::Routine* open_routine(const Node& signature, LockMode mode, Context& context,
                                     bool is_missing_ok = false);

// Needs the kAccessExclusive lock of `routine`.
void rename_routine(catalog::Routine routine, const std::string& new_name, Context& context);

}  // namespace walshift::sql::ddl
