#include "storage/entry_encoder.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/check.h"

namespace walshift::storage {
namespace {

// RocksDB's ValueType, which its table files store too.
constexpr uint8_t kDeleteType = 0;
constexpr uint8_t kPutType = 1;
constexpr uint8_t kMergeType = 2;

// Two lengths, the sequence number with the type, and an LSN.
constexpr size_t kMaxOverheadSize = 5 + 5 + 8 + 10;

constexpr size_t kMaxRetainedSize = size_t{1} << 20;

size_t get_varint_size(uint64_t number) { return (std::bit_width(number | 1) + 6) / 7; }

char* write_varint(char* output, uint64_t number) {
  for (; number >= 0x80; number >>= 7) {
    *output++ = static_cast<char>(number | 0x80);
  }
  *output = static_cast<char>(number);
  return output + 1;
}

}  // namespace

void EntryEncoder::begin_write(Sequence sequence) {
  sequence_ = sequence;
  size_ = 0;
  offsets_.clear();
  if (buffer_.size() > kMaxRetainedSize) {
    std::string().swap(buffer_);
    offsets_.shrink_to_fit();
  }
}

void EntryEncoder::add_put(std::string_view key, VersionedValue value) {
  add_entry(kPutType, key, &value);
}

void EntryEncoder::add_merge(std::string_view key, VersionedValue patch) {
  add_entry(kMergeType, key, &patch);
}

void EntryEncoder::add_delete(std::string_view key) { add_entry(kDeleteType, key, nullptr); }

void EntryEncoder::add_entry(uint8_t type, std::string_view key, const VersionedValue* value) {
  const size_t max_size = kMaxOverheadSize + key.size() + (value ? value->bytes.size() : 0);
  WALSHIFT_CHECK(max_size <= UINT32_MAX);
  if (size_ + max_size > buffer_.size()) {
    buffer_.resize(size_ + max_size + std::min(size_, kMaxRetainedSize / 16));
  }
  offsets_.push_back(size_);
  const uint64_t tag = sequence_ << 8 | type;
  char* output = write_varint(buffer_.data() + size_, key.size() + sizeof(tag));
  output = std::copy(key.begin(), key.end(), output);
  static_assert(std::endian::native == std::endian::little);
  std::memcpy(output, &tag, sizeof(tag));
  output += sizeof(tag);
  if (value != nullptr) {
    output = write_varint(output, get_varint_size(value->lsn) + value->bytes.size());
    output = std::copy(value->bytes.begin(), value->bytes.end(), write_varint(output, value->lsn));
  } else {
    output = write_varint(output, 0);
  }
  size_ = output - buffer_.data();
}

}  // namespace walshift::storage
