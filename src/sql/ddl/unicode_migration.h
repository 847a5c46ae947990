#pragma once

#include "sql/ddl/ddl.h"
#include "transaction/transaction.h"

// Changes the default collation of a catalog from ASCII to Unicode rules, beside other traffic. See
// journal/unicode-rules.md.
namespace walshift::sql::ddl {

// DDL under ASCII rules holds this lock in kRowExclusive mode, and a change of the rules in kShare
// mode, so that the change misses no index or constraint.
inline constexpr uint64_t kCharacterRulesLockId = (uint64_t{1} << 32) + 1;

// Makes Catalog::has_unicode_rules true.
void enable_unicode_rules(transaction::Transaction& transaction);

// Rebuilds the indexes and validates the checks that depend on the rules, and commits them together
// with the new rules. If existing rows prevent that, leaves the hidden copies that new writes must
// satisfy, and returns a description of the rows for each index or check. If the catalog has the
// new rules, only repairs what the migration of release 0.2.0 has left. Commits the session's
// transaction several times. After an error or a failover, the next call starts again.
std::vector<std::string> migrate_to_unicode_rules(SessionContext& session,
                                                  const QueryStarter& start_query);

}  // namespace walshift::sql::ddl
