#pragma once

#include "sql/binder/scope.h"

// Binds the statements that write. Internal to the binder.
namespace walshift::sql {

Insert bind_insert(const Node& node, Scope& scope);
Update bind_update(const Node& node, Scope& scope);
Delete bind_delete(const Node& node, Scope& scope);

// Binds `node` as the DEFAULT of `column`.
Expression bind_column_default(const Node& node, const catalog::Column& column, BindState& state);

}  // namespace walshift::sql
