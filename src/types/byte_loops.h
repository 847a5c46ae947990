#pragma once

#include <string_view>

#include "runtime/task.h"

// Make loops over the bytes of a value check interrupts and yield.
namespace walshift::types {

inline constexpr size_t kBytesPerYield = size_t{64} << 10;

// Like runtime::yield_if_due, without a function call for each byte or character.
class YieldCounter {
 public:
  void count_iteration() {
    if (++iteration_count_ % kBytesPerYield == 0) [[unlikely]] {
      runtime::yield_after_long_step();
    }
  }

 private:
  size_t iteration_count_ = 0;
};

// Calls `visit` with consecutive parts of `bytes`.
void visit_blocks(std::string_view bytes, const auto& visit) {
  for (; bytes.size() > kBytesPerYield; bytes.remove_prefix(kBytesPerYield)) {
    visit(bytes.substr(0, kBytesPerYield));
    runtime::yield_after_long_step();
  }
  visit(bytes);
}

}  // namespace walshift::types
