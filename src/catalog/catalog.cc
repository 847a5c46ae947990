#include "catalog/catalog.h"

#include <atomic>
#include <set>

#include "types/identifier.h"

namespace walshift::catalog {
namespace {

template <typename Object>
const Object* find_object_by_name(const std::map<Oid, std::shared_ptr<const Object>>& objects,
                                  std::string_view name) {
  for (const auto& [oid, object] : objects) {
    if (object->name == name) {
      return object.get();
    }
  }
  return nullptr;
}

template <typename Key>
Relation find_relation_in(const PersistentMap<Key, Relation>& relations, const Key& key) {
  const Relation* relation = relations.find_value(key);
  return relation == nullptr ? Relation{} : *relation;
}

// Replaces `objects` with an updated copy if `change` affects it.
template <typename Pointer>
void update_shared_map(std::shared_ptr<const std::map<Oid, Pointer>>& objects,
                       const Change& change) {
  const Pointer* object = std::get_if<Pointer>(&change.object);
  if (object != nullptr || objects->contains(change.oid)) {
    auto copy = std::make_shared<std::map<Oid, Pointer>>(*objects);
    copy->erase(change.oid);
    if (object != nullptr) {
      copy->emplace(change.oid, *object);
    }
    objects = std::move(copy);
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
  // With make_shared, each transaction would write a count in the cache line of instance_id_.
  const std::shared_ptr<Catalog> successor = std::make_unique<Catalog>(*this);
  successor->version_ = version;
  successor->instance_id_ = ++instance_count;
  for (const Change& change : changes) {
    successor->apply_change(change);
  }
  if (successor->publications_ != publications_ || publications_id_ == 0) {
    successor->publications_id_ = successor->instance_id_;
  }
  return successor;
}

void Catalog::apply_change(const Change& change) {
  if (const auto* access = std::get_if<ObjectAccessPtr>(&change.object)) {
    accesses_.set_value(change.oid, *access);
    return;
  }
  if (const auto* comments = std::get_if<ObjectCommentsPtr>(&change.object)) {
    comments_.set_value(change.oid, *comments);
    return;
  }
  if (std::holds_alternative<std::monostate>(change.object)) {
    comments_.erase_key(change.oid);
    accesses_.erase_key(change.oid);
  }
  update_shared_map(enums_, change);
  update_routines(change);
  update_shared_map(composite_types_, change);
  update_shared_map(domains_, change);
  update_shared_map(roles_, change);
  update_shared_map(schemas_, change);
  update_shared_map(publications_, change);
  update_lookup_maps(change.oid, false);
  if (const auto* table = std::get_if<TablePtr>(&change.object)) {
    tables_.set_value(change.oid, *table);
  } else if (const auto* sequence = std::get_if<SequencePtr>(&change.object)) {
    sequences_.set_value(change.oid, *sequence);
  } else {
    tables_.erase_key(change.oid);
    sequences_.erase_key(change.oid);
  }
  update_lookup_maps(change.oid, true);
}

void Catalog::update_routines(const Change& change) {
  const auto update_overloads = [&](const RoutinePtr& routine, bool is_present) {
    const auto old_overloads = find_overloads(routine->schema_oid, routine->name);
    std::vector overloads(old_overloads.begin(), old_overloads.end());
    std::erase(overloads, routine);
    if (is_present) {
      overloads.insert(std::ranges::lower_bound(overloads, routine->oid, {}, &Routine::oid),
                       routine);
    }
    const std::pair name(routine->schema_oid, routine->name);
    overloads.empty() ? overloads_by_name_.erase_key(name)
                      : overloads_by_name_.set_value(name, std::move(overloads));
  };
  if (const RoutinePtr old_routine = share_routine(change.oid)) {
    update_overloads(old_routine, false);
    routines_.erase_key(change.oid);
  }
  if (const auto* routine = std::get_if<RoutinePtr>(&change.object)) {
    update_overloads(*routine, true);
    routines_.set_value(change.oid, *routine);
  }
}

void Catalog::update_lookup_maps(Oid oid, bool is_present) {
  const auto update_entry = [&](auto& relations, const auto& key, Relation relation) {
    is_present ? relations.set_value(key, relation) : relations.erase_key(key);
  };
  const auto update_relation = [&](Oid schema_oid, const auto& object, Relation relation) {
    update_entry(relations_by_oid_, object.oid, relation);
    update_entry(relations_by_name_, RelationName(schema_oid, object.name), relation);
  };
  if (const SequencePtr* sequence = sequences_.find_value(oid)) {
    update_relation((*sequence)->schema_oid, **sequence, {.sequence = sequence->get()});
  }
  const Table* table = share_table(oid).get();
  if (table == nullptr) {
    return;
  }
  update_relation(table->schema_oid, *table, {table});
  if (table->partition_key || table->partition_bound) {
    update_partition_maps(share_table(oid), is_present);
  }
  update_entry(relations_by_storage_id_, table->storage_id, {table});
  for (const Index* index : table->list_indexes()) {
    update_relation(table->schema_oid, *index, {table, index});
    if (!index->is_primary_key()) {
      update_entry(relations_by_storage_id_, index->storage_id, {table, index});
    }
    if (index->log_storage_id != 0) {
      update_entry(relations_by_storage_id_, index->log_storage_id, {table, index});
    }
    if (index->constraint_oid != kInvalidOid) {
      update_entry(relations_by_constraint_oid_, index->constraint_oid, {table, index});
    }
  }
  for (const ForeignKey& key : table->foreign_keys) {
    update_entry(relations_by_constraint_oid_, key.oid, {table});
  }
  for (const CheckConstraint& check : table->checks) {
    update_entry(relations_by_constraint_oid_, check.oid, {table});
  }
  for (const Trigger& trigger : table->triggers) {
    update_entry(relations_by_constraint_oid_, trigger.oid, {table});
    if (trigger.constraint_oid != kInvalidOid) {
      update_entry(relations_by_constraint_oid_, trigger.constraint_oid, {table});
    }
  }
}

const Schema* Catalog::find_schema(Oid oid) const {
  const auto match = schemas_->find(oid);
  return match == schemas_->end() ? nullptr : match->second.get();
}

const Schema* Catalog::find_schema(std::string_view name) const {
  return find_object_by_name(*schemas_, name);
}

const Table* Catalog::find_table(Oid oid) const {
  const TablePtr* table = tables_.find_value(oid);
  return table == nullptr ? nullptr : table->get();
}

const Table* Catalog::find_table(Oid schema_oid, std::string_view name) const {
  const Relation relation = find_relation(schema_oid, name);
  return relation.is_table() ? relation.table : nullptr;
}

TablePtr Catalog::share_table(Oid oid) const {
  const TablePtr* table = tables_.find_value(oid);
  return table == nullptr ? nullptr : *table;
}

RoutinePtr Catalog::share_routine(Oid oid) const {
  const RoutinePtr* routine = routines_.find_value(oid);
  return routine == nullptr ? nullptr : *routine;
}

std::span<const RoutinePtr> Catalog::find_overloads(Oid schema_oid, const std::string& name) const {
  const auto* overloads = overloads_by_name_.find_value({schema_oid, name});
  return overloads == nullptr ? std::span<const RoutinePtr>() : *overloads;
}

const Sequence* Catalog::find_sequence(Oid oid) const { return find_relation(oid).sequence; }

const Publication* Catalog::find_publication(std::string_view name) const {
  return find_object_by_name(*publications_, name);
}

const Role* Catalog::find_role(std::string_view name) const {
  return find_object_by_name(*roles_, name);
}

const ObjectAccess* Catalog::find_access(Oid object_oid) const {
  const ObjectAccessPtr* access = accesses_.find_value(object_oid);
  return access == nullptr ? nullptr : access->get();
}

const ObjectComments* Catalog::find_comments(Oid object_oid) const {
  const ObjectCommentsPtr* comments = comments_.find_value(object_oid);
  return comments == nullptr ? nullptr : comments->get();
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
  if (const Relation relation = find_relation(kTemporarySchemaOid, name);
      relation && std::ranges::count(search_path, kTemporarySchemaName) == 0) {
    return relation;
  }
  for (const std::string& candidate : search_path) {
    if (const Relation relation = find_in_schema(candidate)) {
      return relation;
    }
  }
  return {};
}

std::string Catalog::format_table_name(const Table& table,
                                       std::span<const std::string> search_path) const {
  return resolve_relation("", table.name, search_path).table == &table
             ? types::quote_identifier(table.name)
             : format_qualified_name(table.schema_oid, table.name);
}

std::string Catalog::format_qualified_name(Oid schema_oid, std::string_view name) const {
  return types::quote_identifier(find_schema(schema_oid)->name) + '.' +
         types::quote_identifier(name);
}

Relation Catalog::find_storage_owner(StorageId storage_id) const {
  return find_relation_in(relations_by_storage_id_, storage_id);
}

Relation Catalog::find_constraint_owner(Oid constraint_oid) const {
  return find_relation_in(relations_by_constraint_oid_, constraint_oid);
}

std::vector<StorageId> Catalog::list_dropped_storage_ids(std::span<const Change> changes,
                                                         const Catalog& successor) const {
  std::set<StorageId> ids;
  for (const Change& change : changes) {
    if (const Table* table = find_table(change.oid)) {
      ids.insert(table->storage_id);
      for (const Index& index : table->indexes) {
        ids.insert(index.storage_id);
        if (index.log_storage_id != 0) {
          ids.insert(index.log_storage_id);
        }
      }
    }
  }
  std::erase_if(ids,
                [&](StorageId id) { return successor.find_storage_owner(id).table != nullptr; });
  return {ids.begin(), ids.end()};
}

void Catalog::encode_objects(FormatVersion format_version, ByteWriter& writer) const {
  std::vector<Change> changes;
  const auto append_objects = [&](const auto& objects) {
    for (const auto& [oid, object] : objects) {
      changes.push_back({oid, object});
    }
  };
  append_objects(get_schemas());
  append_objects(list_tables());
  append_objects(list_sequences());
  append_objects(get_publications());
  append_objects(get_roles());
  append_objects(get_enums());
  append_objects(get_composite_types());
  append_objects(get_domains());
  append_objects(list_routines());
  append_objects(list_accesses());
  append_objects(list_comments());
  writer.write_varint(version_);
  encode_changes(changes, format_version, writer);
}

CatalogPtr Catalog::decode_objects(ByteReader& reader) {
  const uint64_t version = reader.read_varint();
  return Catalog().create_successor(decode_changes(reader), version);
}

}  // namespace walshift::catalog
