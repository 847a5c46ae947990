#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "catalog/change.h"
#include "catalog/objects.h"

namespace walshift::catalog {

class Catalog;
using CatalogPtr = std::shared_ptr<const Catalog>;

// A table (`table`), an index (`table` and `index`), a sequence (`sequence`) or nothing. The three
// kinds share one namespace per schema.
struct Relation {
  const Table* table = nullptr;
  const Index* index = nullptr;
  const Sequence* sequence = nullptr;

  explicit operator bool() const { return table != nullptr || sequence != nullptr; }
  bool is_table() const { return table != nullptr && index == nullptr; }
};

// One version of all schema objects. Immutable and thread-safe. The find functions return nullptr
// (or an empty Relation) if there is no match; their results live as long as the catalog.
class Catalog {
 public:
  // Returns the catalog of a new database: version 0, with the built-in schemas only.
  static CatalogPtr create_initial();

  // Returns this catalog with `changes` applied in order. Unchanged objects are shared.
  CatalogPtr apply_changes(std::span<const Change> changes) const;

  // The number of changes applied since create_initial. It identifies a committed catalog on every
  // node, but the private catalogs of uncommitted transactions can have equal versions.
  uint64_t get_version() const { return version_; }

  // Differs between any two catalogs of this process, so it can validate a cache. Never 0.
  uint64_t get_instance_id() const { return instance_id_; }

  const Schema* find_schema(Oid oid) const;
  const Schema* find_schema(std::string_view name) const;
  const Table* find_table(Oid oid) const;
  const Table* find_table(Oid schema_oid, std::string_view name) const;
  const Sequence* find_sequence(Oid oid) const;
  const Publication* find_publication(std::string_view name) const;
  Relation find_relation(Oid oid) const;
  Relation find_relation(Oid schema_oid, std::string_view name) const;

  // Looks in `schema_name`, or if that is empty, in each schema of `search_path`.
  Relation resolve_relation(std::string_view schema_name, std::string_view name,
                            std::span<const std::string> search_path) const;

  // Returns "schema.name" with the quotes that SQL needs. The schema must exist.
  std::string format_qualified_name(Oid schema_oid, std::string_view name) const;

  // Returns the table or secondary index that is stored under `storage_id`.
  Relation find_storage_owner(StorageId storage_id) const;

  // Returns the storage ids of this catalog that `successor` no longer has.
  std::vector<StorageId> list_dropped_storage_ids(const Catalog& successor) const;

  const std::map<Oid, SchemaPtr>& get_schemas() const { return schemas_; }
  const std::map<Oid, TablePtr>& get_tables() const { return tables_; }
  const std::map<Oid, SequencePtr>& get_sequences() const { return sequences_; }
  const std::map<Oid, PublicationPtr>& get_publications() const { return publications_; }

  // Writes the difference from `base`. `base.decode_successor` reads it back.
  void encode_difference(const Catalog& base, ByteWriter& writer) const;
  CatalogPtr decode_successor(ByteReader& reader) const;

 private:
  CatalogPtr create_successor(std::span<const Change> changes, uint64_t version) const;
  void apply_change(const Change& change);
  void build_lookup_tables();

  uint64_t version_ = 0;
  uint64_t instance_id_ = 0;
  std::map<Oid, SchemaPtr> schemas_;
  std::map<Oid, TablePtr> tables_;
  std::map<Oid, SequencePtr> sequences_;
  std::map<Oid, PublicationPtr> publications_;
  absl::flat_hash_map<Oid, Relation> relations_by_oid_;
  absl::flat_hash_map<StorageId, Relation> relations_by_storage_id_;
  absl::flat_hash_map<std::pair<Oid, std::string_view>, Relation> relations_by_name_;
};

enum class RowOperation { kUpdate, kDelete };

// Throws 55000 or 42P10 if a publication publishes `operation` on `table` and the table's replica
// identity cannot identify the row to a subscriber. Call it when planning the statement.
void check_replica_identity(const Catalog& catalog, const Table& table, RowOperation operation);

}  // namespace walshift::catalog
