#pragma once

#include "sql/binder/scope.h"

// Binds the expressions of indexes and ON CONFLICT targets. Internal to the binder.
namespace walshift::sql {

// Binds the indexes of `table` that have expressions. `columns` is from allocate_table_row.
BoundIndexes bind_indexes(const catalog::Table& table, const std::vector<OutputColumn>& columns,
                          BindState& state);

// Likewise for one index, or for a partition key.
void append_bound_index(BoundIndexes& indexes, const catalog::Table& table,
                        const catalog::Index& index, const std::vector<OutputColumn>& columns,
                        BindState& state);

// See BoundStatement::needs_literals.
bool has_parameter_for_index_constant(const Expression& condition, const BindState& state);

// Returns the unique indexes that an InferClause node selects, or all if it is absent. `table`
// is the only relation of `scope`.
std::vector<Oid> infer_arbiter_indexes(const Node& inference, const catalog::Table& table,
                                       Scope& scope);

}  // namespace walshift::sql
