#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/codec_fields.h"

namespace walshift::slot {

inline constexpr uint32_t kMaxShardCount = 1024;

// The rows whose key has a hash that equals `index` modulo `count` (docs/shards.md).
struct Shard {
  uint32_t index = 0;
  uint32_t count = 0;  // Zero for a slot without a shard, which has all rows.

  bool is_set() const { return count != 0; }

  // `row_key` is a key of the store, with its storage id.
  bool contains_row(std::string_view row_key) const;

  // True if each row of `other` is in this shard.
  bool contains_shard(const Shard& other) const {
    return !is_set() ||
           (other.is_set() && other.count % count == 0 && other.index % count == index);
  }

  bool operator==(const Shard&) const = default;
  auto get_fields() { return std::tie(index, count); }
};

// `encoded_key` is a primary key or row id in the encoding of types/key_codec.h. Stored slots
// depend on this exact function.
uint32_t compute_shard_index(std::string_view encoded_key, uint32_t shard_count);

// Accepts "INDEX/COUNT", and an empty text for no shard. Throws 22023.
Shard parse_shard(std::string_view text);
std::string format_shard(const Shard& shard);

}  // namespace walshift::slot
