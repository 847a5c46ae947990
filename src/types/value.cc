#include "types/value.h"

#include <bit>

#include "common/error.h"

namespace walshift::types {

void check_value_size(size_t size) {
  if (size > kMaxValueSize) {
    throw Error(sql_state::kProgramLimitExceeded, "value size {} exceeds the maximum of {} bytes",
                size, kMaxValueSize);
  }
}

Value Value::from_bytes(std::string_view bytes) {
  if (bytes.size() <= sizeof(InlineBytes::data)) {
    InlineBytes inline_bytes{{}, static_cast<uint8_t>(bytes.size())};
    bytes.copy(inline_bytes.data.data(), bytes.size());
    return {std::in_place, inline_bytes};
  }
  check_value_size(bytes.size());
  const auto size = static_cast<uint32_t>(bytes.size());
  auto block = std::make_shared_for_overwrite<char[]>(sizeof(size) + size);
  std::memcpy(block.get(), &size, sizeof(size));
  bytes.copy(block.get() + sizeof(size), size);
  return {std::in_place, SharedBytes(std::move(block))};
}

Value Value::from_array(std::vector<Value> elements, int32_t lower_bound) {
  if (elements.empty()) {
    lower_bound = 1;
  } else if (lower_bound + std::ssize(elements) > INT32_MAX) {
    throw Error(sql_state::kProgramLimitExceeded, "array lower bound is too large: {}",
                lower_bound);
  }
  return {std::in_place, std::make_shared<const Array>(Array{std::move(elements), lower_bound})};
}

Value Value::from_record(Record record) {
  return {std::in_place, std::make_shared<const Record>(std::move(record))};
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
