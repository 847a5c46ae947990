#pragma once

#include <map>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "catalog/change.h"
#include "catalog/objects.h"
#include "catalog/persistent_map.h"
#include "types/format.h"

namespace walshift::catalog {

class Catalog;
class PartitionTree;
class PartitionTreeCache;
using CatalogPtr = std::shared_ptr<const Catalog>;

// A table (`table`), an index (`table` and `index`), a sequence (`sequence`) or nothing. The three
// kinds share one namespace per schema.
struct Relation {
  const Table* table = nullptr;
  const Index* index = nullptr;
  const Sequence* sequence = nullptr;

  explicit operator bool() const { return table != nullptr || sequence != nullptr; }
  bool is_table() const { return table != nullptr && index == nullptr; }

  // Requires a relation.
  RelationKind get_kind() const {
    if (sequence != nullptr) {
      return RelationKind::kSequence;
    }
    return index != nullptr ? table->get_index_kind() : table->get_kind();
  }
};

// The table, view or composite type that defines a row type.
struct RowType {
  Oid schema_oid = kInvalidOid;
  std::string_view name;
  std::span<const Column> columns;  // Includes dropped columns, for which a value has no field.
};

// One version of all schema objects. Immutable and thread-safe. The find functions return nullptr
// (or an empty Relation) if there is no match; their results live as long as the catalog.
class Catalog final : public types::EnumResolver {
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

  // Increases with each change to a publication. Never 0, and valid only in this process.
  uint64_t get_publications_id() const { return publications_id_; }

  // False while the default collation knows only ASCII letters, as in format version 1. The first
  // change of a new catalog decides that (sql/ddl/unicode_migration.h).
  bool has_unicode_rules() const {
    return version_ == 0 || find_schema(kSystemSchemaOid)->has_unicode_rules;
  }

  const Schema* find_schema(Oid oid) const;
  const Schema* find_schema(std::string_view name) const;
  const Table* find_table(Oid oid) const;
  const Table* find_table(Oid schema_oid, std::string_view name) const;
  const Sequence* find_sequence(Oid oid) const;
  const Publication* find_publication(std::string_view name) const;
  const Role* find_role(std::string_view name) const;
  const ObjectAccess* find_access(Oid object_oid) const;
  const ObjectComments* find_comments(Oid object_oid) const;
  const Enum* find_enum(Oid oid) const;
  const Enum* find_enum(Oid schema_oid, std::string_view name) const;
  const CompositeType* find_composite_type(Oid oid) const;
  const CompositeType* find_composite_type(Oid schema_oid, std::string_view name) const;
  const Domain* find_domain(Oid oid) const;
  const Domain* find_domain(Oid schema_oid, std::string_view name) const;
  const Routine* find_routine(Oid oid) const { return share_routine(oid).get(); }
  Relation find_relation(Oid oid) const;
  Relation find_relation(Oid schema_oid, std::string_view name) const;

  // Looks in `schema_name`, or if that is empty, in each schema of `search_path`.
  Relation resolve_relation(std::string_view schema_name, std::string_view name,
                            std::span<const std::string> search_path) const;

  // Like resolve_relation, for an enum, a domain, a row type or an array type `_name`. Returns
  // kInvalidOid if there is no match.
  Oid resolve_user_type(std::string_view schema_name, std::string_view name,
                        std::span<const std::string> search_path) const;

  // Like their namesakes in types/type.h, with the names of user-defined types. format_type
  // qualifies a name that `search_path` does not find.
  types::TypeInfo get_type_info(Oid oid) const;
  std::string format_type(types::Type type, std::span<const std::string> search_path = {}) const;
  // Like format_type, with a name that SQL reads back as the same type and modifier.
  std::string format_exact_type(types::Type type,
                                std::span<const std::string> search_path = {}) const;

  types::Value resolve_enum_label(Oid type, std::string_view label) const override;
  types::RowFields resolve_row_type(Oid type) const override;

  // Returns nullopt unless `type` is an existing row type.
  std::optional<RowType> find_row_type(Oid type) const;
  // Returns the schema of a user-defined type or its array type, or kInvalidOid if there is none.
  Oid find_type_schema(Oid type) const;

  // Returns the routines of one name, in the order of their OIDs.
  std::span<const RoutinePtr> find_overloads(Oid schema_oid, const std::string& name) const;
  RoutinePtr share_routine(Oid oid) const;
  bool has_routines() const { return !routines_.is_empty(); }

  // Returns "schema.name" with the quotes that SQL needs. The schema must exist.
  std::string format_qualified_name(Oid schema_oid, std::string_view name) const;
  // Omits the schema if `search_path` finds `table`.
  std::string format_table_name(const Table& table, std::span<const std::string> search_path) const;

  // Returns the table or secondary index that is stored under `storage_id`.
  Relation find_storage_owner(StorageId storage_id) const;

  // Returns the table of a constraint, and for a PRIMARY KEY or UNIQUE constraint, its index.
  Relation find_constraint_owner(Oid constraint_oid) const;  // Also for the OID of a trigger.

  // Like find_table, for a result that outlives the catalog.
  TablePtr share_table(Oid oid) const;

  // Returns the direct partitions of a table, in the order of their OIDs.
  std::vector<TablePtr> list_partitions(Oid table_oid) const;
  const Table* find_default_partition(Oid table_oid) const;
  // Returns `table_oid` and its partitions of all levels, each after its partitioned table.
  std::vector<TablePtr> list_tree_tables(Oid table_oid) const;
  // Returns the table of which `table` is a partition.
  const Table* find_partitioned_table(const Table& table) const {
    return table.partition_bound ? find_table(table.partition_bound->table_oid) : nullptr;
  }
  // Returns `table`, followed by the tables of which it is a partition, up to the root.
  std::vector<const Table*> list_lineage(const Table& table) const;
  // `table_oid` is partitioned. The result is cached until a partition or partitioned table
  // changes.
  std::shared_ptr<const PartitionTree> share_partition_tree(Oid table_oid) const;

  // Returns the storage ids of this catalog that `successor`, the result of `changes`, no longer
  // has.
  std::vector<StorageId> list_dropped_storage_ids(std::span<const Change> changes,
                                                  const Catalog& successor) const;

  const std::map<Oid, SchemaPtr>& get_schemas() const { return *schemas_; }
  const std::map<Oid, PublicationPtr>& get_publications() const { return *publications_; }
  const std::map<Oid, RolePtr>& get_roles() const { return *roles_; }
  std::vector<std::pair<Oid, ObjectAccessPtr>> list_accesses() const {
    return accesses_.list_entries();
  }
  const std::map<Oid, EnumPtr>& get_enums() const { return *enums_; }
  const std::map<Oid, CompositeTypePtr>& get_composite_types() const { return *composite_types_; }
  const std::map<Oid, DomainPtr>& get_domains() const { return *domains_; }
  std::vector<std::pair<Oid, RoutinePtr>> list_routines() const { return routines_.list_entries(); }
  std::vector<std::pair<Oid, ObjectCommentsPtr>> list_comments() const {
    return comments_.list_entries();
  }
  std::vector<std::pair<Oid, TablePtr>> list_tables() const { return tables_.list_entries(); }
  std::vector<std::pair<Oid, SequencePtr>> list_sequences() const {
    return sequences_.list_entries();
  }

  // The encoding includes the version. decode_objects throws XX001 for malformed input.
  void encode_objects(FormatVersion format_version, ByteWriter& writer) const;
  static CatalogPtr decode_objects(ByteReader& reader);

 private:
  using RelationName = std::pair<Oid, std::string_view>;
  using Schemas = std::map<Oid, SchemaPtr>;
  using Enums = std::map<Oid, EnumPtr>;
  using CompositeTypes = std::map<Oid, CompositeTypePtr>;
  using Domains = std::map<Oid, DomainPtr>;
  using Roles = std::map<Oid, RolePtr>;
  using Publications = std::map<Oid, PublicationPtr>;

  CatalogPtr create_successor(std::span<const Change> changes, uint64_t version) const;
  void apply_change(const Change& change);
  void update_routines(const Change& change);
  // Adds or removes the lookup entries of the table or sequence `oid`, if there is one.
  void update_lookup_maps(Oid oid, bool is_present);
  void update_partition_maps(const TablePtr& table, bool is_present);

  uint64_t version_ = 0;
  uint64_t instance_id_ = 0;
  uint64_t publications_id_ = 0;
  std::shared_ptr<const Schemas> schemas_ = std::make_shared<Schemas>();
  std::shared_ptr<const Publications> publications_ = std::make_shared<Publications>();
  std::shared_ptr<const Roles> roles_ = std::make_shared<Roles>();
  PersistentMap<Oid, ObjectAccessPtr> accesses_;
  std::shared_ptr<const Enums> enums_ = std::make_shared<Enums>();
  PersistentMap<Oid, ObjectCommentsPtr> comments_;
  std::shared_ptr<const CompositeTypes> composite_types_ = std::make_shared<CompositeTypes>();
  std::shared_ptr<const Domains> domains_ = std::make_shared<Domains>();
  PersistentMap<Oid, RoutinePtr> routines_;
  PersistentMap<std::pair<Oid, std::string>, std::vector<RoutinePtr>> overloads_by_name_;
  PersistentMap<Oid, TablePtr> tables_;
  PersistentMap<Oid, SequencePtr> sequences_;

  // The lookup maps point into `tables_` and `sequences_`.
  PersistentMap<Oid, Relation> relations_by_oid_;
  PersistentMap<RelationName, Relation> relations_by_name_;
  PersistentMap<StorageId, Relation> relations_by_storage_id_;
  PersistentMap<Oid, Relation> relations_by_constraint_oid_;
  PersistentMap<Oid, PersistentMap<Oid, TablePtr>> partitions_by_table_oid_;
  std::shared_ptr<PartitionTreeCache> partition_trees_;  // Null without partitioned tables.
};

// Returns the table under whose name and columns `publication` publishes the rows of `table`: that
// table itself, or with publish_via_partition_root one above it. `includes_table` tells whether the
// publication names a table or its schema. Returns nullptr if it does not publish them.
const Table* find_published_table(const Catalog& catalog, const Publication& publication,
                                  const Table& table, const auto& includes_table) {
  const Table* top_table = nullptr;
  for (const Table* next = &table; next != nullptr; next = catalog.find_partitioned_table(*next)) {
    top_table = includes_table(*next) ? next : top_table;
  }
  if (top_table == nullptr || table.is_view() || table.is_unlogged) {
    return nullptr;
  }
  if (publication.is_via_partition_root) {
    return top_table;
  }
  return table.has_rows() ? &table : nullptr;
}

inline const Table* find_published_table(const Catalog& catalog, const Publication& publication,
                                         const Table& table) {
  return find_published_table(catalog, publication, table, [&](const Table& ancestor) {
    return publication.includes_table(ancestor);
  });
}

enum class RowOperation { kUpdate, kDelete };

// Throws 55000 or 42P10 if a publication publishes `operation` on `table` and the table's replica
// identity cannot identify the row to a subscriber. Call it when planning the statement.
void check_replica_identity(const Catalog& catalog, const Table& table, RowOperation operation);

}  // namespace walshift::catalog
