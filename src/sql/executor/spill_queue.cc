#include "sql/executor/spill_queue.h"

#include "runtime/task.h"
#include "sql/executor/execution.h"
#include "transaction/spill_file.h"
#include "types/row_codec.h"

namespace walshift::sql {

PackedRow::PackedRow(std::string_view key, std::span<const types::Value> values,
                     std::string& buffer) {
  buffer.clear();
  ByteWriter writer(buffer);
  writer.write_string(key);
  writer.write_varint(values.size());
  types::append_row(buffer, values);
  bytes_ = buffer;
}

void PackedRow::unpack_values(types::Row& values) const {
  ByteReader reader(bytes_);
  reader.read_string();
  values.resize(reader.read_varint());
  types::decode_row(reader.get_remaining(), values);
}

uint64_t write_spill_block(transaction::SpillFile& file, std::string_view block) {
  const uint64_t offset = file.get_size();
  file.append_record(block);
  runtime::run_blocking([&] { file.flush(); });
  return offset;
}

void SpillQueue::add_row(PackedRow row, Execution& execution) {
  if (!last_block_.empty() && last_block_.size() + row.get_bytes().size() > kBlockSize) {
    write_last_block(execution);
  }
  ByteWriter(last_block_).write_string(row.get_bytes());
}

void SpillQueue::add_values(std::span<const types::Value> values, Execution& execution) {
  std::string buffer;
  add_row(PackedRow({}, values, buffer), execution);
}

void SpillQueue::write_last_block(Execution& execution) {
  if (!file_) {
    file_ = execution.share_spill_file();
  }
  block_offsets_.push_back(write_spill_block(*file_, last_block_));
  max_block_size_ = std::max(max_block_size_, last_block_.size());
  last_block_.clear();
}

void SpillQueue::release_memory(Execution& execution) {
  if (!last_block_.empty()) {
    write_last_block(execution);
  }
  last_block_.shrink_to_fit();
}

PackedRow SpillQueue::read_row() {
  if (read_offset_ == read_block_.size()) {
    if (read_block_count_ < block_offsets_.size()) {
      uint64_t offset = block_offsets_[read_block_count_++];
      read_block_ = transaction::SpillFile::Reader(*file_).read_record(offset);
    } else {
      read_block_ = std::exchange(last_block_, {});
    }
    read_offset_ = 0;
  }
  ByteReader reader(std::string_view(read_block_).substr(read_offset_));
  const PackedRow row(reader.read_string());
  read_offset_ = read_block_.size() - reader.get_remaining().size();
  return row;
}

}  // namespace walshift::sql
