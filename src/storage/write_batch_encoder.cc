#include "storage/write_batch_encoder.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/check.h"

namespace walshift::storage {
namespace {

// The header is a sequence number, which RocksDB sets, and a little-endian count.
constexpr size_t kCountOffset = 8;
constexpr size_t kHeaderSize = 12;

constexpr char kDeleteTag = 0;
constexpr char kPutTag = 1;
constexpr char kMergeTag = 2;

// A tag, two lengths and an LSN.
constexpr size_t kMaxOverheadSize = 1 + 5 + 5 + 10;

size_t get_varint_size(uint64_t number) { return (std::bit_width(number | 1) + 6) / 7; }

char* write_varint(char* output, uint64_t number) {
  for (; number >= 0x80; number >>= 7) {
    *output++ = static_cast<char>(number | 0x80);
  }
  *output = static_cast<char>(number);
  return output + 1;
}

}  // namespace

WriteBatchEncoder::WriteBatchEncoder(size_t data_size, size_t operation_count)
    : buffer_(kHeaderSize + data_size + kMaxOverheadSize * operation_count, '\0'),
      size_(kHeaderSize) {}

void WriteBatchEncoder::add_put(std::string_view key, VersionedValue value) {
  add_operation(kPutTag, key, &value);
}

void WriteBatchEncoder::add_merge(std::string_view key, VersionedValue patch) {
  add_operation(kMergeTag, key, &patch);
}

void WriteBatchEncoder::add_delete(std::string_view key) {
  add_operation(kDeleteTag, key, nullptr);
}

void WriteBatchEncoder::add_operation(char tag, std::string_view key, const VersionedValue* value) {
  const size_t max_size = kMaxOverheadSize + key.size() + (value ? value->bytes.size() : 0);
  WALSHIFT_CHECK(max_size <= UINT32_MAX);
  if (size_ + max_size > buffer_.size()) {
    buffer_.resize(size_ + max_size);
  }
  char* output = buffer_.data() + size_;
  *output++ = tag;
  output = std::copy(key.begin(), key.end(), write_varint(output, key.size()));
  if (value != nullptr) {
    output = write_varint(output, get_varint_size(value->lsn) + value->bytes.size());
    output = std::copy(value->bytes.begin(), value->bytes.end(), write_varint(output, value->lsn));
  }
  size_ = output - buffer_.data();
  ++count_;
}

rocksdb::WriteBatch WriteBatchEncoder::finish_batch() {
  static_assert(std::endian::native == std::endian::little);
  std::memcpy(buffer_.data() + kCountOffset, &count_, sizeof(count_));
  buffer_.resize(size_);
  return rocksdb::WriteBatch(std::move(buffer_));
}

}  // namespace walshift::storage
