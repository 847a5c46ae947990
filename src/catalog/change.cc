#include "catalog/change.h"

#include "common/codec.h"

namespace walshift::catalog {

// The stored form of each object (common/codec_fields.h). These functions are static because
// argument-dependent lookup does not search an unnamed namespace.

static bool is_defined(Identity identity, FormatVersion) {
  switch (identity) {
    case Identity::kNone:
    case Identity::kAlways:
    case Identity::kByDefault:
      return true;
  }
  return false;
}

static bool is_defined(IndexMethod method, FormatVersion) {
  return method <= IndexMethod::kGinTrigrams;
}
static bool is_defined(BuildState state, FormatVersion) { return state <= BuildState::kMerging; }

static bool is_defined(ReferentialAction action, FormatVersion) {
  switch (action) {
    case ReferentialAction::kNoAction:
    case ReferentialAction::kRestrict:
    case ReferentialAction::kCascade:
    case ReferentialAction::kSetNull:
    case ReferentialAction::kSetDefault:
      return true;
  }
  return false;
}

static bool is_defined(ReplicaIdentity identity, FormatVersion) {
  switch (identity) {
    case ReplicaIdentity::kDefault:
    case ReplicaIdentity::kNothing:
    case ReplicaIdentity::kFull:
    case ReplicaIdentity::kIndex:
      return true;
  }
  return false;
}

static bool is_one_of(auto enumerator, std::string_view codes) {
  return codes.find(static_cast<char>(enumerator)) != std::string_view::npos;
}

static bool is_defined(TriggerState state, FormatVersion) { return is_one_of(state, "ODRA"); }
static bool is_defined(ParameterMode mode, FormatVersion) { return is_one_of(mode, "iobvt"); }
static bool is_defined(PartitionStrategy value, FormatVersion) { return is_one_of(value, "rlh"); }
static bool is_defined(BoundKind kind, FormatVersion) { return kind <= BoundKind::kMaximum; }
static bool is_defined(Language language, FormatVersion) { return is_one_of(language, "sp"); }
static bool is_defined(RoutineVolatility value, FormatVersion) { return is_one_of(value, "isv"); }
static bool is_defined(ParallelSafety value, FormatVersion) { return is_one_of(value, "sru"); }

static auto get_fields(Extension& object) {
  return std::tie(object.oid, object.name, object.owner_oid);
}

static auto get_fields(Schema& object) {
  return std::tie(object.oid, object.name, codec::kSinceVersion2, object.has_unicode_rules,
                  codec::kSinceVersion4, object.extensions);
}

static auto get_fields(Column& object) {
  return std::tie(object.name, object.number, object.type.oid, object.type.typmod,
                  object.is_not_null, object.is_dropped, object.identity, object.default_expression,
                  codec::kSinceVersion2, object.collation, codec::kSinceVersion4,
                  object.is_reservable, object.generation_expression, object.generation_columns,
                  object.domain_oid);
}

static auto get_fields(Index& object) {
  return std::tie(object.oid, object.name, object.storage_id, object.columns, object.is_unique,
                  object.constraint_oid, object.elements, object.predicate,
                  object.expression_columns, object.included_columns, object.are_nulls_distinct,
                  object.is_valid, codec::kSinceVersion2, object.replaced_oid,
                  codec::kSinceVersion3, object.has_verified_keys, codec::kSinceVersion4,
                  object.build_state, object.log_storage_id, object.rebuilt_oid,
                  object.inherited_oid, object.is_exclusion, object.method);
}

static auto get_fields(IndexElement& object) {
  return std::tie(object.expression, object.type.oid, object.type.typmod,
                  object.order.is_descending, object.order.are_nulls_first);
}

static auto get_fields(EnumLabel& object) {
  return std::tie(object.oid, object.name, object.sort_key);
}

static auto get_fields(Enum& object) {
  return std::tie(object.oid, object.schema_oid, object.name, object.labels);
}

static auto get_fields(Comment& object) {
  return std::tie(object.object_oid, object.column, object.text);
}

static auto get_fields(ObjectComments& object) { return std::tie(object.oid, object.entries); }

static auto get_fields(CheckConstraint& object) {
  return std::tie(object.oid, object.name, object.expression, object.columns, object.is_validated,
                  codec::kSinceVersion2, object.replaced_oid, codec::kSinceVersion4,
                  object.inherited_oid, object.is_of_domain);
}

static auto get_fields(ForeignKey& object) {
  return std::tie(object.oid, object.name, object.columns, object.parent_oid,
                  object.parent_index_oid, object.parent_columns, object.is_match_full,
                  object.update_action, object.delete_action, object.delete_set_columns,
                  object.is_deferrable, object.is_initially_deferred, object.is_validated,
                  codec::kSinceVersion4, object.inherited_oid);
}

static auto get_fields(ViewSource& object) {
  return std::tie(object.position, object.relation_oid, object.schema_name, object.columns,
                  object.column_names, object.used_columns, object.needs_primary_key,
                  codec::kSinceVersion4, object.is_routine);
}

static auto get_fields(Trigger& object) {
  return std::tie(object.oid, object.name, object.routine_oid, object.type, object.columns,
                  object.condition, object.arguments, object.state, object.constraint_oid,
                  object.is_deferrable, object.is_initially_deferred, object.inherited_oid);
}

static auto get_fields(CompositeType& object) {
  return std::tie(object.oid, object.schema_oid, object.name, object.columns);
}

static auto get_fields(PartitionKey& object) {
  return std::tie(object.strategy, object.definition);
}

static auto get_fields(BoundValue& object) { return std::tie(object.kind, object.encoded_value); }

static auto get_fields(PartitionBound& object) {
  return std::tie(object.table_oid, object.values, object.upper_values, object.modulus,
                  object.remainder, object.revision);
}

static auto get_fields(Domain& object) {
  return std::tie(object.oid, object.schema_oid, object.name, object.value, object.checks);
}

static auto get_fields(Table& object) {
  return std::tie(object.oid, object.schema_oid, object.name, object.storage_id, object.columns,
                  object.primary_key, object.indexes, object.checks, object.replica_identity,
                  object.replica_identity_index_oid, object.missing_values, object.foreign_keys,
                  object.child_oids, object.view_query, object.view_sources, codec::kSinceVersion4,
                  object.triggers, object.partition_key, object.partition_bound,
                  object.detached_from_oid, object.is_unlogged, object.has_row_security);
}

static auto get_fields(Sequence& object) {
  return std::tie(object.oid, object.schema_oid, object.name, object.counter_id, object.first_value,
                  object.type_oid, object.start_value, object.increment, object.minimum_value,
                  object.maximum_value, object.owner_table_oid, object.owner_column);
}

static auto get_fields(PublishedActions& object) {
  return std::tie(object.has_insert, object.has_update, object.has_delete, object.has_truncate);
}

static auto get_fields(PublicationTable& object) {
  return std::tie(object.oid, object.table_oid, object.columns, object.row_filter,
                  object.row_filter_columns);
}

static auto get_fields(Publication& object) {
  return std::tie(object.oid, object.name, object.has_all_tables, object.is_via_partition_root,
                  object.actions, object.schema_oids, object.tables, codec::kSinceVersion4,
                  object.has_generated_columns);
}

static auto get_fields(RoleSetting& object) {
  return std::tie(object.name, object.value, object.is_for_database);
}

static auto get_fields(RoutineParameter& object) {
  return std::tie(object.name, object.type_oid, object.mode, object.default_expression);
}

static auto get_fields(Routine& object) {
  return std::tie(object.oid, object.schema_oid, object.name, object.parameters,
                  object.result_type_oid, object.returns_set, object.language, object.body,
                  object.volatility, object.is_strict, object.is_security_definer, object.settings,
                  object.parallel_safety, object.is_leakproof, object.cost, object.row_count);
}

static auto get_fields(DefaultGrants& object) {
  return std::tie(object.oid, object.schema_oid, object.object_kind, object.grants);
}

static auto get_fields(Role& object) {
  return std::tie(object.oid, object.name, object.is_superuser, object.can_login,
                  object.can_replicate, object.inherits, object.password_verifier,
                  object.parent_oids, codec::kSinceVersion4, object.settings,
                  object.default_grants);
}

static auto get_fields(Grant& object) { return std::tie(object.grantee_oid, object.privileges); }

static auto get_fields(ObjectAccess& object) {
  return std::tie(object.oid, object.owner_oid, object.grants);
}

static auto get_fields(Change& object) { return std::tie(object.oid, object.object); }

void encode_changes(std::span<const Change> changes, FormatVersion version, ByteWriter& writer) {
  writer.write_bytes(codec::encode(std::tie(changes), version));
}

std::vector<Change> decode_changes(ByteReader& reader) {
  std::vector<Change> changes;
  codec::read_value(reader, std::tie(changes), "catalog changes");
  return changes;
}

}  // namespace walshift::catalog
