#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace walshift::storage {

// A distance between keys, which are read as big-endian fractions.
struct KeyDistance {
  // Returns `factor`, which is at most 128, times the distance from `first_key` up to `last_key`.
  static KeyDistance measure_keys(std::string_view first_key, std::string_view last_key,
                                  double factor);

  // Returns a key above `key`, or nullopt if the distance is zero or the sum overflows.
  std::optional<std::string> add_to_key(std::string key) const;

  uint64_t value = 0;
  size_t key_size = 0;  // The unit of `value` is the last byte of a key of this size.
};

}  // namespace walshift::storage
