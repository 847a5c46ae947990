#include "decoding/change_values.h"

#include "runtime/memory_pool.h"
#include "runtime/task.h"
#include "transaction/value/value_source.h"
#include "wal/reader.h"

namespace walshift::decoding {

void ChangeValues::bind_values(const RowChange& change, catalog::StorageId storage_id) {
  storage_id_ = storage_id;
  change_size_ = 0;
  for (const types::Row* row : {change.old_row, change.new_row}) {
    for (const types::Value& value : row != nullptr ? *row : std::span<const types::Value>()) {
      // The two rows share an unchanged value.
      if (value.is_external() && value.get_external().get_source() == nullptr) {
        value.get_external().set_source(shared_from_this());
        change_size_ += value.get_shared_size();
      }
    }
  }
}

types::Value ChangeValues::read_value(const types::ValueReference& reference) const {
  if (wal::ReadLimiter* limiter = environment_.read_limiter;
      limiter != nullptr && change_size_ > limiter->get_batch_size()) {
    limiter->reserve_record(change_size_);
  }
  std::optional<types::Value> value;
  const auto find_value = [&] {
    value = transaction::find_stored_value(*environment_.store, nullptr, storage_id_, reference);
  };
  // The session's own task would reserve the memory of a row too, until the stream ends.
  if (reference.size >= runtime::MemoryPool::kMaxExemptSize / 2) {
    runtime::run_blocking(find_value);
  } else {
    find_value();
  }
  if (!value) {
    throw Error(sql_state::kUndefinedFile,
                "external value {} of term {} in storage {} has already been removed",
                reference.number, reference.term, storage_id_);
  }
  read_size_ += reference.size;
  return *std::move(value);
}

}  // namespace walshift::decoding
