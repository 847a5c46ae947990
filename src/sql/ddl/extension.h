#pragma once

#include "sql/ddl/context.h"
#include "sql/functions/extensions.h"

namespace walshift::sql::ddl {

std::string execute_create_extension(const Node& statement, Context& context);

// Locks the schema of an extension that the session's role must own. The result is empty only if
// `is_missing_ok`.
InstalledExtension open_extension(const std::string& name, Context& context,
                                  bool is_missing_ok = false);

// Needs no privilege. Throws 2BP01, or with `is_cascade` 0A000, if a table or view calls one of the
// extension's functions.
void drop_extension(InstalledExtension installed, bool is_cascade, Context& context);

// Locks the extensions whose functions `table` calls against DROP.
void lock_used_extensions(const catalog::Table& table, Context& context);

}  // namespace walshift::sql::ddl
