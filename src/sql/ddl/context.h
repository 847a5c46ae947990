#pragma once

#include <functional>
#include <string>

#include "catalog/catalog.h"
#include "sql/access/privileges.h"
#include "sql/binder/binder.h"
#include "sql/ddl/ddl.h"
#include "sql/ddl/syntax.h"
#include "sql/session_context.h"
#include "transaction/transaction.h"

namespace walshift::sql::ddl {

using transaction::LockMode;

using catalog::RelationKind;

inline constexpr std::optional<RelationKind> kAnyRelationKind;

// The variables of a function, which the query of its CREATE TABLE AS can read.
struct QueryParameters {
  std::span<const Oid> oids;
  const ParameterNames* names = nullptr;
};

// Name resolution, locking and catalog updates for one DDL statement. Not thread-safe.
//
// A change replaces a whole object, so a statement must hold a self-conflicting lock on an object
// before it copies it. Every lock and every change can replace the catalog; the context keeps the
// versions that it has returned alive, but pointers into them can be outdated.
class Context {
 public:
  // The arguments must outlive the context.
  Context(SessionContext& session, const QueryStarter& start_query, bool is_write,
          std::string_view statement_text, QueryParameters query_parameters = {})
      : session_(session),
        start_query_(start_query),
        is_write_(is_write),
        statement_text_(statement_text),
        query_parameters_(query_parameters) {}

  SessionContext& get_session() const { return session_; }
  transaction::Transaction& get_transaction() const { return session_.get_transaction(); }
  std::string_view get_statement_text() const { return statement_text_; }
  const QueryParameters& get_query_parameters() const { return query_parameters_; }
  // A statement that writes calls this first. See unicode_migration.h.
  void lock_character_rules();
  const catalog::Catalog& get_catalog();
  Authorizer get_authorizer() { return Authorizer(session_); }
  BindEnvironment make_bind_environment();
  std::unique_ptr<Cursor> start_query(const Statement& query, bool needs_rows) const {
    return start_query_(query, needs_rows);
  }
  Oid allocate_oid() { return get_transaction().get_schema_writer().allocate_oid(); }

  // The session's role owns a new schema, relation, type or publication.
  template <typename Object>
  void put_object(Object object) {
    apply_change(catalog::make_put_change(std::move(object)));
  }
  void drop_object(Oid oid) { apply_change(catalog::make_drop_change(oid)); }
  void create_temporary_schema();

  // Throws `error`, or for IF [NOT] EXISTS (`is_notice`) sends it as a notice.
  void throw_or_send_notice(bool is_notice, const Error& error);
  // True once that has sent a notice, after which a part of the statement stays unread.
  bool has_skipped_object() const { return has_skipped_object_; }

  // Throws 55000, naming `feature`, until all nodes can read format version 4.
  void require_cluster_version_4(std::string_view feature) const;

  // Throws 2BP01 unless `is_cascade`. The other arguments describe the two objects.
  void require_cascade(bool is_cascade, std::string_view object, std::string_view dependent);

  // Under REPEATABLE READ, a statement that writes gets 40001 if any DDL has committed since the
  // snapshot, because it would miss dependent objects.
  void lock_relation(Oid oid, LockMode mode,
                     transaction::WaitPolicy policy = transaction::WaitPolicy::kWait);

  // Locks the relation (for an index, its table) and returns its current definition. The result is
  // empty only if `is_missing_ok`. Throws 42501 before it locks unless the role has one of
  // `privileges`.
  catalog::Relation open_relation(const QualifiedName& name, std::optional<RelationKind> kind,
                                  LockMode mode, bool is_missing_ok = false,
                                  Privileges privileges = privilege::kOwnership,
                                  transaction::WaitPolicy policy = transaction::WaitPolicy::kWait);
  const catalog::Table& open_table(const Node& range_variable, LockMode mode,
                                   Privileges privileges = privilege::kOwnership);

  // Throws 55006, naming `command`, if a cursor of the session still reads `table`, or if writes to
  // it await a deferred foreign key check.
  void check_table_not_in_use(const catalog::Table& table, std::string_view command) const;
  // Throws 0A000 if `name` is qualified with another database.
  void check_database_name(const QualifiedName& name) const;

  // Locks the schema against DROP. An empty `name` selects the first schema of the search path.
  const catalog::Schema& open_schema(std::string_view name);

  // Like open_schema for the schema of a new relation, which cannot be a system schema.
  Oid open_creation_schema(const QualifiedName& name);

  // Locks `name` in a schema, or with kInvalidOid, the name of a schema.
  void lock_name(Oid schema_oid, std::string_view name, LockMode mode);

  // Locks the role against DROP. Throws 42704 if it no longer exists.
  const catalog::Role& lock_role(Oid oid);

  // One lock serializes all changes to publications.
  void lock_publications();

  // Locks a name for a new relation. If it is taken, throws 42P07 or returns false.
  bool reserve_relation_name(Oid schema_oid, std::string_view name, bool is_duplicate_ok = false);

  // Reserves a generated name (see generate_name) that `table` does not use either.
  std::string generate_relation_name(const catalog::Table& table, std::string_view column_names,
                                     std::string_view label);

 private:
  void apply_change(const catalog::Change& change);

  SessionContext& session_;
  const QueryStarter& start_query_;
  const bool is_write_;
  const std::string_view statement_text_;
  const QueryParameters query_parameters_;
  std::vector<catalog::CatalogPtr> catalogs_;
  bool has_skipped_object_ = false;
  bool enables_unicode_rules_ = false;  // With the first change.
};

// Returns "table_columns_label", shortened to an identifier and numbered until it `is_available`.
std::string generate_name(std::string_view table_name, std::string_view column_names,
                          std::string_view label,
                          const std::function<bool(const std::string&)>& is_available);

// Throws 42710 if `table` has a constraint named `name`.
void check_constraint_name(const catalog::Table& table, std::string_view name);

// Throws 42703 if `table` lacks one of the columns.
std::vector<catalog::AttributeNumber> resolve_columns(const catalog::Table& table,
                                                      const std::vector<std::string>& names);

}  // namespace walshift::sql::ddl
