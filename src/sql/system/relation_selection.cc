#include "sql/system/relation_selection.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "runtime/task.h"

namespace walshift::sql::system {
namespace {

Oid get_oid(const types::Value& value) { return static_cast<Oid>(value.get_integer()); }

void hide_internal_parts(catalog::TablePtr& table, const catalog::Catalog& catalog) {
  const auto is_replacement = [](const auto& object) { return object.replaced_oid != kInvalidOid; };
  if (std::ranges::any_of(table->indexes, is_replacement) ||
      std::ranges::any_of(table->checks, is_replacement) ||
      std::ranges::any_of(table->columns, &catalog::Column::domain_oid)) {
    auto copy = std::make_shared<catalog::Table>(*table);
    std::erase_if(copy->indexes, is_replacement);
    std::erase_if(copy->checks, is_replacement);
    std::erase_if(copy->checks, std::mem_fn(&catalog::CheckConstraint::is_of_domain));
    for (catalog::Column& column : copy->columns) {
      if (const catalog::Domain* domain = catalog.find_domain(column.domain_oid);
          domain != nullptr && column.default_expression == domain->value.default_expression) {
        column.default_expression.clear();
      }
    }
    table = std::move(copy);
  }
}

}  // namespace

RelationSelection::RelationSelection(const catalog::Catalog& catalog,
                                     std::span<const VirtualKey> keys)
    : catalog_(catalog) {
  for (const VirtualKey& key : keys) {
    if (key.role == KeyRole::kRelation) {
      relation_key_ = &key;
      continue;
    }
    schema_oids_.emplace();
    for (const types::Value& value : key.values) {
      runtime::yield_if_due();
      if (const catalog::Schema* schema = key.has_names ? catalog.find_schema(value.get_text())
                                                        : catalog.find_schema(get_oid(value))) {
        schema_oids_->push_back(schema->oid);
      }
    }
    std::ranges::sort(*schema_oids_);
  }
}

bool RelationSelection::selects_schema(Oid schema_oid) const {
  return !schema_oids_ || std::ranges::binary_search(*schema_oids_, schema_oid);
}

std::vector<catalog::Relation> RelationSelection::find_relations() const {
  std::vector<catalog::Relation> relations;
  const auto add_relation = [&](const catalog::Relation& relation) {
    runtime::yield_if_due();
    if (relation) {
      relations.push_back(relation);
    }
  };
  for (const types::Value& value : relation_key_->values) {
    const auto find_in_schema = [&](Oid schema_oid) {
      add_relation(catalog_.find_relation(schema_oid, value.get_text()));
    };
    if (!relation_key_->has_names) {
      add_relation(catalog_.find_relation(get_oid(value)));
    } else if (schema_oids_) {
      std::ranges::for_each(*schema_oids_, find_in_schema);
    } else {
      std::ranges::for_each(std::views::keys(catalog_.get_schemas()), find_in_schema);
    }
  }
  return relations;
}

std::vector<std::pair<Oid, catalog::TablePtr>> RelationSelection::list_tables() const {
  std::vector<std::pair<Oid, catalog::TablePtr>> tables;
  if (relation_key_ == nullptr) {
    tables = catalog_.list_tables();
  } else {
    for (const catalog::Relation& relation : find_relations()) {
      if (relation.table != nullptr) {
        tables.emplace_back(relation.table->oid, catalog_.share_table(relation.table->oid));
      }
    }
    std::ranges::sort(tables);
    tables.erase(std::ranges::unique(tables).begin(), tables.end());
  }
  std::erase_if(tables,
                [&](const auto& entry) { return !selects_schema(entry.second->schema_oid); });
  for (auto& [oid, table] : tables) {
    runtime::yield_if_due();
    hide_internal_parts(table, catalog_);
  }
  return tables;
}

std::vector<std::pair<Oid, const catalog::Sequence*>> RelationSelection::list_sequences() const {
  std::map<Oid, const catalog::Sequence*> sequences;
  const auto add_sequence = [&](const catalog::Sequence* sequence) {
    runtime::yield_if_due();
    if (sequence != nullptr && selects_schema(sequence->schema_oid)) {
      sequences.emplace_hint(sequences.end(), sequence->oid, sequence);
    }
  };
  if (relation_key_ != nullptr) {
    std::ranges::for_each(find_relations(), add_sequence, &catalog::Relation::sequence);
  } else {
    for (const auto& [oid, sequence] : catalog_.list_sequences()) {
      add_sequence(sequence.get());
    }
  }
  return {sequences.begin(), sequences.end()};
}

bool RelationSelection::selects_virtual_table(const VirtualTable& table) const {
  runtime::yield_if_due();
  return relation_key_ == nullptr ||
         std::ranges::any_of(relation_key_->values, [&](const types::Value& value) {
           return relation_key_->has_names ? value.get_text() == table.name
                                           : get_oid(value) == table.oid;
         });
}

}  // namespace walshift::sql::system
