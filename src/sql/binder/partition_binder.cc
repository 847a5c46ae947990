#include "sql/binder/partition_binder.h"

#include "catalog/partition_tree.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/index_binder.h"
#include "sql/binder/partition_checks.h"
#include "sql/binder/query_binder.h"

namespace walshift::sql {

BoundPartitions::BoundPartitions(const catalog::Catalog& catalog, Oid table_oid)
    : tree(catalog.share_partition_tree(table_oid)),
      catalog_instance_id(catalog.get_instance_id()),
      catalog_version(catalog.get_version()) {}

void allocate_relation_row(const catalog::Table& table, VariableRange& variables,
                           ScopeRelation& relation, Scope& scope) {
  relation.columns = allocate_table_row(table, variables, scope);
  if (table.is_partitioned()) {
    relation.system_columns = {{make_constant(types::kOid), "tableoid"}};
    scope.allocate_columns(relation.system_columns);
  }
}

void bind_partitions(FromItem& item, const ScopeRelation& relation, bool includes_partitions,
                     BindState& state) {
  ++item.variables.count;
  if (!includes_partitions) {
    return;
  }
  item.partitions = {state.environment.catalog, item.table->oid};
  const catalog::PartitionTree& tree = *item.partitions.tree;
  for (const catalog::PartitionKey& key : tree.get_keys()) {
    append_bound_index(item.indexes, *item.table, key.definition, relation.columns, state);
  }
  for (const catalog::TablePtr& shape : tree.get_shapes()) {
    for (const catalog::Index& index : shape->indexes) {
      append_bound_index(item.indexes, *shape, index, relation.columns, state);
    }
  }
}

void bind_target_partitions(ModifyTarget& target, const FromItem& item,
                            const catalog::Catalog& catalog) {
  const catalog::Table& table = *target.table;
  if (table.is_partitioned()) {
    target.new_row.count = --target.old_row.count;
    target.partitions = item.partitions;
    target.partitions.is_written = true;
    target.partition_checks = std::make_shared<PartitionChecks>();
  }
  if (table.partition_bound) {
    target.enclosing_tree = catalog.share_partition_tree(catalog.list_lineage(table).back()->oid);
  }
}

}  // namespace walshift::sql
