#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/format_version.h"
#include "common/identifiers.h"
#include "types/collation.h"
#include "types/key_codec.h"
#include "types/row_codec.h"
#include "types/type.h"
#include "types/value.h"

// The objects of a catalog. They are immutable once shared: DDL copies an object, edits the copy
// and replaces the original. Expressions are stored as SQL text with unqualified column names.
namespace walshift::catalog {

// Identifies a column within its table. Starts at 1 and is never reused.
using AttributeNumber = int16_t;

// The key prefix of a table or index in the row store, allocated like an Oid and never reused.
// TRUNCATE and table rewrites assign a new one.
using StorageId = uint32_t;

inline constexpr Oid kSystemSchemaOid = 11;  // pg_catalog
inline constexpr Oid kPublicSchemaOid = 2200;
inline constexpr Oid kInformationSchemaOid = 13000;
// Only the catalog of a session with temporary tables has this schema.
inline constexpr Oid kTemporarySchemaOid = 12999;
inline constexpr std::string_view kTemporarySchemaName = "pg_temp";
inline constexpr Oid kFirstUserOid = 16384;

// Makes a group of built-in functions available (sql/functions/extensions.h).
struct Extension {
  Oid oid = kInvalidOid;
  std::string name;
  Oid owner_oid = kInvalidOid;
};

struct Schema {
  Oid oid = kInvalidOid;
  std::string name;
  // Of pg_catalog, which holds the default collation. See Catalog::has_unicode_rules.
  bool has_unicode_rules = false;
  std::vector<Extension> extensions;

  bool is_system() const { return oid == kSystemSchemaOid || oid == kInformationSchemaOid; }
};

// The values of pg_attribute.attidentity.
enum class Identity : char { kNone = '\0', kAlways = 'a', kByDefault = 'd' };

struct Column {
  std::string name;
  AttributeNumber number = 0;
  types::Type type;
  bool is_not_null = false;
  bool is_dropped = false;
  Identity identity = Identity::kNone;
  // Empty without a default. A sequence is referenced as `nextval('schema.name'::regclass)`.
  std::string default_expression;
  types::Collation collation = types::Collation::kDefault;
  // `SET c = c + x` takes a reservation instead of an exclusive lock, which frees a hot row from
  // the clients' round trip. Off by default, because some applications use such an UPDATE as a
  // mutex. Turn it on for counters that many transactions change at once. See
  // journal/reservable-columns.md.
  bool is_reservable = false;
  std::string generation_expression;                // Of GENERATED ALWAYS AS (...) STORED.
  std::vector<AttributeNumber> generation_columns;  // Those that `generation_expression` reads.
  // If set, `type` is this domain's base type, and the table has copies of its constraints.
  Oid domain_oid = kInvalidOid;

  bool is_generated() const { return !generation_expression.empty(); }
};

struct IndexElement {
  std::string expression;  // Empty for a column.
  types::Type type;        // Of `expression`.
  types::KeyOrder order;
};

// What writers do for an index during a concurrent build from sorted entries.
enum class BuildState : uint8_t {
  kNone,     // They maintain its entries.
  kLoading,  // They only add each entry that they would add or remove to its change log.
  kMerging,  // They maintain its entries, of which those in the log can be outdated or missing.
};

enum class IndexMethod : uint8_t {
  kBtree,
  kHash,         // It is stored like kBtree.
  kGin,          // A row has an entry for each token of its key (types/index_tokens.h).
  kGinPaths,     // Likewise, with jsonb_path_ops.
  kGinTrigrams,  // Likewise, with gin_trgm_ops.
};

struct Index {
  Oid oid = kInvalidOid;
  std::string name;
  StorageId storage_id = 0;              // 0 for a primary key, which is the table's own storage.
  std::vector<AttributeNumber> columns;  // 0 stands for an expression.
  bool is_unique = false;
  Oid constraint_oid = kInvalidOid;  // Set for a PRIMARY KEY or UNIQUE constraint of this name.
  // Parallel to `columns`, or empty for plain columns in ascending order with nulls last.
  std::vector<IndexElement> elements;
  std::string predicate;                            // Empty unless the index is partial.
  std::vector<AttributeNumber> expression_columns;  // Those that `elements` and `predicate` read.
  std::vector<AttributeNumber> included_columns;    // Of INCLUDE. Entries do not store them.
  bool are_nulls_distinct = true;
  bool is_valid = true;  // False until a concurrent build is complete.
  // Set for a copy of that index which uses Unicode rules before the catalog does.
  Oid replaced_oid = kInvalidOid;
  bool has_verified_keys = false;  // If false, release 0.1.0 can have computed some of its keys.
  BuildState build_state = BuildState::kNone;
  StorageId log_storage_id = 0;     // Of the change log, or 0 with BuildState::kNone.
  Oid rebuilt_oid = kInvalidOid;    // For REINDEX CONCURRENTLY: the index that gets this storage.
  Oid inherited_oid = kInvalidOid;  // In a partition: the partitioned table's index.
  bool is_exclusion = false;        // The unique index of an EXCLUDE constraint on equality.
  IndexMethod method = IndexMethod::kBtree;

  bool is_primary_key() const { return storage_id == 0; }
  // True if SQL treats the index as a unique one.
  bool is_unique_key() const { return is_unique && !is_exclusion; }
  bool is_inverted() const { return method >= IndexMethod::kGin; }
  bool is_loading() const { return build_state == BuildState::kLoading; }
  // Gives the index empty storage that writers maintain.
  void reset_storage(StorageId new_storage_id) {
    storage_id = new_storage_id;
    end_build();
  }
  void end_build() {
    build_state = BuildState::kNone;
    log_storage_id = 0;
  }
  // True for a partial or inverted index, or an index on an expression.
  bool has_expressions() const;
  types::KeyOrder get_order(size_t position) const {
    return elements.empty() ? types::KeyOrder() : elements[position].order;
  }
};

struct CheckConstraint {
  Oid oid = kInvalidOid;
  std::string name;
  std::string expression;
  std::vector<AttributeNumber> columns;  // Those that `expression` references.
  bool is_validated = true;         // False if it is NOT VALID, so that older rows can violate it.
  Oid replaced_oid = kInvalidOid;   // As in Index.
  Oid inherited_oid = kInvalidOid;  // As in Index.
  bool is_of_domain = false;        // A hidden copy for the only element of `columns`.

  // Returns the name by which statements find the constraint, or an empty one.
  std::string_view get_own_name() const { return is_of_domain ? std::string_view() : name; }
};

// The values of pg_constraint.confupdtype and confdeltype.
enum class ReferentialAction : char {
  kNoAction = 'a',
  kRestrict = 'r',
  kCascade = 'c',
  kSetNull = 'n',
  kSetDefault = 'd'
};

struct ForeignKey {
  Oid oid = kInvalidOid;
  std::string name;
  std::vector<AttributeNumber> columns;
  Oid parent_oid = kInvalidOid;
  Oid parent_index_oid = kInvalidOid;           // Unique on `parent_columns`, in any order.
  std::vector<AttributeNumber> parent_columns;  // Parallel to `columns`.
  bool is_match_full = false;
  ReferentialAction update_action = ReferentialAction::kNoAction;
  ReferentialAction delete_action = ReferentialAction::kNoAction;
  std::vector<AttributeNumber> delete_set_columns;  // Those that ON DELETE sets. Empty for all.
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  bool is_validated = true;         // As in CheckConstraint.
  Oid inherited_oid = kInvalidOid;  // As in Index.
};

// What one relation, type or function name in a view's query meant when the view was defined.
// Through it, the stored text keeps its meaning when relations or columns are renamed or added.
struct ViewSource {
  uint32_t position = 0;  // Of the name in Table::view_query.
  Oid relation_oid = kInvalidOid;
  std::string schema_name;
  std::vector<AttributeNumber> columns;
  std::vector<std::string> column_names;  // Parallel to `columns`.
  std::vector<AttributeNumber> used_columns;
  bool needs_primary_key = false;  // A GROUP BY relies on it.
  bool is_routine = false;
};

// The bits of pg_trigger.tgtype.
namespace trigger_type {
inline constexpr uint32_t kRow = 1 << 0;     // Otherwise it fires once per statement.
inline constexpr uint32_t kBefore = 1 << 1;  // Otherwise it fires after the change.
inline constexpr uint32_t kInsert = 1 << 2;
inline constexpr uint32_t kDelete = 1 << 3;
inline constexpr uint32_t kUpdate = 1 << 4;
inline constexpr uint32_t kTruncate = 1 << 5;
}  // namespace trigger_type

// The values of pg_trigger.tgenabled: under which session_replication_role a trigger fires.
enum class TriggerState : char { kOrigin = 'O', kDisabled = 'D', kReplica = 'R', kAlways = 'A' };

struct Trigger {
  Oid oid = kInvalidOid;
  std::string name;
  Oid routine_oid = kInvalidOid;
  uint32_t type = 0;                     // A mask of trigger_type.
  std::vector<AttributeNumber> columns;  // Of UPDATE OF.
  std::string condition;                 // Of WHEN. Its columns are qualified with old or new.
  std::vector<std::string> arguments;
  TriggerState state = TriggerState::kOrigin;
  Oid constraint_oid = kInvalidOid;  // Set for a constraint trigger.
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  Oid inherited_oid = kInvalidOid;  // As in Index.

  bool has_type(uint32_t mask) const { return (type & mask) != 0; }
};

// The values of pg_partitioned_table.partstrat.
enum class PartitionStrategy : char { kRange = 'r', kList = 'l', kHash = 'h' };

struct PartitionKey {
  PartitionStrategy strategy = PartitionStrategy::kRange;
  // Its columns and expressions. The storage id only identifies it to an IndexEvaluator.
  Index definition;

  bool uses_column(AttributeNumber number) const;
};

enum class BoundKind : uint8_t { kValue, kMinimum, kMaximum };

struct BoundValue {
  BoundKind kind = BoundKind::kValue;
  std::string encoded_value;  // A row of one field, which has the type of its key column.

  types::Value decode_value() const { return types::decode_field(encoded_value, 1); }
};

// Makes a table a partition. A partition has the columns of its partitioned table, in any order.
struct PartitionBound {
  Oid table_oid = kInvalidOid;           // The partitioned table.
  std::vector<BoundValue> values;        // Of IN or FROM.
  std::vector<BoundValue> upper_values;  // Of TO.
  uint32_t modulus = 0;
  uint32_t remainder = 0;
  // Changes whenever the partition accepts fewer rows than before, so that a REPEATABLE READ writer
  // with an older snapshot fails.
  uint32_t revision = 0;

  bool is_default() const { return values.empty() && modulus == 0; }
};

// The values of pg_class.relkind.
enum class RelationKind : char {
  kTable = 'r',
  kPartitionedTable = 'p',
  kView = 'v',
  kIndex = 'i',
  kPartitionedIndex = 'I',
  kSequence = 'S'
};

// Returns the kind by which SQL commands refer to `kind`: kTable also for a partitioned table.
RelationKind get_command_kind(RelationKind kind);

// Returns the word of error messages, such as "table".
std::string_view get_kind_name(RelationKind kind);

// The values of pg_class.relreplident.
enum class ReplicaIdentity : char { kDefault = 'd', kNothing = 'n', kFull = 'f', kIndex = 'i' };

// A table. The storage of a view, and that of a partitioned table and its indexes, stays empty.
struct Table {
  Oid oid = kInvalidOid;
  Oid schema_oid = kInvalidOid;
  std::string name;
  StorageId storage_id = 0;
  std::vector<Column> columns;       // columns[i].number == i + 1; includes dropped columns.
  std::optional<Index> primary_key;  // Without one, rows are keyed by a hidden row id.
  std::vector<Index> indexes;        // Secondary indexes only.
  std::vector<CheckConstraint> checks;
  ReplicaIdentity replica_identity = ReplicaIdentity::kDefault;
  Oid replica_identity_index_oid = kInvalidOid;
  // An encoded patch with the values that added columns have in rows written before them.
  std::string missing_values;
  std::vector<ForeignKey> foreign_keys;  // In order of creation.
  // Includes every table with a foreign key to this one. Dropping a key or its table leaves the
  // entry, and so needs no lock on this table.
  std::vector<Oid> child_oids;
  std::string view_query;
  std::vector<ViewSource> view_sources;

  std::vector<Trigger> triggers;  // In the order of their names, in which they fire.
  bool is_unlogged = false;       // Its changes are durable and replicated, but not decoded.
  bool has_row_security = false;  // There are no policies, so only its owner accesses rows.

  std::optional<PartitionKey> partition_key;
  std::optional<PartitionBound> partition_bound;
  Oid detached_from_oid = kInvalidOid;  // The root of the tree from which it was last detached.

  RelationKind get_kind() const {
    if (partition_key) {
      return RelationKind::kPartitionedTable;
    }
    return view_query.empty() ? RelationKind::kTable : RelationKind::kView;
  }
  RelationKind get_index_kind() const {
    return partition_key ? RelationKind::kPartitionedIndex : RelationKind::kIndex;
  }
  bool is_partitioned() const { return get_kind() == RelationKind::kPartitionedTable; }
  bool has_rows() const { return get_kind() == RelationKind::kTable; }
  bool is_temporary() const { return schema_oid == kTemporarySchemaOid; }
  bool is_view() const { return get_kind() == RelationKind::kView; }

  // Replaces `values` with one value per element of `columns`. Dropped columns are NULL, and the
  // values of `skipped_columns` are unspecified. Returns the result of types::decode_row.
  [[nodiscard]] bool decode_row(std::string_view encoded_row, types::Row& values,
                                types::ColumnMask skipped_columns = 0) const;

  const Column& get_column(AttributeNumber number) const { return columns[number - 1]; }
  std::vector<std::string> get_column_names(const std::vector<AttributeNumber>& numbers) const;
  types::Type get_key_type(const Index& index, size_t position) const {
    const AttributeNumber number = index.columns[position];
    return number != 0 ? get_column(number).type : index.elements[position].type;
  }

  // The find functions return nullptr if there is no match. They skip dropped columns, and count
  // the primary key as an index.
  const Column* find_column(std::string_view column_name) const;
  const Index* find_index(Oid index_oid) const;
  const Index* find_index(std::string_view index_name) const;
  const Index* find_inherited_index(Oid inherited_oid) const;
  const Index* find_replica_identity_index() const;
  const Trigger* find_trigger(std::string_view trigger_name) const;
  const Trigger* find_trigger(Oid trigger_oid) const;

  // Returns the primary key, if any, followed by the secondary indexes.
  std::vector<const Index*> list_indexes() const;

  bool has_foreign_key_to(Oid parent_oid) const;
  bool has_constraint(std::string_view constraint_name) const;
  bool is_replica_identity_column(AttributeNumber number) const;
};

// The definition of a sequence. Its current value is not part of the catalog.
struct Sequence {
  Oid oid = kInvalidOid;
  Oid schema_oid = kInvalidOid;
  std::string name;
  // Identifies the counter, allocated like an Oid. RESTART assigns a new one, and so rolls back
  // with its transaction. A counter that was never used yields `first_value` first.
  Oid counter_id = kInvalidOid;
  int64_t first_value = 1;
  Oid type_oid = kInvalidOid;
  int64_t start_value = 1;
  int64_t increment = 1;
  int64_t minimum_value = 1;
  int64_t maximum_value = INT64_MAX;
  Oid owner_table_oid = kInvalidOid;  // The sequence is dropped with its owner.
  AttributeNumber owner_column = 0;
};

struct EnumLabel {
  Oid oid = kInvalidOid;
  std::string name;
  std::string sort_key;  // See types/enum.h. It never changes.
};

// An enum type. Its array type is implied (types/type.h).
struct Enum {
  Oid oid = kInvalidOid;
  Oid schema_oid = kInvalidOid;
  std::string name;
  std::vector<EnumLabel> labels;  // In sort order.

  const EnumLabel* find_label(std::string_view label_name) const;
};

// A type of CREATE TYPE ... AS (...). Like a table, it has the row type types::get_row_type(oid).
struct CompositeType {
  static constexpr FormatVersion kFirstVersion = kFormatVersion4;

  Oid oid = kInvalidOid;
  Oid schema_oid = kInvalidOid;
  std::string name;
  std::vector<Column> columns;  // Only their names, numbers and types are set.
};

// A name for a built-in type with constraints. Values have the base type. Only its owner changes.
struct Domain {
  static constexpr FormatVersion kFirstVersion = kFormatVersion4;

  Oid oid = kInvalidOid;  // As for an enum.
  Oid schema_oid = kInvalidOid;
  std::string name;
  Column value;  // The only column that `checks` read, with the type, default and NOT NULL.
  std::vector<CheckConstraint> checks;

  bool has_constraints() const { return value.is_not_null || !checks.empty(); }
  // Returns a table with the column `value`, on which `checks` can be bound.
  Table make_value_table() const { return {.name = name, .columns = {value}}; }
};

struct Comment {
  Oid object_oid = kInvalidOid;
  AttributeNumber column = 0;
  std::string text;
};

// The comments on the object `oid`, and for a table also on its columns, indexes and constraints.
// An entry can outlive the part that it describes.
struct ObjectComments {
  Oid oid = kInvalidOid;
  std::vector<Comment> entries;
};

struct PublishedActions {
  bool has_insert = false;
  bool has_update = false;
  bool has_delete = false;
  bool has_truncate = false;

  // Returns false unless `name` is "insert", "update", "delete" or "truncate".
  bool add_action(std::string_view name);
  bool operator==(const PublishedActions&) const = default;
};

struct PublicationTable {
  Oid oid = kInvalidOid;
  Oid table_oid = kInvalidOid;
  std::vector<AttributeNumber> columns;  // Ascending. Empty publishes all columns.
  std::string row_filter;                // Empty publishes all rows.
  std::vector<AttributeNumber> row_filter_columns;
};

struct Publication {
  Oid oid = kInvalidOid;
  std::string name;
  bool has_all_tables = false;
  bool is_via_partition_root = false;
  PublishedActions actions{true, true, true, true};
  std::vector<Oid> schema_oids;
  std::vector<PublicationTable> tables;
  bool has_generated_columns = false;

  // True if `column` is published when its table has no column list.
  bool includes_by_default(const Column& column) const {
    return !column.is_dropped && (has_generated_columns || !column.is_generated());
  }

  // Returns the entry of `tables` for `table_oid`, or nullptr.
  const PublicationTable* find_table(Oid table_oid) const;

  // Returns false if `tables` has no entry for `table_oid`.
  bool remove_table(Oid table_oid);

  // True if every table of the schema is published, which overrides a row filter.
  bool includes_schema(Oid schema_oid) const;
  bool includes_table(const Table& table) const;
};

}  // namespace walshift::catalog
