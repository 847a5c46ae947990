#include "slot/shard.h"

#include <absl/strings/numbers.h>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/error.h"

namespace walshift::slot {

uint64_t hash_key(std::string_view encoded_key) { return compute_checksum(encoded_key); }

// The hash omits the storage id, which a rewrite changes and which differs between tables.
uint64_t hash_row_key(std::string_view row_key) {
  ByteReader reader(row_key);
  reader.read_varint();
  return hash_key(reader.get_remaining());
}

Shard parse_shard(std::string_view text) {
  Shard shard;
  const size_t slash_offset = text.find('/');
  if (!text.empty() &&
      (slash_offset == std::string_view::npos ||
       !absl::SimpleAtoi(std::string(text.substr(0, slash_offset)), &shard.index) ||
       !absl::SimpleAtoi(std::string(text.substr(slash_offset + 1)), &shard.count) ||
       shard.index >= shard.count || shard.count > kMaxShardCount)) {
    throw Error(sql_state::kInvalidParameterValue,
                R"(invalid value for parameter "logical_slot_shard": "{}")", text)
        .with_hint(fmt::format(
            "Use 'INDEX/COUNT', with an INDEX from 0 to COUNT - 1 and a COUNT of at most {}.",
            kMaxShardCount));
  }
  return shard;
}

std::string format_shard(const Shard& shard) {
  return shard.is_set() ? fmt::format("{}/{}", shard.index, shard.count) : "";
}

}  // namespace walshift::slot
