#pragma once

#include "sql/ddl/context.h"

// Each execute function runs one kind of statement node and returns its command tag.
namespace walshift::sql::ddl {

// table.cc
std::string execute_create_table(const Node& statement, Context& context);
std::string execute_alter_table(const Node& statement, Context& context);
std::string execute_create_index(const Node& statement, Context& context);
std::string execute_rename(const Node& statement, Context& context);
std::string execute_truncate(const Node& statement, Context& context);

// reindex.cc
std::string execute_reindex(const Node& statement, Context& context);

// comment.cc
std::string execute_comment(const Node& statement, Context& context);
// Replaces an entry in the ObjectComments of the locked `container_oid`. An empty text removes it.
void store_comment(Oid container_oid, catalog::Comment comment, Context& context);

// drop.cc
std::string execute_drop(const Node& statement, Context& context);
// Drops the sequences of one column, or with `column` = 0, of all columns of a table. A
// `default_expression` selects only the sequence that it calls.
void drop_owned_sequences(Oid table_oid, catalog::AttributeNumber column, bool is_cascade,
                          Context& context, std::string_view default_expression = {});

// sequence.cc
std::string execute_create_sequence(const Node& statement, Context& context);
std::string execute_alter_sequence(const Node& statement, Context& context);
// Applies a list of DefElem nodes to `sequence`, which is locked.
void alter_sequence(catalog::Sequence sequence, const Node& options, Context& context);
void rename_sequence(catalog::Sequence sequence, const std::string& new_name, Context& context);
// Locks each table with a default that names `sequence`, calls `edit` for that column and stores
// it.
void edit_dependent_defaults(
    const catalog::Sequence& sequence, Context& context,
    const std::function<void(const catalog::Table&, catalog::Column&)>& edit);
// Returns the constant by which stored text names `sequence`.
std::string format_sequence_constant(const catalog::Sequence& sequence,
                                     const catalog::Catalog& catalog);
// Returns the nextval call by which every stored default references `sequence`.
std::string format_sequence_reference(const catalog::Sequence& sequence,
                                      const catalog::Catalog& catalog);
// Returns the stored text of a DEFAULT, whose sequences do not depend on the search path.
std::string format_default(const Node& expression, Context& context);
// Creates the sequence of a serial or identity column and returns the column's default.
std::string create_column_sequence(const catalog::Table& table, const catalog::Column& column,
                                   const Node& options, Context& context);
// Locks and returns the sequences of one column, or with `column` = 0, of all columns of a table.
std::vector<catalog::Sequence> open_owned_sequences(Oid table_oid, catalog::AttributeNumber column,
                                                    Context& context);
// Changes the type of `sequence`, which is locked, and the bounds that came from the old type.
void change_sequence_type(const catalog::Sequence& sequence, Oid type_oid, Context& context);

// publication.cc
std::string execute_create_publication(const Node& statement, Context& context);
std::string execute_alter_publication(const Node& statement, Context& context);
void rename_publication(std::string_view old_name, const std::string& new_name, Context& context);
void drop_publication(std::string_view name, bool is_missing_ok, Context& context);
// Calls `edit` on a copy of each publication, possibly twice, and stores it if `edit` returns true.
void edit_publications(Context& context, const std::function<bool(catalog::Publication&)>& edit);

// Locks a publication that the session's role must own. Returns nullptr only if `is_missing_ok`.
const catalog::Publication* open_publication(std::string_view name, Context& context,
                                             bool is_missing_ok = false);

// Throws 42501 if `publication` includes tables that it does not name, except for a superuser.
void check_publication_scope(const catalog::Publication& publication, const Authorizer& authorizer);

}  // namespace walshift::sql::ddl
