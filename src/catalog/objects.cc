#include "catalog/objects.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "types/column_mask.h"
#include "types/row_codec.h"

namespace walshift::catalog {
namespace {

template <typename Key, typename Member>
const Index* find_index_by(const Table& table, const Key& key, Member member) {
  if (table.primary_key && (*table.primary_key).*member == key) {
    return &*table.primary_key;
  }
  const auto match = std::ranges::find(table.indexes, key, member);
  return match == table.indexes.end() ? nullptr : &*match;
}

}  // namespace

bool Index::has_expressions() const {
  return !elements.empty() &&
         (!predicate.empty() || is_inverted() || absl::c_linear_search(columns, 0));
}

bool PartitionKey::uses_column(AttributeNumber number) const {
  return absl::c_linear_search(definition.columns, number) ||
         absl::c_linear_search(definition.expression_columns, number);
}

bool Table::decode_row(std::string_view encoded_row, types::Row& values,
                       types::ColumnMask skipped_columns) const {
  values.resize(columns.size());
  bool reads_dropped_column = false;
  const auto clear_value = [&](size_t index) {
    values[index] = {};
    reads_dropped_column |= columns[index].is_dropped;
  };
  types::visit_unskipped_columns(values.size(), skipped_columns, clear_value);
  if (!missing_values.empty()) {
    types::decode_row(missing_values, values, skipped_columns);
  }
  const bool has_external_values = types::decode_row(encoded_row, values, skipped_columns);
  for (size_t index = 0; reads_dropped_column && index < values.size(); ++index) {
    if (columns[index].is_dropped) {
      values[index] = {};
    }
  }
  return has_external_values;
}

std::vector<std::string> Table::get_column_names(
    const std::vector<AttributeNumber>& numbers) const {
  std::vector<std::string> names;
  for (const AttributeNumber number : numbers) {
    names.push_back(get_column(number).name);
  }
  return names;
}

const Column* Table::find_column(std::string_view column_name) const {
  const auto match = std::ranges::find_if(columns, [&](const Column& column) {
    return !column.is_dropped && column.name == column_name;
  });
  return match == columns.end() ? nullptr : &*match;
}

const Index* Table::find_index(Oid index_oid) const {
  return find_index_by(*this, index_oid, &Index::oid);
}

const Index* Table::find_index(std::string_view index_name) const {
  return find_index_by(*this, index_name, &Index::name);
}

const Index* Table::find_inherited_index(Oid inherited_oid) const {
  return find_index_by(*this, inherited_oid, &Index::inherited_oid);
}

const Index* Table::find_replica_identity_index() const {
  if (replica_identity == ReplicaIdentity::kIndex) {
    return find_index(replica_identity_index_oid);
  }
  return replica_identity == ReplicaIdentity::kDefault && primary_key ? &*primary_key : nullptr;
}

std::vector<const Index*> Table::list_indexes() const {
  std::vector<const Index*> result;
  if (primary_key) {
    result.push_back(&*primary_key);
  }
  for (const Index& index : indexes) {
    result.push_back(&index);
  }
  return result;
}

bool Table::is_replica_identity_column(AttributeNumber number) const {
  const Index* index = find_replica_identity_index();
  return replica_identity == ReplicaIdentity::kFull ||
         (index != nullptr && absl::c_linear_search(index->columns, number));
}

bool Table::has_foreign_key_to(Oid parent_oid) const {
  return std::ranges::find(foreign_keys, parent_oid, &ForeignKey::parent_oid) != foreign_keys.end();
}

bool Table::has_constraint(std::string_view constraint_name) const {
  const Index* index = find_index(constraint_name);
  const Trigger* trigger = find_trigger(constraint_name);
  return (index != nullptr && index->constraint_oid != kInvalidOid) ||
         (trigger != nullptr && trigger->constraint_oid != kInvalidOid) ||
         std::ranges::find(checks, constraint_name, &CheckConstraint::get_own_name) !=
             checks.end() ||
         std::ranges::find(foreign_keys, constraint_name, &ForeignKey::name) != foreign_keys.end();
}

const EnumLabel* Enum::find_label(std::string_view label_name) const {
  const auto match = std::ranges::find(labels, label_name, &EnumLabel::name);
  return match == labels.end() ? nullptr : &*match;
}

bool PublishedActions::add_action(std::string_view name) {
  for (const auto& [action_name, flag] : {std::pair{"insert", &has_insert},
                                          {"update", &has_update},
                                          {"delete", &has_delete},
                                          {"truncate", &has_truncate}}) {
    if (name == action_name) {
      *flag = true;
      return true;
    }
  }
  return false;
}

bool Publication::remove_table(Oid table_oid) {
  const auto has_oid = [&](const PublicationTable& entry) { return entry.table_oid == table_oid; };
  return std::erase_if(tables, has_oid) > 0;
}

const PublicationTable* Publication::find_table(Oid table_oid) const {
  const auto match = std::ranges::find(tables, table_oid, &PublicationTable::table_oid);
  return match == tables.end() ? nullptr : &*match;
}

bool Publication::includes_schema(Oid schema_oid) const {
  return has_all_tables || absl::c_linear_search(schema_oids, schema_oid);
}

bool Publication::includes_table(const Table& table) const {
  return !table.is_unlogged &&
         (includes_schema(table.schema_oid) || find_table(table.oid) != nullptr);
}

RelationKind get_command_kind(RelationKind kind) {
  if (kind == RelationKind::kPartitionedTable) {
    return RelationKind::kTable;
  }
  return kind == RelationKind::kPartitionedIndex ? RelationKind::kIndex : kind;
}

std::string_view get_kind_name(RelationKind kind) {
  switch (kind) {
    case RelationKind::kTable:
    case RelationKind::kPartitionedTable:
      return "table";
    case RelationKind::kView:
      return "view";
    case RelationKind::kIndex:
    case RelationKind::kPartitionedIndex:
      return "index";
    case RelationKind::kSequence:
      return "sequence";
  }
  return {};
}

const Trigger* Table::find_trigger(Oid trigger_oid) const {
  const auto match = std::ranges::find(triggers, trigger_oid, &Trigger::oid);
  return match == triggers.end() ? nullptr : &*match;
}

const Trigger* Table::find_trigger(std::string_view trigger_name) const {
  const auto match = std::ranges::find(triggers, trigger_name, &Trigger::name);
  return match == triggers.end() ? nullptr : &*match;
}

}  // namespace walshift::catalog
