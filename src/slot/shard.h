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

  bool contains_hash(uint64_t key_hash) const { return !is_set() || key_hash % count == index; }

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
uint64_t hash_key(std::string_view encoded_key);

// The same for a key of the store, which starts with a storage id.
uint64_t hash_row_key(std::string_view row_key);

// Accepts "INDEX/COUNT", and an empty text for no shard. Throws 22023.
Shard parse_shard(std::string_view text);
std::string format_shard(const Shard& shard);

}  // namespace walshift::slot
