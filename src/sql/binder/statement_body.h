#pragma once

#include "sql/binder/statement.h"

// What a statement has in common with the writes in its WITH clause.
namespace walshift::sql {

// Returns the bodies of statement.writing_tables, followed by statement.body.
std::vector<const StatementBody*> list_bodies(const BoundStatement& statement);

// Returns nullptr for a Query.
const ModifyTarget* find_target(const StatementBody& body);

// Returns the target of an UPDATE or DELETE as an input of its plan. For other bodies, the result
// has no table.
FromItem make_target_item(const StatementBody& body);

}  // namespace walshift::sql
