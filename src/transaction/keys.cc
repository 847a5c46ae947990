#include "transaction/keys.h"

#include <algorithm>

#include "common/bytes.h"
#include "common/error.h"
#include "types/key_decoder.h"

namespace walshift::transaction {
namespace {

std::string_view remove_storage_prefix(std::string_view key) {
  ByteReader reader(key);
  reader.read_varint();
  return reader.get_remaining();
}

struct KeyColumn {
  Oid type;
  types::KeyOrder order;
};

// The primary key's columns follow those of `index`.
KeyColumn get_key_column(const catalog::Table& table, const catalog::Index& index,
                         size_t position) {
  if (index.is_inverted()) [[unlikely]] {
    return {types::kInt8};  // A token.
  }
  const bool is_suffix = position >= index.columns.size();
  const catalog::Index& owner = is_suffix ? *table.primary_key : index;
  position -= is_suffix ? index.columns.size() : 0;
  return {table.get_key_type(owner, position).oid, owner.get_order(position)};
}

std::string make_index_prefix(const catalog::Table& table, const catalog::Index& index,
                              std::span<const types::Value> key_values) {
  std::string key =
      make_storage_prefix(is_primary_key(index) ? table.storage_id : index.storage_id);
  for (size_t i = 0; i < key_values.size(); ++i) {
    const KeyColumn column = get_key_column(table, index, i);
    types::append_key(key, key_values[i], column.type, column.order);
  }
  return key;
}

struct IndexKey {
  std::string bytes;  // Empty if the index excludes the row.
  bool is_unique = false;
};

IndexKey evaluate_index_key(const catalog::Table& table, const catalog::Index& index,
                            const RowValues& values, IndexEvaluator* evaluator) {
  const auto is_unique = [&](const auto& elements, const auto& is_null) {
    return index.is_unique && !(index.are_nulls_distinct && std::ranges::any_of(elements, is_null));
  };
  if (!index.has_expressions()) {
    return {make_index_key(table, index, values),
            is_unique(index.columns, [&](auto number) { return values[number - 1].is_null(); })};
  }
  const std::optional<RowValues> key_values = evaluator->evaluate_key(table, index, values);
  if (!key_values) {
    return {};
  }
  return {make_index_prefix(table, index, *key_values),
          is_unique(*key_values, &types::Value::is_null)};
}

}  // namespace

std::string make_system_key(SystemKey kind, uint64_t number) {
  std::string key = make_storage_prefix(0);
  ByteWriter writer(key);
  writer.write_fixed(kind);
  writer.write_big_endian(number);
  return key;
}

std::string make_storage_prefix(catalog::StorageId storage_id) {
  std::string prefix;
  ByteWriter(prefix).write_varint(storage_id);
  return prefix;
}

catalog::StorageId get_storage_id(std::string_view key) {
  return static_cast<catalog::StorageId>(ByteReader(key).read_varint());
}

std::string make_row_key(const catalog::Table& table, std::span<const types::Value> key_values) {
  return make_index_prefix(table, *table.primary_key, key_values);
}

std::string make_index_key(const catalog::Table& table, const catalog::Index& index,
                           const RowValues& values) {
  std::string key = make_index_prefix(table, index, {});
  for (size_t i = 0; const catalog::AttributeNumber number : index.columns) {
    types::append_key(key, values[number - 1], table.get_column(number).type.oid,
                      index.get_order(i++));
  }
  return key;
}

std::string make_row_id_key(const catalog::Table& table, int64_t row_id) {
  std::string key = make_storage_prefix(table.storage_id);
  types::append_key(key, types::Value::from_integer(row_id), types::kInt8);
  return key;
}

IndexEntry make_index_entry(const catalog::Table& table, const catalog::Index& index,
                            const RowValues& values, std::string_view row_key,
                            IndexEvaluator* evaluator) {
  IndexKey key = evaluate_index_key(table, index, values, evaluator);
  IndexEntry entry{std::move(key.bytes), {}};
  if (!entry.key.empty()) {
    (key.is_unique ? entry.value : entry.key).append(remove_storage_prefix(row_key));
  }
  return entry;
}

std::optional<IndexEntry> try_make_index_entry(const catalog::Table& table,
                                               const catalog::Index& index, const RowValues& values,
                                               std::string_view row_key,
                                               IndexEvaluator* evaluator) {
  try {
    return make_index_entry(table, index, values, row_key, evaluator);
  } catch (const Error& error) {
    const SqlState state = error.get_state();
    const bool is_caused_by_values =
        state.starts_with(sql_state::kDataException.substr(0, 2)) ||
        (!index.is_valid &&
         (state == sql_state::kProgramLimitExceeded || state == sql_state::kFeatureNotSupported));
    if (!is_caused_by_values) {
      throw;
    }
    return std::nullopt;
  }
}

IndexEntry make_log_entry(const catalog::Index& index, const IndexEntry& entry) {
  return {make_storage_prefix(index.log_storage_id)
              .append(remove_storage_prefix(entry.key))
              .append(entry.value),
          entry.value};
}

IndexEntry decode_log_entry(const catalog::Index& index, std::string_view key,
                            std::string_view value) {
  key = remove_storage_prefix(key);
  return {make_storage_prefix(index.storage_id).append(key.substr(0, key.size() - value.size())),
          std::string(value)};
}

void check_key_size(std::string_view key, std::initializer_list<std::string_view> stored_keys) {
  const auto is_too_long = [](std::string_view bytes) { return bytes.size() > kMaxKeySize; };
  if (is_too_long(key) && std::ranges::none_of(stored_keys, is_too_long)) {
    throw Error(sql_state::kProgramLimitExceeded, "index row size {} exceeds maximum {}",
                key.size(), kMaxKeySize)
        .with_hint("Index a hash or a prefix of the value.");
  }
}

std::optional<std::string> make_unique_key(const catalog::Table& table, const catalog::Index& index,
                                           const RowValues& values, IndexEvaluator* evaluator) {
  IndexKey key = evaluate_index_key(table, index, values, evaluator);
  return key.is_unique ? std::optional(std::move(key.bytes)) : std::nullopt;
}

std::string get_indexed_row_key(const catalog::Table& table, const catalog::Index& index,
                                std::string_view entry_key, std::string_view entry_value) {
  std::string_view suffix = entry_value;
  if (suffix.empty()) {
    suffix = remove_storage_prefix(entry_key);
    const size_t value_count = index.is_inverted() ? 1 : index.columns.size();
    for (size_t i = 0; i < value_count; ++i) {
      suffix.remove_prefix(types::get_key_value_size(suffix, index.get_order(i)));
    }
  }
  return make_storage_prefix(table.storage_id).append(suffix);
}

void decode_key_columns(const catalog::Table& table, const catalog::Index& index,
                        std::string_view entry_key, std::string_view entry_value,
                        types::ColumnMask unused_columns, RowValues& values) {
  const auto is_unused = [&](size_t number) {
    return number == 0 ||
           (number <= types::kColumnMaskSize && (unused_columns >> (number - 1) & 1));
  };
  const auto decode_key = [&](const catalog::Index& owner, std::string_view key) {
    for (size_t position = 0; position < owner.columns.size(); ++position) {
      const types::KeyOrder order = owner.get_order(position);
      const size_t number = owner.columns[position];
      if (is_unused(number)) {
        key.remove_prefix(types::get_key_value_size(key, order));
      } else {
        values[number - 1] = types::decode_key_value(key, order);
      }
    }
    return key;
  };
  values.resize(table.columns.size());
  const std::string_view suffix = decode_key(index, remove_storage_prefix(entry_key));
  if (table.primary_key && !std::ranges::all_of(table.primary_key->columns, is_unused)) {
    decode_key(*table.primary_key, entry_value.empty() ? suffix : entry_value);
  }
}

storage::KeyRange make_key_range(const catalog::Table& table, const ScanRange& range) {
  if (range.keys) {
    return *range.keys;
  }
  if (range.index == nullptr && !table.primary_key) {
    return storage::make_prefix_range(make_storage_prefix(table.storage_id));
  }
  const catalog::Index& index = range.index != nullptr ? *range.index : *table.primary_key;
  const std::string prefix = make_index_prefix(table, index, range.equal_values);
  if (!range.lower_bound && !range.upper_bound && !range.excludes_nulls) {
    return storage::make_prefix_range(prefix);
  }
  const KeyColumn column = get_key_column(table, index, range.equal_values.size());
  const types::KeyOrder order = column.order;
  const auto make_bound = [&](const types::Value& value, bool is_after_value) {
    std::string key = prefix;
    types::append_key(key, value, column.type, order);
    return is_after_value ? storage::get_prefix_end(key) : key;
  };
  std::optional<ScanBound> first = order.is_descending ? range.upper_bound : range.lower_bound;
  std::optional<ScanBound> last = order.is_descending ? range.lower_bound : range.upper_bound;
  if (std::optional<ScanBound>& null_side = order.are_nulls_first ? first : last; !null_side) {
    null_side = ScanBound{types::Value(), false};
  }
  return {first ? make_bound(first->value, !first->is_inclusive) : prefix,
          last ? make_bound(last->value, last->is_inclusive) : storage::get_prefix_end(prefix)};
}

}  // namespace walshift::transaction
