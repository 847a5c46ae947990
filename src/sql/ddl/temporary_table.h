#pragma once

#include "sql/ddl/context.h"

namespace walshift::sql::ddl {

// True if the RangeVar of a new table says TEMPORARY or names the schema pg_temp.
bool is_temporary_target(const Node& range_variable);

// Like Context::open_creation_schema, for a temporary table. Creates the schema if necessary.
Oid open_temporary_schema(const QualifiedName& name, Context& context);

// Applies the ON COMMIT clause of a new table. Throws 42P16 for one on a permanent table.
void set_commit_action(const catalog::Table& table, const Node& on_commit, Context& context);

// Throws if `change` is unsupported for a temporary object, or makes a permanent object depend on
// one.
void check_temporary_objects(const catalog::Change& change, const catalog::Catalog& catalog);

// True if a temporary table of another session has a column of the locked enum or domain.
bool is_type_used_by_other_session(Oid type_oid, Context& context);

// Throws 2BP01 in that case, unless `is_cascade`.
void check_temporary_dependents(Oid type_oid, const std::string& name, bool is_cascade,
                                Context& context);

// For DISCARD TEMP.
void drop_temporary_tables(SessionContext& session);

}  // namespace walshift::sql::ddl
