#include "catalog/catalog.h"

#include <atomic>

#include "types/identifier.h"

namespace walshift::catalog {
namespace {

template <typename Object>
using ObjectMap = std::map<Oid, std::shared_ptr<const Object>>;

template <typename Object>
const Object* find_object(const ObjectMap<Object>& objects, Oid oid) {
  const auto match = objects.find(oid);
  return match == objects.end() ? nullptr : match->second.get();
}

template <typename Object>
const Object* find_object(const ObjectMap<Object>& objects, std::string_view name) {
  for (const auto& [oid, object] : objects) {
    if (object->name == name) {
      return object.get();
    }
  }
  return nullptr;
}

template <typename Map>
Relation find_relation_in(const Map& relations, const typename Map::key_type& key) {
  const auto match = relations.find(key);
  return match == relations.end() ? Relation{} : match->second;
}

template <typename Object>
void append_difference(const ObjectMap<Object>& base, const ObjectMap<Object>& successor,
                       std::vector<Change>& changes) {
  for (const auto& [oid, object] : base) {
    if (!successor.contains(oid)) {
      changes.push_back(make_drop_change(oid));
    }
  }
  for (const auto& [oid, object] : successor) {
    if (find_object(base, oid) != object.get()) {
      changes.push_back({oid, object});
    }
  }
}

}  // namespace

CatalogPtr Catalog::create_initial() {
  const Change schemas[] = {make_put_change(Schema{kSystemSchemaOid, "pg_catalog"}),
                            make_put_change(Schema{kPublicSchemaOid, "public"}),
                            make_put_change(Schema{kInformationSchemaOid, "information_schema"})};
  return Catalog().create_successor(schemas, 0);
}

CatalogPtr Catalog::apply_changes(std::span<const Change> changes) const {
  return create_successor(changes, version_ + changes.size());
}

CatalogPtr Catalog::create_successor(std::span<const Change> changes, uint64_t version) const {
  static std::atomic<uint64_t> instance_count = 0;
  auto successor = std::make_shared<Catalog>();
  successor->version_ = version;
  successor->instance_id_ = ++instance_count;
  successor->schemas_ = schemas_;
  successor->tables_ = tables_;
  successor->sequences_ = sequences_;
  successor->publications_ = publications_;
  for (const Change& change : changes) {
    successor->apply_change(change);
  }
  successor->build_lookup_tables();
  return successor;
}

void Catalog::apply_change(const Change& change) {
  const auto update_map = [&]<typename Pointer>(std::map<Oid, Pointer>& objects) {
    if (const auto* object = std::get_if<Pointer>(&change.object)) {
      objects[change.oid] = *object;
    } else {
      objects.erase(change.oid);
    }
  };
  update_map(schemas_);
  update_map(tables_);
  update_map(sequences_);
  update_map(publications_);
}

void Catalog::build_lookup_tables() {
  const auto add_relation = [this](Oid schema_oid, const auto& object, Relation relation) {
    relations_by_oid_[object.oid] = relation;
    relations_by_name_[{schema_oid, object.name}] = relation;
  };
  for (const auto& [oid, table] : tables_) {
    add_relation(table->schema_oid, *table, {table.get()});
    relations_by_storage_id_[table->storage_id] = {table.get()};
    if (table->primary_key) {
      add_relation(table->schema_oid, *table->primary_key, {table.get(), &*table->primary_key});
    }
    for (const Index& index : table->indexes) {
      add_relation(table->schema_oid, index, {table.get(), &index});
      relations_by_storage_id_[index.storage_id] = {table.get(), &index};
    }
  }
  for (const auto& [oid, sequence] : sequences_) {
    add_relation(sequence->schema_oid, *sequence, {.sequence = sequence.get()});
  }
}

const Schema* Catalog::find_schema(Oid oid) const { return find_object(schemas_, oid); }

const Schema* Catalog::find_schema(std::string_view name) const {
  return find_object(schemas_, name);
}

const Table* Catalog::find_table(Oid oid) const {
  const Relation relation = find_relation(oid);
  return relation.is_table() ? relation.table : nullptr;
}

const Table* Catalog::find_table(Oid schema_oid, std::string_view name) const {
  const Relation relation = find_relation(schema_oid, name);
  return relation.is_table() ? relation.table : nullptr;
}

const Sequence* Catalog::find_sequence(Oid oid) const { return find_relation(oid).sequence; }

const Publication* Catalog::find_publication(std::string_view name) const {
  return find_object(publications_, name);
}

Relation Catalog::find_relation(Oid oid) const { return find_relation_in(relations_by_oid_, oid); }

Relation Catalog::find_relation(Oid schema_oid, std::string_view name) const {
  return find_relation_in(relations_by_name_, {schema_oid, name});
}

Relation Catalog::resolve_relation(std::string_view schema_name, std::string_view name,
                                   std::span<const std::string> search_path) const {
  const auto find_in_schema = [&](std::string_view candidate) {
    const Schema* schema = find_schema(candidate);
    return schema == nullptr ? Relation{} : find_relation(schema->oid, name);
  };
  if (!schema_name.empty()) {
    return find_in_schema(schema_name);
  }
  for (const std::string& candidate : search_path) {
    if (const Relation relation = find_in_schema(candidate)) {
      return relation;
    }
  }
  return {};
}

std::string Catalog::format_qualified_name(Oid schema_oid, std::string_view name) const {
  return types::quote_identifier(find_schema(schema_oid)->name) + '.' +
         types::quote_identifier(name);
}

Relation Catalog::find_storage_owner(StorageId storage_id) const {
  return find_relation_in(relations_by_storage_id_, storage_id);
}

std::vector<StorageId> Catalog::list_dropped_storage_ids(const Catalog& successor) const {
  std::vector<StorageId> dropped_ids;
  for (const auto& [storage_id, relation] : relations_by_storage_id_) {
    if (!successor.relations_by_storage_id_.contains(storage_id)) {
      dropped_ids.push_back(storage_id);
    }
  }
  return dropped_ids;
}

void Catalog::encode_difference(const Catalog& base, ByteWriter& writer) const {
  std::vector<Change> changes;
  append_difference(base.schemas_, schemas_, changes);
  append_difference(base.tables_, tables_, changes);
  append_difference(base.sequences_, sequences_, changes);
  append_difference(base.publications_, publications_, changes);
  writer.write_varint(version_);
  encode_changes(changes, writer);
}

CatalogPtr Catalog::decode_successor(ByteReader& reader) const {
  const uint64_t version = reader.read_varint();
  return create_successor(decode_changes(reader), version);
}

}  // namespace walshift::catalog
