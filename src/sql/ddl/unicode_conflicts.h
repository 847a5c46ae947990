#pragma once

#include "catalog/objects.h"
#include "sql/ddl/ddl.h"

// Finds what a change from ASCII to Unicode rules affects, in the session's transaction.
namespace walshift::sql::ddl {

// True if release 0.1.0 computed other keys for `index`, whatever the rules.
bool may_have_outdated_keys(const catalog::Table& table, const catalog::Index& index,
                            SessionContext& session);

// Returns the expression `text` with the COLLATE clauses that keep it at ASCII rules.
std::string pin_ascii_rules(const std::string& text, const catalog::Table& table,
                            SessionContext& session);

bool depends_on_rules(const catalog::Table& table, const catalog::Index& index,
                      SessionContext& session);
bool depends_on_rules(const catalog::Table& table, const catalog::CheckConstraint& check,
                      SessionContext& session);

// These scan the locked `table`, and describe the first rows that an index or a validated check
// would reject under Unicode rules.
std::vector<std::string> find_check_conflicts(const catalog::Table& table, SessionContext& session);
std::vector<std::string> find_index_conflicts(const catalog::Table& table,
                                              const catalog::Index& index, SessionContext& session,
                                              const QueryStarter& start_query);

}  // namespace walshift::sql::ddl
