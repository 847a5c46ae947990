#pragma once

#include <deque>
#include <functional>
#include <set>
#include <vector>

#include "catalog/column_map.h"
#include "sql/ddl/foreign_keys.h"

namespace walshift::sql::ddl {

// Edits a copy of a locked or new table. apply_edits stores it, and converts, validates and
// indexes the existing rows as the edits require.
// The Node arguments are the parse nodes of the matching clauses. They and `context` must outlive
// the editor. Not thread-safe.
class TableEditor {
 public:
  // How the edits of a partitioned table reach its partitions, which get its new columns,
  // constraints, indexes and row triggers, and lose the dropped ones.
  struct Recursion {
    std::optional<LockMode> lock_mode;  // Without one, the partitions stay as they are.
    bool is_only = false;               // They get nothing new.
    bool is_cascade = false;
    // Applies the other edits. It is called before and after a partition gets the new columns.
    std::function<void(TableEditor&, bool has_new_columns)> repeat_commands;
  };

  TableEditor(Context& context, catalog::Table table);

  // table_columns.cc
  // Returns the column's table constraints, which the caller passes to add_constraint.
  std::vector<const Node*> add_column(const Node& definition, bool is_duplicate_ok = false);
  void drop_column(const std::string& name, bool is_missing_ok, bool is_cascade);
  void rename_column(const std::string& old_name, const std::string& new_name);
  void set_column_default(const std::string& name, const Node& expression);
  void set_column_not_null(const std::string& name, bool is_not_null);
  void set_column_options(const std::string& name, const Node& command);
  void set_column_type(const std::string& name, const Node& definition);

  // table_identity.cc
  void add_identity(const std::string& name, const Node& constraint);
  void alter_identity(const std::string& name, const Node& options);
  void drop_identity(const std::string& name, bool is_missing_ok);

  // table_generation.cc
  void drop_generation_expression(const std::string& name, bool is_missing_ok);

  // table_like.cc
  // For one LIKE clause. The second follows the statement's own constraints.
  void copy_columns(const Node& clause);
  void copy_constraints(const Node& clause);

  // table_properties.cc
  void set_unlogged(bool is_unlogged);
  void set_row_security(bool is_enabled);

  // table_indexes.cc
  void add_index(const Node& statement);
  // For an index that IF NOT EXISTS skips. Throws 42703 if it names a missing column.
  void check_index_columns(const Node& statement);

  // table_constraints.cc
  // `column_name` is set for a constraint in a column definition.
  void add_constraint(const Node& constraint, const std::string& column_name = {});
  void validate_constraint(const std::string& name);
  void drop_constraint(const std::string& name, bool is_missing_ok, bool is_cascade);
  void rename_constraint(const std::string& old_name, const std::string& new_name);
  void rename_index(const std::string& old_name, const std::string& new_name);
  void set_replica_identity(const Node& definition);
  void set_trigger_state(const Node& command);

  // table_partition_key.cc
  // Has no effect unless the CreateStmt `statement` has PARTITION BY.
  void set_partition_key(const Node& statement);

  // table_inheritance.cc
  // Like add_column, for a column that a new partition has inherited.
  std::vector<const Node*> override_column(const Node& definition);
  // Adds or updates what `parent` has gained since `old_parent`, or without that, all that it has.
  void inherit_definition(const catalog::Table& parent, const catalog::Table* old_parent);
  void detach_definition(Oid root_oid);

  // table_editor.cc
  void apply_edits() { apply_edits(Recursion()); }
  void apply_edits(const Recursion& recursion);

 private:
  // Computes one column of each existing row from the row's old values.
  struct Conversion {
    catalog::AttributeNumber column;
    StandaloneExpression expression;
  };

  struct Inheritance {
    Oid parent_oid;
    const catalog::Table* old_parent;
  };

  // `editors` receives those of the partitions, each after that of its partitioned table.
  void store_edits(const Recursion& recursion, std::deque<TableEditor>& editors);
  void apply_foreign_key_edits();

  void add_partition_key_element(const Node& element, catalog::Index& definition);
  void check_not_partition_key(const catalog::Column& column, std::string_view verb) const;
  void check_unique_keys_include_partition_key() const;
  void edit_partitions(const Recursion& recursion, std::deque<TableEditor>& editors);
  void drop_orphans(const catalog::Table& parent, const catalog::Table& old_parent,
                    bool is_cascade);
  void inherit_columns(const catalog::Table& parent, const catalog::Table& old_parent);
  void inherit_check(const catalog::CheckConstraint& parent_check,
                     const catalog::CheckConstraint* old_check, const catalog::ColumnMap& columns);
  void inherit_index(catalog::Index index);
  void inherit_trigger(const catalog::Trigger& parent_trigger, const catalog::Trigger* old_trigger,
                       const catalog::ColumnMap& columns);
  void inherit_foreign_keys();
  void validate_key_tree(Oid table_oid, Oid key_oid);

  // domain.cc. The second copies the default and constraints of column.domain_oid, if that is set.
  const catalog::Domain* find_column_domain(const catalog::Column& column);
  void add_domain_constraints(catalog::Column& column);
  void remove_domain_constraints(catalog::Column& column);

  catalog::Column& get_mutable_column(std::string_view name);
  void check_not_identity(const catalog::Column& column) const;
  // Validates the generated columns that the statement adds, once all columns are known.
  void bind_generated_columns();
  // Returns the names of the generated columns that read the column `number`.
  std::vector<std::string> list_generated_dependents(catalog::AttributeNumber number) const;
  void reserve_index_name(const std::string& name);
  // Drops the foreign keys that depend on an index. `object` describes what the statement drops.
  void drop_index_dependents(Oid index_oid, std::string_view object, bool is_cascade);
  void add_check(const Node& constraint);
  void add_key(const Node& constraint, const std::vector<std::string>& column_names);
  void add_key_using_index(const Node& constraint);
  void check_no_primary_key() const;
  // True if a validated check has the conjunct `column IS NOT NULL`.
  bool is_proven_not_null(const catalog::Column& column);
  // Assigns the OID and storage, and reserves the name. A generated name ends with `label`.
  void assign_index_identifiers(catalog::Index& index, std::string_view label);
  // Sets the types and expression_columns of `index` from its stored expressions.
  catalog::Index read_index(const Node& statement);
  void read_index_keys(catalog::Index& index, std::span<const Node* const> elements,
                       const Node& predicate);
  void set_index_method(catalog::Index& index, const std::string& method);
  void add_exclusion(const Node& constraint);
  void bind_index_expressions(catalog::Index& index);
  // Drops the sequences of a column, which can change other columns too.
  void drop_column_sequences(catalog::AttributeNumber number, bool is_cascade,
                             std::string_view default_expression = {});
  // PostgreSQL stores no default for a null constant.
  static void remove_null_default(catalog::Column& column);
  // Writes out the implicit casts of the checks and indexes that read the column `number`. As in
  // PostgreSQL, their constants and other operands then keep their types when its type changes.
  void make_casts_explicit(catalog::AttributeNumber number);
  StandaloneExpression bind_check(const Node& expression);
  // Also resolves the time literals in the stored text.
  StandaloneExpression bind_default(catalog::Column& column);

  std::function<void(const types::Row&)> make_row_validator();
  void check_index_types() const;
  void check_gin_types(const catalog::Index& index) const;
  void store_table();
  void record_missing_values();
  void rewrite_rows();
  void validate_rows();

  Context& context_;
  const catalog::Table* original_;  // Null for a new table.
  catalog::Table table_;
  std::vector<Conversion> conversions_;
  std::map<catalog::AttributeNumber, const Node*> new_generation_expressions_;
  std::vector<Conversion> generations_;  // These read the converted row.
  std::set<Oid> explicit_cast_oids_;     // The checks and indexes that make_casts_explicit rewrote.
  // These are added last, since they can reference new keys.
  std::vector<ForeignKeyDefinition> new_foreign_keys_;
  std::optional<Inheritance> inheritance_;  // Set by inherit_definition.
  bool has_no_inherit_check_ = false;
  bool needs_rewrite_ = false;
  bool needs_validation_ = false;
};

// Checks the clauses that each form of CREATE TABLE has, and returns a table without columns.
// Returns nullopt only if `is_duplicate_ok`.
std::optional<catalog::Table> reserve_table(const Node& range_variable, const Node& on_commit,
                                            const Node& options, bool is_duplicate_ok,
                                            Context& context);

// Stores the locked `table`, whose constraints, indexes or triggers have changed, and gives its
// partitions the same changes under `lock_mode`.
void put_inherited_table(catalog::Table table, LockMode lock_mode, bool is_cascade,
                         Context& context);

// True if `index` can be a partition of `parent_index`, which is on the same table's columns.
bool can_inherit_index(const catalog::Index& index, const catalog::Index& parent_index);

// Throws for a misplaced clause about deferral among the constraints of a column definition.
void check_deferral_clauses(const Node& constraints);

// Throws 42P16 or 0A000 if a column cannot have `type`.
void check_column_type(std::string_view column_name, types::Type type);

// Throws 42701 for the name of a system column, which no PostgreSQL subscriber could have.
void check_column_names(const catalog::Table& table);

// Throws 54011 if a relation cannot have another column.
catalog::AttributeNumber get_next_column_number(const std::vector<catalog::Column>& columns);

// Returns the text of each default, check, index expression or predicate and trigger condition of
// `table`.
std::vector<std::string*> list_stored_expressions(catalog::Table& table);

// Gives `table` and its indexes new, empty storage.
void assign_new_storage(catalog::Table& table, Context& context);

}  // namespace walshift::sql::ddl
