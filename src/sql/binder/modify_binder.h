#pragma once

#include "sql/binder/scope.h"

// Binds the statements that write. Internal to the binder.
namespace walshift::sql {

// Throws 0A000 unless `node` is an InsertStmt, UpdateStmt or DeleteStmt.
StatementBody bind_modification(const Node& node, Scope& scope);

// Binds `node` as the DEFAULT of `column`.
Expression bind_column_default(const Node& node, const catalog::Column& column, BindState& state);

}  // namespace walshift::sql
