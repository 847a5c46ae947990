#pragma once

#include <cstdint>

#include "common/error.h"

namespace walshift::sql {

// Bounds recursion that the parser's nesting limit does not, such as a chain of WITH queries.
class StackGuard {
 public:
  // Throws 54001 if the stack has grown by more than `maximum_size` since construction.
  void check_depth(intptr_t maximum_size = kMaxStackSize) const {
    if (base_address_ - get_stack_address() > maximum_size) [[unlikely]] {
      throw Error(sql_state::kStatementTooComplex, "stack depth limit exceeded");
    }
  }

 private:
  // A quarter of a coroutine's stack, which leaves room for the deepest expression.
  static constexpr intptr_t kMaxStackSize = intptr_t{256} << 10;

  static intptr_t get_stack_address() {
    return reinterpret_cast<intptr_t>(__builtin_frame_address(0));
  }

  intptr_t base_address_ = get_stack_address();
};

}  // namespace walshift::sql
