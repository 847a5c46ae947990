#pragma once

#include "sql/binder/scope.h"

// Expands views. Internal to the binder.
namespace walshift::sql {

// Binds the query of `view` as a FROM item of `scope`, and fills relation.columns.
FromItem expand_view(const catalog::Table& view, ScopeRelation& relation, Scope& scope);

// Returns what the RangeVar `node` meant when the view that is being expanded was defined, or
// nullptr outside a view.
const catalog::ViewSource* find_view_source(const Node& node, const BindState& state);

// Like resolve_type_name. A view records its user-defined types as sources, as it does relations.
types::Type bind_type_name(const Node& type_name, BindState& state);

// Gives `relation` the columns and column names that `source` recorded.
void restore_source_columns(const catalog::ViewSource& source, bool is_virtual,
                            ScopeRelation& relation);

// Records what `node` resolved to, if it belongs to a view that is being defined.
void record_view_source(const Node& node, Oid relation_oid, const ScopeRelation& relation,
                        BindState& state);

// Records that the view that is being defined, if any, depends on `column`.
void record_column_use(const OutputColumn& column, BindState& state);

// Likewise for the primary key of the table whose column is `variable`. Returns false if `scope`
// has that column from a view, which has no key.
bool record_key_use(VariableIndex variable, const Scope& scope);

// Returns the rows of `item` that satisfy `condition`; see FromKind::kBarrier.
FromItem add_barrier(FromItem item, std::optional<Expression> condition);

}  // namespace walshift::sql
