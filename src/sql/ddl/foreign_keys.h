#pragma once

#include "sql/ddl/context.h"

// Defines foreign keys and tracks what they depend on. The caller has locked the table it passes.
namespace walshift::sql::ddl {

// In a column definition, the clauses about deferral are nodes that follow `constraint`.
struct ForeignKeyDefinition {
  const Node* constraint;
  std::vector<std::string> column_names;
  bool is_deferrable;
  bool is_initially_deferred;
  bool is_validated;
};

// Adds a key to a stored table, and checks the table's rows unless the key is NOT VALID.
void add_foreign_key(Oid table_oid, const ForeignKeyDefinition& definition, Context& context);

// Locks the table `parent_oid` and its partitions, and adds `child_oid` to their child_oids.
void register_child(Oid parent_oid, Oid child_oid, Context& context,
                    transaction::WaitPolicy policy = transaction::WaitPolicy::kWait);

// Locks the parent against writers, and checks the key's types and, unless it is NOT VALID or
// `checks_rows` is false, its rows.
void validate_key(const catalog::Table& child, const catalog::ForeignKey& key, Context& context,
                  bool checks_rows = true);

std::string execute_set_constraints(const Node& statement, Context& context);

// Checks the keys from and to a column again after a change of its type. Reads the rows only if
// `has_new_values`.
void revalidate_foreign_keys(const catalog::Table& table, catalog::AttributeNumber column,
                             bool has_new_values, Context& context);

// Locks and returns the tables that reference one index of `parent`, or with kInvalidOid, any.
std::vector<const catalog::Table*> open_child_tables(const catalog::Table& parent, Oid index_oid,
                                                     Context& context);

// Drops the keys of those tables, or throws 2BP01. `object` describes what the statement drops.
void drop_referencing_keys(const catalog::Table& parent, Oid index_oid, std::string_view object,
                           bool is_cascade, Context& context);

// Throws 42P16 if `child` cannot reference `parent`.
void check_key_persistence(const catalog::Table& child, const catalog::Table& parent);

}  // namespace walshift::sql::ddl
