#include "sql/executor/deferred_values.h"

#include "common/bytes.h"

namespace walshift::sql {

// Returns the index of `source`, or nullopt if its value must be packed with its contents.
std::optional<size_t> DeferredValues::try_add_source(
    std::shared_ptr<const types::ValueSource> source) {
  // A scan has one source, and so has each lookup by key. This limits them to about 1 MB.
  constexpr size_t kMaxSourceCount = 8192;
  const LockGuard guard(mutex_);
  if (const auto entry = source_indexes_.find(source.get()); entry != source_indexes_.end()) {
    return entry->second;
  }
  if (source == nullptr || sources_.size() == kMaxSourceCount) {
    return std::nullopt;
  }
  source_indexes_[source.get()] = sources_.size();
  sources_.push_back(std::move(source));
  return sources_.size() - 1;
}

void DeferredValues::append_list(types::Row& row) {
  std::string list;
  ByteWriter writer(list);
  for (size_t index = 0; index < row.size(); ++index) {
    if (!row[index].is_external()) {
      continue;
    }
    const types::ExternalValue& external = row[index].get_external();
    if (const std::optional<size_t> source_index = try_add_source(external.get_source())) {
      std::string field;
      types::append_reference_field(field, 0, external.get_reference());
      writer.write_varint(index);
      writer.write_string(field);
      writer.write_varint(*source_index);
      row[index] = {};
    }
  }
  row.push_back(types::Value::from_bytes(list));
}

void DeferredValues::remove_list(types::Row& row) const {
  const types::Value list = std::move(row.back());
  row.pop_back();
  const LockGuard guard(mutex_);
  for (ByteReader reader(list.get_bytes()); !reader.is_at_end();) {
    types::Value& value = row[reader.read_varint()];
    value = types::decode_field(reader.read_string(), 0);
    value.get_external().set_source(sources_[reader.read_varint()]);
  }
}

}  // namespace walshift::sql
