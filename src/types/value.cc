#include "types/value.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/error.h"
#include "types/external_value.h"
#include "types/input_memory.h"

namespace walshift::types {
namespace {

std::atomic<size_t> large_value_memory = 0;

// Comparison, encoding, output and destruction recurse over arrays and records without a stack
// check, and a recursive query can nest them at run time.
constexpr size_t kMaxNestingDepth = 200;

// What a traversal of a value visits. A shared member counts once per reference.
struct Extent {
  size_t depth = 0;
  size_t size = 0;
};

template <typename Contents>
struct Measured : Contents {
  Extent extent;
};

Extent get_extent(const Value& value) {
  if (value.is_external()) {
    return {.size = value.get_shared_size()};
  }
  switch (value.get_kind()) {
    case Value::Kind::kArray:
      return static_cast<const Measured<Array>&>(value.get_array()).extent;
    case Value::Kind::kRecord:
      return static_cast<const Measured<Record>&>(value.get_record()).extent;
    default:
      return {.size = value.get_shared_size()};
  }
}

// Returns the extent of an array or record with `members`. Throws 54001 or 54000 past a limit.
Extent measure_members(const Row& members) {
  Extent total;
  for (const Value& member : members) {
    const Extent extent = get_extent(member);
    total = {std::max(total.depth, extent.depth), total.size + extent.size};
  }
  if (total.depth == kMaxNestingDepth) {
    throw Error(sql_state::kStatementTooComplex,
                "record or array value is nested more than {} levels deep", kMaxNestingDepth);
  }
  check_value_size(total.size);
  return {total.depth + 1, total.size + members.size() * sizeof(Value)};
}

}  // namespace

size_t get_large_value_memory() { return large_value_memory; }

size_t get_expanded_size(const Value& value) { return get_extent(value).size; }

void check_value_size(size_t size) {
  if (size > kMaxValueSize) {
    throw Error(sql_state::kProgramLimitExceeded, "value size {} exceeds the maximum of {} bytes",
                size, kMaxValueSize);
  }
}

template <typename Contents>
struct Value::ObjectBlock : Block {
  Measured<Contents> contents;
};

struct Value::ExternalBlock : Block {
  ExternalValue value;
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
  if ((tag & kExternalFlag) != 0) {
    delete static_cast<ExternalBlock*>(block);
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

// Two overlapping loads replace memcpy, whose narrow stores would stall the load of the result.
Value Value::from_bytes(std::string_view bytes) {
  const size_t size = bytes.size();
  if (size >= sizeof(Data)) {
    return share_bytes(bytes);
  }
  const auto load_integer = [&](size_t offset, auto integer) -> uint64_t {
    std::memcpy(&integer, bytes.data() + offset, sizeof(integer));
    return integer;
  };
  const auto load_both_ends = [&](auto integer) {
    const size_t offset = size - sizeof(integer);
    return load_integer(0, integer) | load_integer(offset, integer) << (8 * offset);
  };
  Value value(static_cast<Tag>(kInlineBytesTag | size << kInlineSizeShift), uint64_t{0});
  if (size > sizeof(uint64_t)) {
    value.data_.payload = load_integer(0, uint64_t{});
    value.data_.tail |=
        load_integer(size - sizeof(uint64_t), uint64_t{}) >> (8 * (sizeof(Data) - size));
  } else if (size >= sizeof(uint32_t)) {
    value.data_.payload = load_both_ends(uint32_t{});
  } else if (size >= sizeof(uint16_t)) {
    value.data_.payload = load_both_ends(uint16_t{});
  } else if (size != 0) {
    value.data_.payload = load_integer(0, uint8_t{});
  }
  return value;
}

[[gnu::noinline]] Value Value::share_bytes(std::string_view bytes) {
  check_value_size(bytes.size());
  Value value(kSharedBytesTag, new (operator new(sizeof(Block) + bytes.size())) Block);
  value.set_shared_size(bytes.size());
  bytes.copy(reinterpret_cast<char*>(value.get_block() + 1), bytes.size());
  return value;
}

Value Value::from_reference(const ValueReference& reference) {
  Block* block = new ExternalBlock{{}, ExternalValue(reference)};
  Value value(reference.is_array ? kExternalArrayTag : kExternalBytesTag, block);
  value.data_.tail |= reference.size;  // Only the loaded contents count as large_value_memory.
  return value;
}

ExternalValue& Value::get_external() const {
  return static_cast<ExternalBlock*>(get_block())->value;
}

std::string_view Value::load_external_bytes() const {
  if (get_tag() != kExternalBytesTag) {
    throw_wrong_kind(get_tag(), kExternalBytesTag);
  }
  return get_external().load_contents().get_bytes();
}

const Array& Value::get_array() const {
  if (get_tag() == kExternalArrayTag) [[unlikely]] {
    return get_external().load_contents().get_array();
  }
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
  const Extent extent = measure_members(elements);
  Block* block = new ObjectBlock<Array>{{}, {{std::move(elements), lower_bound}, extent}};
  Value value(kArrayTag, block);
  value.set_shared_size(std::min<size_t>(size, UINT32_MAX));
  return value;
}

Value Value::from_record(Record record) {
  const Extent extent = measure_members(record.fields);
  Block* block = new ObjectBlock<Record>{{}, {std::move(record), extent}};
  return {kRecordTag, block};
}

bool Value::operator==(const Value& other) const {
  if (get_kind() != other.get_kind()) {
    return false;
  }
  if (is_external() && other.is_external() && get_block() == other.get_block()) {
    return true;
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
