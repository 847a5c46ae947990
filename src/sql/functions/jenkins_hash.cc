#include "sql/functions/jenkins_hash.h"

#include <array>
#include <bit>

namespace walshift::sql {
namespace {

class TextHasher {
 public:
  uint64_t hash_text(std::string_view text, uint64_t seed) {
    state_.fill(0x9e3779b9 + static_cast<uint32_t>(text.size()) + 3923095);
    if (seed != 0) {
      add_block({static_cast<uint32_t>(seed >> 32), static_cast<uint32_t>(seed), 0});
      mix_state();
    }
    for (; text.size() >= sizeof(Block); text.remove_prefix(sizeof(Block))) {
      add_block(read_block(text));
      mix_state();
    }
    Block last_block = read_block(text);
    last_block[2] <<= 8;
    add_block(last_block);
    finalize_state();
    return uint64_t{state_[1]} << 32 | state_[2];
  }

 private:
  using Block = std::array<uint32_t, 3>;

  static Block read_block(std::string_view text) {
    Block block{};
    text.copy(reinterpret_cast<char*>(block.data()), sizeof(block));
    return block;
  }

  uint32_t& get_word(size_t index) { return state_[index % state_.size()]; }

  void add_block(const Block& block) {
    for (size_t i = 0; i < block.size(); ++i) {
      state_[i] += block[i];
    }
  }

  void mix_state() {
    for (size_t i = 0; const int rotation : {4, 6, 8, 16, 19, 4}) {
      get_word(i) = (get_word(i) - get_word(i + 2)) ^ std::rotl(get_word(i + 2), rotation);
      get_word(i + 2) += get_word(i + 1);
      ++i;
    }
  }

  void finalize_state() {
    for (size_t i = 2; const int rotation : {14, 11, 25, 16, 4, 14, 24}) {
      get_word(i) = (get_word(i) ^ get_word(i + 2)) - std::rotl(get_word(i + 2), rotation);
      ++i;
    }
  }

  Block state_{};
};

}  // namespace

uint64_t compute_jenkins_hash(std::string_view bytes, uint64_t seed) {
  return TextHasher().hash_text(bytes, seed);
}

}  // namespace walshift::sql
