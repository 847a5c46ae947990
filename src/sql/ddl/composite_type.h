#pragma once

#include "sql/ddl/context.h"

// The statements for the types of CREATE TYPE ... AS (...).
namespace walshift::sql::ddl {

std::string execute_create_composite_type(const Node& statement, Context& context);
// ALTER TYPE with ADD, DROP or ALTER ATTRIBUTE, and with RENAME ATTRIBUTE.
std::string execute_alter_fields(const Node& statement, Context& context);
std::string execute_rename_field(const Node& statement, Context& context);

// Locks the type that a list of String nodes names, which the session's role must own. Returns
// nullptr if that is no composite type. Throws 2BP01 for the row type of a table.
const catalog::CompositeType* open_composite_type(const Node& names, LockMode mode,
                                                  Context& context);

// Both need the kAccessExclusive lock of `type`.
void rename_composite_type(catalog::CompositeType type, const std::string& new_name,
                           Context& context);
void drop_composite_type(const catalog::CompositeType& type, bool is_cascade, Context& context);

// Throws 2BP01, or 0A000 if `is_cascade`, if a composite type has a field of the enum `type`.
void check_no_fields_of_type(const catalog::Enum& type, bool is_cascade, Context& context);

}  // namespace walshift::sql::ddl
