#pragma once

#include "sql/ddl/context.h"

// Defines foreign keys and tracks what they depend on. The caller has locked the table it passes.
namespace walshift::sql::ddl {

// Adds the key that the Constraint node defines to a stored table, and checks the table's rows.
void add_foreign_key(Oid table_oid, const Node& constraint,
                     const std::vector<std::string>& column_names, Context& context);

// Checks the keys from and to a column again, after its type or values have changed.
void revalidate_foreign_keys(const catalog::Table& table, catalog::AttributeNumber column,
                             Context& context);

// Locks and returns the tables that reference one index of `parent`, or with kInvalidOid, any.
std::vector<const catalog::Table*> open_child_tables(const catalog::Table& parent, Oid index_oid,
                                                     Context& context);

// Drops the keys of those tables, or throws 2BP01. `object` describes what the statement drops.
void drop_referencing_keys(const catalog::Table& parent, Oid index_oid, std::string_view object,
                           bool is_cascade, Context& context);

}  // namespace walshift::sql::ddl
