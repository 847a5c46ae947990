#include "runtime/stack_allocator.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <vector>

#include "runtime/task.h"

namespace walshift::runtime {
namespace {

bool is_mapped(const boost::context::stack_context& stack) {
  return ::msync(static_cast<char*>(stack.sp) - stack.size, stack.size, MS_ASYNC) == 0;
}

TEST(StackAllocatorTest, UnmapsReleasedStacks) {
  std::vector<boost::context::stack_context> stacks(100);
  std::ranges::generate(stacks, StackAllocator::allocate);
  ASSERT_TRUE(std::ranges::all_of(stacks, is_mapped));

  std::ranges::for_each(stacks, StackAllocator::deallocate);
  // Other mappings can take some of the addresses.
  const auto are_most_unmapped = [&] { return std::ranges::count_if(stacks, is_mapped) < 20; };
  const TimePoint deadline = make_deadline(60s);
  while (!are_most_unmapped() && get_monotonic_time() < deadline) {
    sleep_for(10ms);
  }
  EXPECT_TRUE(are_most_unmapped());
}

}  // namespace
}  // namespace walshift::runtime
