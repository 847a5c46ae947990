#include "storage/key_distance.h"

#include <algorithm>

namespace walshift::storage {

KeyDistance KeyDistance::measure_keys(std::string_view first_key, std::string_view last_key,
                                      double factor) {
  constexpr size_t kSignificantByteCount = 7;
  const size_t prefix_size = std::ranges::mismatch(first_key, last_key).in1 - first_key.begin();
  const size_t key_size = prefix_size + kSignificantByteCount;
  const auto read_number = [&](std::string_view key) {
    uint64_t number = 0;
    for (size_t index = prefix_size; index < key_size; ++index) {
      number = number << 8 | (index < key.size() ? static_cast<uint8_t>(key[index]) : 0U);
    }
    return number;
  };
  const auto difference = static_cast<double>(read_number(last_key) - read_number(first_key));
  return {static_cast<uint64_t>(difference * factor), key_size};
}

std::optional<std::string> KeyDistance::add_to_key(std::string key) const {
  key.resize(key_size);
  uint64_t carry = value;
  for (auto byte = key.rbegin(); byte != key.rend(); ++byte, carry >>= 8) {
    carry += static_cast<uint8_t>(*byte);
    *byte = static_cast<char>(carry);
  }
  return value != 0 && carry == 0 ? std::optional(std::move(key)) : std::nullopt;
}

}  // namespace walshift::storage
