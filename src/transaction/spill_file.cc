#include "transaction/spill_file.h"

#include "common/bytes.h"

namespace walshift::transaction {

SpillFile::~SpillFile() {
  if (file_) {
    directory_.discard_file(*std::move(file_));
  }
}

void SpillFile::append_record(std::string_view record) {
  ByteWriter writer(buffer_);
  writer.write_fixed(static_cast<uint32_t>(record.size()));
  writer.write_bytes(record);
}

void SpillFile::flush() {
  directory_.check_disk_space(buffer_.size());
  if (!file_) {
    file_ = directory_.create_file();
  }
  file_->write_at(flushed_size_, buffer_);
  flushed_size_ += buffer_.size();
  std::string().swap(buffer_);
  // Otherwise the kernel writes back gigabytes at once, ahead of the WAL's syncs.
  constexpr uint64_t kMaxUnsyncedSize = uint64_t{4} << 20;
  if (flushed_size_ - synced_size_ >= kMaxUnsyncedSize) {
    file_->start_writeback(synced_size_, flushed_size_ - synced_size_);
    synced_size_ = flushed_size_;
  }
}

void SpillFile::truncate(uint64_t offset) {
  flushed_size_ = std::min(flushed_size_, offset);
  synced_size_ = std::min(synced_size_, offset);
  buffer_.resize(offset - flushed_size_);
}

std::string_view SpillFile::Reader::read_record(uint64_t& offset) {
  const auto size = ByteReader(read_bytes(offset, sizeof(uint32_t))).read_fixed<uint32_t>();
  offset += sizeof(uint32_t) + size;
  return read_bytes(offset - size, size);
}

std::string_view SpillFile::Reader::read_bytes(uint64_t offset, size_t size) {
  const uint64_t buffer_end = buffer_offset_ + buffer_.size();
  if (offset < buffer_offset_ || offset + size > buffer_end) {
    const bool is_sequential = offset >= buffer_offset_ && offset <= buffer_end + 4096;
    buffer_.resize(std::min(std::max(size, size_t{is_sequential ? 256U : 4U} << 10),
                            file_.flushed_size_ - offset));
    buffer_offset_ = UINT64_MAX;  // Until the read has succeeded.
    runtime::run_blocking(
        [&] { buffer_.resize(file_.file_->read_at(offset, buffer_.data(), buffer_.size())); });
    buffer_offset_ = offset;
  }
  return ByteReader(std::string_view(buffer_).substr(offset - buffer_offset_)).read_bytes(size);
}

}  // namespace walshift::transaction
