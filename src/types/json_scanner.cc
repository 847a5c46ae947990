#include "types/json_scanner.h"

#include <bit>
#include <cstdint>
#include <cstring>

#include "types/byte_loops.h"

namespace walshift::types {
namespace {

// A mask has one bit for each byte of a block.
using Mask = uint64_t;
constexpr size_t kBlockSize = 64;

struct BlockMasks {
  Mask quotes = 0;
  Mask backslashes = 0;
  Mask commas = 0;
  Mask opening_brackets = 0;
  Mask closing_brackets = 0;
};

BlockMasks classify_block(const char* block) {
  using Bytes = char __attribute__((ext_vector_type(16)));
  using Bits = bool __attribute__((ext_vector_type(16)));
  BlockMasks masks;
#pragma unroll
  for (size_t offset = 0; offset < kBlockSize; offset += sizeof(Bytes)) {
    Bytes bytes;
    std::memcpy(&bytes, block + offset, sizeof(bytes));
    const auto find_bytes = [&](Bytes input, char byte) {
      return Mask{__builtin_bit_cast(uint16_t, __builtin_convertvector(input == byte, Bits))}
             << offset;
    };
    constexpr char kBraceBit = '[' ^ '{';
    masks.quotes |= find_bytes(bytes, '"');
    masks.backslashes |= find_bytes(bytes, '\\');
    masks.commas |= find_bytes(bytes, ',');
    masks.opening_brackets |= find_bytes(bytes | kBraceBit, '{');
    masks.closing_brackets |= find_bytes(bytes | kBraceBit, '}');
  }
  return masks;
}

// Finds the bytes of consecutive blocks that lie in strings.
class StringTracker {
 public:
  Mask find_string_bytes(const BlockMasks& masks) {
    Mask escaped = std::exchange(is_next_escaped_, false) ? 1 : 0;
    for (Mask remaining = masks.backslashes & ~escaped; remaining != 0;) {
      const Mask backslash = remaining & -remaining;
      escaped |= backslash << 1;
      remaining &= ~(backslash | escaped);
      is_next_escaped_ = backslash << 1 == 0;
    }
    // Each bit becomes the parity of the quotes up to it.
    Mask inside = (masks.quotes & ~escaped) ^ last_bit_;
#pragma unroll
    for (size_t shift = 1; shift < kBlockSize; shift *= 2) {
      inside ^= inside << shift;
    }
    last_bit_ = inside >> (kBlockSize - 1);
    return inside;
  }

 private:
  bool is_next_escaped_ = false;
  Mask last_bit_ = 0;
};

}  // namespace

SkippedMembers skip_json_members(std::string_view members, size_t max_count) {
  StringTracker strings;
  size_t count = 0;
  int depth = 0;
  for (size_t offset = 0; offset < members.size(); offset += kBlockSize) {
    const char* block = members.data() + offset;
    char padded_block[kBlockSize];
    if (members.size() - offset < kBlockSize) {
      std::memset(padded_block, ' ', kBlockSize);
      members.copy(padded_block, kBlockSize, offset);
      block = padded_block;
    }
    const BlockMasks masks = classify_block(block);
    const Mask outside = ~strings.find_string_bytes(masks);
    // Each change between depth 0 and 1 flips the bits from its position on.
    Mask top_level = depth == 0 ? ~Mask{0} : 0;
    for (Mask brackets = (masks.opening_brackets | masks.closing_brackets) & outside; brackets != 0;
         brackets &= brackets - 1) {
      const Mask bracket = brackets & -brackets;
      const int new_depth = depth + ((masks.opening_brackets & bracket) != 0 ? 1 : -1);
      top_level ^= std::exchange(depth, new_depth) + new_depth == 1 ? -bracket : 0;
    }
    for (Mask commas = masks.commas & outside & top_level; commas != 0; commas &= commas - 1) {
      if (++count == max_count) {
        return {count, offset + std::countr_zero(commas)};
      }
    }
    if ((offset + kBlockSize) % kBytesPerYield == 0) {
      runtime::yield_after_long_step();
    }
  }
  return {count + 1, members.size()};
}

}  // namespace walshift::types
