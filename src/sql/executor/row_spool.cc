#include "sql/executor/row_spool.h"

#include <algorithm>

#include "sql/executor/spill_queue.h"
#include "transaction/spill_file.h"

namespace walshift::sql {

void RowSpool::add_row(std::span<const types::Value> row) {
  if (row_count_ == first_rows_.size() &&
      !exceeds_memory_share(first_rows_.get_memory_size(), execution_)) {
    first_rows_.add_row(row);
    last_block_.first_index = ++row_count_;
    return;
  }
  if (last_block_.bytes.size() >= SpillQueue::kBlockSize) {
    write_last_block();
  }
  last_block_.row_offsets.push_back(last_block_.bytes.size());
  ByteWriter(last_block_.bytes).write_string(PackedRow({}, row, buffer_).get_bytes());
  ++row_count_;
}

void RowSpool::write_last_block() {
  if (!file_) {
    file_ = execution_.share_spill_file();
  }
  locations_.push_back({last_block_.first_index, write_spill_block(*file_, last_block_.bytes)});
  last_block_ = {.first_index = row_count_};
}

const RowSpool::Block& RowSpool::load_block(size_t row_index) {
  constexpr size_t kCachedBlockCount = 8;
  auto block = std::ranges::find_if(
      cache_, [&](const Block& cached) { return cached.contains_row(row_index); });
  if (block == cache_.end()) {
    BlockLocation location =
        std::ranges::upper_bound(locations_, row_index, {}, &BlockLocation::first_index)[-1];
    Block loaded{location.first_index};
    loaded.bytes = transaction::SpillFile::Reader(*file_).read_record(location.file_offset);
    for (ByteReader reader(loaded.bytes); !reader.is_at_end(); reader.read_string()) {
      loaded.row_offsets.push_back(loaded.bytes.size() - reader.get_remaining().size());
    }
    if (cache_.size() < kCachedBlockCount) {
      cache_memory_.force_add_bytes(loaded.bytes.size() +
                                    loaded.row_offsets.capacity() * sizeof(size_t));
      cache_.emplace_back();
    }
    block = cache_.end() - 1;
    *block = std::move(loaded);
  }
  std::rotate(cache_.begin(), block, block + 1);
  return cache_.front();
}

std::span<const types::Value> RowSpool::read_spilled_row(size_t index) {
  const Block& block = last_block_.contains_row(index) ? last_block_ : load_block(index);
  const size_t offset = block.row_offsets[index - block.first_index];
  PackedRow(ByteReader(std::string_view(block.bytes).substr(offset)).read_string())
      .unpack_values(values_);
  return values_;
}

}  // namespace walshift::sql
