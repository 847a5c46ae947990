#include "catalog/change.h"

#include <concepts>
#include <tuple>

namespace walshift::catalog {
namespace {

// Lists the stored fields of `object` in stored order, for both directions. Editing a list changes
// the format of the WAL and of the stored history.
template <typename T>
auto tie_fields(T& object) {
  using Object = std::remove_const_t<T>;
  if constexpr (std::same_as<Object, types::Type>) {
    return std::tie(object.oid, object.typmod);
  } else if constexpr (std::same_as<Object, Schema>) {
    return std::tie(object.oid, object.name);
  } else if constexpr (std::same_as<Object, Column>) {
    return std::tie(object.name, object.number, object.type, object.is_not_null, object.is_dropped,
                    object.identity, object.default_expression);
  } else if constexpr (std::same_as<Object, Index>) {
    return std::tie(object.oid, object.name, object.storage_id, object.columns, object.is_unique,
                    object.constraint_oid, object.elements, object.predicate,
                    object.expression_columns, object.included_columns, object.are_nulls_distinct,
                    object.is_valid);
  } else if constexpr (std::same_as<Object, IndexElement>) {
    return std::tie(object.expression, object.type, object.order.is_descending,
                    object.order.are_nulls_first);
  } else if constexpr (std::same_as<Object, EnumLabel>) {
    return std::tie(object.oid, object.name, object.sort_key);
  } else if constexpr (std::same_as<Object, Enum>) {
    return std::tie(object.oid, object.schema_oid, object.name, object.labels);
  } else if constexpr (std::same_as<Object, Comment>) {
    return std::tie(object.object_oid, object.column, object.text);
  } else if constexpr (std::same_as<Object, ObjectComments>) {
    return std::tie(object.oid, object.entries);
  } else if constexpr (std::same_as<Object, CheckConstraint>) {
    return std::tie(object.oid, object.name, object.expression, object.columns,
                    object.is_validated);
  } else if constexpr (std::same_as<Object, ForeignKey>) {
    return std::tie(object.oid, object.name, object.columns, object.parent_oid,
                    object.parent_index_oid, object.parent_columns, object.is_match_full,
                    object.update_action, object.delete_action, object.delete_set_columns,
                    object.is_deferrable, object.is_initially_deferred, object.is_validated);
  } else if constexpr (std::same_as<Object, ViewSource>) {
    return std::tie(object.position, object.relation_oid, object.schema_name, object.columns,
                    object.column_names, object.used_columns, object.needs_primary_key);
  } else if constexpr (std::same_as<Object, Table>) {
    return std::tie(object.oid, object.schema_oid, object.name, object.storage_id, object.columns,
                    object.primary_key, object.indexes, object.checks, object.replica_identity,
                    object.replica_identity_index_oid, object.missing_values, object.foreign_keys,
                    object.child_oids, object.view_query, object.view_sources);
  } else if constexpr (std::same_as<Object, Sequence>) {
    return std::tie(object.oid, object.schema_oid, object.name, object.counter_id,
                    object.first_value, object.type_oid, object.start_value, object.increment,
                    object.minimum_value, object.maximum_value, object.owner_table_oid,
                    object.owner_column);
  } else if constexpr (std::same_as<Object, PublishedActions>) {
    return std::tie(object.has_insert, object.has_update, object.has_delete, object.has_truncate);
  } else if constexpr (std::same_as<Object, PublicationTable>) {
    return std::tie(object.oid, object.table_oid, object.columns, object.row_filter,
                    object.row_filter_columns);
  } else if constexpr (std::same_as<Object, Publication>) {
    return std::tie(object.oid, object.name, object.has_all_tables, object.is_via_partition_root,
                    object.actions, object.schema_oids, object.tables);
  } else if constexpr (std::same_as<Object, Role>) {
    return std::tie(object.oid, object.name, object.is_superuser, object.can_login,
                    object.can_replicate, object.inherits, object.password_verifier,
                    object.parent_oids);
  } else if constexpr (std::same_as<Object, Grant>) {
    return std::tie(object.grantee_oid, object.privileges);
  } else if constexpr (std::same_as<Object, ObjectAccess>) {
    return std::tie(object.oid, object.owner_oid, object.grants);
  } else {
    static_assert(std::same_as<Object, Change>);
    return std::tie(object.oid, object.object);
  }
}

using ObjectVariant = decltype(Change::object);

struct FieldEncoder {
  ByteWriter& writer;

  void write(const std::string& text) { writer.write_string(text); }
  void write(std::monostate) {}

  void write(const ObjectVariant& object) {
    writer.write_varint(object.index());
    std::visit([this](const auto& alternative) { this->write(alternative); }, object);
  }

  template <typename T>
  void write(const std::shared_ptr<const T>& object) {
    write(*object);
  }

  template <typename T>
  void write(const std::optional<T>& value) {
    write(value.has_value());
    if (value) {
      write(*value);
    }
  }

  template <typename T>
  void write(const T& value) {
    if constexpr (FixedWidth<T>) {
      writer.write_fixed(value);
    } else if constexpr (std::ranges::range<T>) {
      writer.write_varint(value.size());
      for (const auto& element : value) {
        write(element);
      }
    } else {
      std::apply([this](const auto&... fields) { (this->write(fields), ...); }, tie_fields(value));
    }
  }
};

struct FieldDecoder {
  ByteReader& reader;

  void read(std::string& text) { text = reader.read_string(); }
  void read(std::monostate&) {}

  void read(ObjectVariant& object) {
    const ObjectVariant alternatives[] = {
        {},        SchemaPtr(),       TablePtr(), SequencePtr(),      PublicationPtr(),
        RolePtr(), ObjectAccessPtr(), EnumPtr(),  ObjectCommentsPtr()};
    const uint64_t kind = reader.read_varint();
    if (kind >= std::size(alternatives)) {
      throw Error(sql_state::kDataCorrupted, "unknown catalog object kind {}", kind);
    }
    object = alternatives[kind];
    std::visit([this](auto& alternative) { this->read(alternative); }, object);
  }

  template <typename T>
  void read(std::shared_ptr<const T>& object) {
    auto decoded = std::make_shared<T>();
    read(*decoded);
    object = std::move(decoded);
  }

  template <typename T>
  void read(std::optional<T>& value) {
    if (reader.read_fixed<bool>()) {
      read(value.emplace());
    }
  }

  template <typename T>
  void read(T& value) {
    if constexpr (FixedWidth<T>) {
      value = reader.read_fixed<T>();
    } else if constexpr (std::ranges::range<T>) {
      for (uint64_t count = reader.read_varint(); count > 0; --count) {
        read(value.emplace_back());
      }
    } else {
      std::apply([this](auto&... fields) { (this->read(fields), ...); }, tie_fields(value));
    }
  }
};

}  // namespace

void encode_changes(std::span<const Change> changes, ByteWriter& writer) {
  FieldEncoder{writer}.write(changes);
}

std::vector<Change> decode_changes(ByteReader& reader) {
  std::vector<Change> changes;
  FieldDecoder{reader}.read(changes);
  return changes;
}

}  // namespace walshift::catalog
