#include "types/value.h"

#include <algorithm>
#include <bit>

#include "common/error.h"

namespace walshift::types {
namespace {

std::atomic<size_t> large_value_memory = 0;

}  // namespace

size_t get_large_value_memory() { return large_value_memory; }

void check_value_size(size_t size) {
  if (size > kMaxValueSize) {
    throw Error(sql_state::kProgramLimitExceeded, "value size {} exceeds the maximum of {} bytes",
                size, kMaxValueSize);
  }
}

template <typename Contents>
struct Value::ObjectBlock : Block {
  Contents contents;
};

void Value::throw_wrong_kind(Tag tag, Tag expected_tag) {
  throw Error(sql_state::kInternalError, "value has kind {}, expected {}", tag & kKindMask,
              expected_tag & kKindMask);
}

void Value::set_shared_size(size_t size) {
  data_.tail |= size;
  if (size >= kLargeValueSize) {
    large_value_memory += size;
  }
}

void Value::release_block(Block* block, Tag tag, size_t size) noexcept {
  // The only owner needs no atomic decrement.
  if (block->reference_count.load(std::memory_order_acquire) != 1 &&
      block->reference_count.fetch_sub(1, std::memory_order_acq_rel) != 1) {
    return;
  }
  if (size >= kLargeValueSize) {
    large_value_memory -= size;
  }
  if (tag == kArrayTag) {
    delete static_cast<ObjectBlock<Array>*>(block);
  } else if (tag == kRecordTag) {
    delete static_cast<ObjectBlock<Record>*>(block);
  } else {
    operator delete(block);
  }
}

Value Value::from_bytes(std::string_view bytes) {
  if (bytes.size() < sizeof(Data)) {
    Value value(static_cast<Tag>(kInlineBytesTag | bytes.size() << kInlineSizeShift), uint64_t{0});
    bytes.copy(reinterpret_cast<char*>(&value.data_), bytes.size());
    return value;
  }
  check_value_size(bytes.size());
  Value value(kSharedBytesTag, new (operator new(sizeof(Block) + bytes.size())) Block);
  value.set_shared_size(bytes.size());
  bytes.copy(reinterpret_cast<char*>(value.get_block() + 1), bytes.size());
  return value;
}

const Array& Value::get_array() const {
  return static_cast<ObjectBlock<Array>*>(get_payload<Block*>(kArrayTag))->contents;
}

const Record& Value::get_record() const {
  return static_cast<ObjectBlock<Record>*>(get_payload<Block*>(kRecordTag))->contents;
}

Value Value::from_array(std::vector<Value> elements, int32_t lower_bound) {
  if (elements.empty()) {
    lower_bound = 1;
  } else if (lower_bound + std::ssize(elements) > INT32_MAX) {
    throw Error(sql_state::kProgramLimitExceeded, "array lower bound is too large: {}",
                lower_bound);
  }
  size_t size = elements.size() * sizeof(Value);
  for (const Value& element : elements) {
    size += element.get_shared_size() < kLargeValueSize ? element.get_shared_size() : 0;
  }
  Block* block = new ObjectBlock<Array>{{}, {std::move(elements), lower_bound}};
  Value value(kArrayTag, block);
  value.set_shared_size(std::min<size_t>(size, UINT32_MAX));
  return value;
}

Value Value::from_record(Record record) {
  Block* block = new ObjectBlock<Record>{{}, std::move(record)};
  return {kRecordTag, block};
}

bool Value::operator==(const Value& other) const {
  if (get_kind() != other.get_kind()) {
    return false;
  }
  switch (get_kind()) {
    case Kind::kInteger:
      return get_integer() == other.get_integer();
    case Kind::kFloat:
      return std::bit_cast<int64_t>(get_float()) == std::bit_cast<int64_t>(other.get_float());
    case Kind::kBytes:
      return get_bytes() == other.get_bytes();
    case Kind::kArray:
      return get_array() == other.get_array();
    case Kind::kRecord:
      return get_record() == other.get_record();
    case Kind::kNull:
      break;
  }
  return true;
}

}  // namespace walshift::types
