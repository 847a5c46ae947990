#pragma once

#include "sql/ddl/context.h"

// The statements for enum types. The execute functions return the command tag.
namespace walshift::sql::ddl {

std::string execute_create_enum(const Node& statement, Context& context);
std::string execute_alter_enum(const Node& statement, Context& context);

// Locks the type that a list of String nodes names, which the session's role must own. Returns
// nullptr only if `is_missing_ok`.
const catalog::Enum* open_enum(const Node& names, LockMode mode, Context& context,
                               bool is_missing_ok = false);

// Both need the kAccessExclusive lock of `type`.
void rename_enum(catalog::Enum type, const std::string& new_name, Context& context);
void drop_enum(const catalog::Enum& type, bool is_cascade, Context& context);

// Locks the types that `table` uses against DROP and RENAME. Throws 42704 if one no longer exists.
void lock_used_types(const catalog::Table& table, Context& context);

// Locks a name for a new type. Throws 42710 if a type or a table has it.
void reserve_type_name(Oid schema_oid, const std::string& name, Context& context);

// Locks the tables and views that use `type_oid`.
std::vector<Oid> lock_dependent_relations(Oid type_oid, Context& context);

// Returns an even OID whose successor is allocated too.
Oid allocate_enum_oid(Context& context);

// Throws 42602 if `name` is too long.
void check_enum_label(const std::string& name);

// enum_labels.cc. `type` is locked. Rewrites the tables that store its values.
void rename_enum_label(catalog::Enum type, const std::string& old_label,
                       const std::string& new_label, Context& context);

}  // namespace walshift::sql::ddl
