#include "sql/executor/partition_writer.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/binder/partition_checks.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/subquery.h"
#include "sql/session_context.h"
#include "transaction/keys.h"
#include "types/format.h"

namespace walshift::sql {
namespace {

using catalog::PartitionNode;

Error make_routing_error(const PartitionNode& node, const types::Row& row,
                         SessionContext& session) {
  const catalog::Table& table = *node.table;
  const catalog::Index& key = table.partition_key->definition;
  std::vector<std::string> names;
  std::vector<std::string> texts;
  for (const types::Value& value : evaluate_partition_key(node, row, session.get_transaction())) {
    const size_t position = names.size();
    names.push_back(key.columns[position] != 0 ? table.get_column(key.columns[position]).name
                                               : key.elements[position].expression);
    texts.push_back(value.is_null()
                        ? "null"
                        : types::format_text(value, table.get_key_type(key, position).oid,
                                             session.get_format_options()));
  }
  return Error(sql_state::kCheckViolation, "no partition of relation \"{}\" found for row",
               table.name)
      .with_detail(fmt::format("Partition key of the failing row contains ({}) = ({}).",
                               fmt::join(names, ", "), fmt::join(texts, ", ")))
      .with_field(ErrorField::kSchema,
                  session.get_transaction().get_catalog()->find_schema(table.schema_oid)->name)
      .with_field(ErrorField::kTable, table.name);
}

}  // namespace

void PartitionWriter::select_routed_leaf(const types::Row& row) {
  const PartitionNode& node = locker_.lock_routed_leaf(row);
  if (!node.is_leaf()) {
    throw make_routing_error(node, row, execution_.get_session());
  }
  leaf_ = &node;
}

void PartitionWriter::select_locked_leaf(const transaction::LockedRow& row,
                                         catalog::RowOperation operation) {
  const catalog::StorageId storage_id = transaction::get_storage_id(row.key);
  if (leaf_ == nullptr || leaf_->table->storage_id != storage_id) {
    leaf_ = locker_.get_tree().find_leaf(storage_id);
  }
  // A statement either updates or deletes.
  if (std::exchange(identified_leaf_, leaf_) != leaf_) {
    catalog::check_replica_identity(*execution_.get_transaction().get_catalog(), *leaf_->table,
                                    operation);
  }
}

bool PartitionWriter::assigns_key(std::span<const Assignment> assignments) {
  return std::ranges::any_of(assignments, [&](const Assignment& assignment) {
    const catalog::Column& column = target_.table->columns[assignment.column_index];
    return std::ranges::any_of(
               locker_.get_tree().get_keys(),
               [&](const catalog::PartitionKey& key) { return key.uses_column(column.number); }) ||
           (target_.enclosing_tree != nullptr &&
            target_.enclosing_tree->is_key_column(column.name));
  });
}

bool PartitionWriter::is_in_leaf(const types::Row& row) const {
  transaction::Transaction& transaction = execution_.get_transaction();
  return is_in_partition(*leaf_, row, transaction) &&
         (target_.enclosing_tree == nullptr || is_within_bounds(target_, row, transaction));
}

std::span<const Assignment> PartitionWriter::map_to_leaf(std::span<const Assignment> assignments) {
  if (leaf_->from_root.is_identity()) {
    return assignments;
  }
  leaf_assignments_.clear();
  for (const Assignment& assignment : assignments) {
    const auto number = static_cast<catalog::AttributeNumber>(assignment.column_index + 1);
    leaf_assignments_.push_back({static_cast<size_t>(leaf_->from_root.map_column(number) - 1)});
  }
  return leaf_assignments_;
}

const catalog::CheckConstraint* PartitionWriter::find_violated_check(
    const types::Row& leaf_row) const {
  static const Subplans kNoSubplans;
  SessionContext& session = execution_.get_session();
  const BindEnvironment environment{*session.get_transaction().get_catalog(),
                                    session.get_functions(), nullptr, session.get_search_path()};
  for (const catalog::CheckConstraint& check : leaf_->table->checks) {
    const StandaloneExpression& bound =
        target_.partition_checks->get_expression(*leaf_->table, check, environment);
    Execution execution(session, kNoSubplans, bound.variable_types.size());
    for (const catalog::AttributeNumber number : bound.columns) {
      execution.get_variable(number - 1) = leaf_row[number - 1];
    }
    if (const types::Value result = evaluate_expression(bound.expression, execution);
        !result.is_null() && !result.get_bool()) {
      return &check;
    }
  }
  return nullptr;
}

const std::vector<Oid>& PartitionWriter::list_arbiter_oids(const OnConflict& on_conflict) {
  std::vector<Oid>& oids = arbiter_oids_;
  oids.clear();
  if (!on_conflict.has_target) {
    for (const catalog::Index* index : leaf_->table->list_indexes()) {
      if (index->is_unique) {
        oids.push_back(index->oid);
      }
    }
    return oids;
  }
  for (const Oid oid : on_conflict.arbiter_index_oids) {
    const catalog::Index* index = find_inherited_index(*leaf_, oid);
    if (index == nullptr) {
      throw Error(sql_state::kInvalidColumnReference,
                  "partition \"{}\" lacks the index of the ON CONFLICT specification",
                  leaf_->table->name);
    }
    oids.push_back(index->oid);
  }
  return oids;
}

bool is_within_bounds(const ModifyTarget& target, const types::Row& row,
                      transaction::Transaction& transaction) {
  const PartitionNode& node = *target.enclosing_tree->find_node(target.table->oid);
  types::Row buffer;
  return is_in_partition(node, node.to_root.map_row(row, buffer), transaction);
}

void copy_partition_row(const PartitionNode& leaf, const types::Row& values,
                        VariableIndex first_variable, Execution& execution) {
  types::Row buffer;
  const types::Row& row = leaf.to_root.map_row(values, buffer);
  const auto column_count = static_cast<uint32_t>(row.size());
  execution.copy_to_variables({first_variable, column_count}, row);
  execution.get_variable(first_variable + column_count) =
      types::Value::from_integer(leaf.table->oid);
}

const catalog::Index* find_inherited_index(const PartitionNode& leaf, Oid index_oid) {
  if (leaf.parent == nullptr) {
    return leaf.table->find_index(index_oid);
  }
  const catalog::Index* parent_index = find_inherited_index(*leaf.parent, index_oid);
  return parent_index != nullptr ? leaf.table->find_inherited_index(parent_index->oid) : nullptr;
}

}  // namespace walshift::sql
