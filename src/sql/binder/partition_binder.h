#pragma once

#include "sql/binder/scope.h"

// Binds references to partitioned tables. Internal to the binder.
namespace walshift::sql {

// Like allocate_table_row. A partitioned table also gets the variable of tableoid, which follows
// `variables`.
void allocate_relation_row(const catalog::Table& table, VariableRange& variables,
                           ScopeRelation& relation, Scope& scope);

// Completes `item`, whose table is partitioned. `includes_partitions` is false for ONLY.
void bind_partitions(FromItem& item, const ScopeRelation& relation, bool includes_partitions,
                     BindState& state);

// Sets the members of `target` that concern partitions, from the reference `item`.
void bind_target_partitions(ModifyTarget& target, const FromItem& item,
                            const catalog::Catalog& catalog);

}  // namespace walshift::sql
