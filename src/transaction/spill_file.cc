#include "transaction/spill_file.h"

#include "common/activity_counters.h"
#include "common/bytes.h"
#include "common/checksum.h"

namespace walshift::transaction {
namespace {

// The record's size, the complement of that, and the record's checksum.
constexpr size_t kHeaderSize = 3 * sizeof(uint32_t);
constexpr size_t kSequentialReadSize = size_t{256} << 10;

uint32_t compute_record_checksum(std::string_view record, uint64_t offset) {
  return static_cast<uint32_t>(compute_checksum(record, offset));
}

}  // namespace

SpillFile::~SpillFile() {
  if (file_) {
    directory_.discard_file(*std::move(file_));
  }
}

void SpillFile::append_record(std::string_view record) {
  const uint32_t checksum = compute_record_checksum(record, get_size());
  const auto size = static_cast<uint32_t>(record.size());
  ByteWriter writer(buffer_);
  writer.write_fixed(size);
  writer.write_fixed(~size);
  writer.write_fixed(checksum);
  writer.write_bytes(record);
}

void SpillFile::flush() {
  directory_.check_disk_space(buffer_.size());
  if (!file_) {
    file_ = directory_.create_file();
    count_activity(Activity::kTemporaryFiles);
  }
  file_->write_at(flushed_size_, buffer_);
  flushed_size_ += buffer_.size();
  count_activity(Activity::kTemporaryBytes, buffer_.size());
  std::string().swap(buffer_);
  // Otherwise the kernel writes back gigabytes at once, ahead of the WAL's syncs.
  constexpr uint64_t kMaxUnsyncedSize = uint64_t{4} << 20;
  if (flushed_size_ - synced_size_ >= kMaxUnsyncedSize) {
    file_->start_writeback(synced_size_, flushed_size_ - synced_size_);
    synced_size_ = flushed_size_;
  }
}

void SpillFile::truncate(uint64_t offset) {
  flushed_size_ = std::min(flushed_size_.load(), offset);
  synced_size_ = std::min(synced_size_, offset);
  buffer_.resize(offset - flushed_size_);
}

std::string_view SpillFile::Reader::read_record(uint64_t& offset) {
  const bool is_sequential =
      offset >= buffer_offset_ && offset <= buffer_offset_ + buffer_.size() + random_read_size_;
  const size_t read_size = is_sequential ? kSequentialReadSize : random_read_size_;
  ByteReader header(read_bytes(offset, kHeaderSize, read_size));
  // The size is verified first, because it determines an allocation.
  if (const auto size = header.read_fixed<uint32_t>(); header.read_fixed<uint32_t>() == ~size) {
    const auto checksum = header.read_fixed<uint32_t>();
    const std::string_view record = read_bytes(offset + kHeaderSize, size, read_size);
    if (compute_record_checksum(record, offset) == checksum) {
      offset += kHeaderSize + size;
      return record;
    }
  }
  throw Error(sql_state::kDataCorrupted, "a temporary file has a corrupt record at offset {}",
              offset);
}

std::string_view SpillFile::Reader::read_bytes(uint64_t offset, size_t size, size_t read_size) {
  if (offset < buffer_offset_ || offset + size > buffer_offset_ + buffer_.size()) {
    buffer_.resize(std::min(std::max(size, read_size), file_.flushed_size_ - offset));
    buffer_offset_ = UINT64_MAX;  // Until the read has succeeded.
    runtime::run_blocking(
        [&] { buffer_.resize(file_.file_->read_at(offset, buffer_.data(), buffer_.size())); });
    buffer_offset_ = offset;
  }
  return ByteReader(std::string_view(buffer_).substr(offset - buffer_offset_)).read_bytes(size);
}

}  // namespace walshift::transaction
