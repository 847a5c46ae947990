#include "runtime/stack_allocator.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "runtime/task.h"

namespace walshift::runtime {
namespace {

bool is_mapped(const boost::context::stack_context& stack) {
  return ::msync(static_cast<char*>(stack.sp) - stack.size, stack.size, MS_ASYNC) == 0;
}

// Uses up the process's mappings, and exits with 0 if every stack then has its guard page.
[[noreturn]] void allocate_stacks_at_mapping_limit(size_t max_map_count) {
  const auto page_size = static_cast<size_t>(::sysconf(_SC_PAGESIZE));
  const size_t size = 2 * max_map_count * page_size;
  char* const pages = static_cast<char*>(
      ::mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  for (int index = 0; index < 200; ++index) {  // Takes the pool's free stacks.
    StackAllocator::allocate();
  }
  char* page = pages + page_size;
  while (::mprotect(page, page_size, PROT_READ) == 0) {
    page += 2 * page_size;
  }
  try {
    for (int index = 0; index < 10; ++index) {
      const boost::context::stack_context stack = StackAllocator::allocate();
      // The kernel reports an unreadable path without a signal.
      if (::chdir(static_cast<char*>(stack.sp) - stack.size) == 0 || errno != EFAULT) {
        ::_exit(1);
      }
    }
  } catch (const std::bad_alloc&) {
    ::_exit(0);
  }
  ::_exit(2);
}

TEST(StackAllocatorDeathTest, StackAtTheMappingLimitHasAGuardPage) {
  size_t max_map_count = 0;
  std::ifstream("/proc/sys/vm/max_map_count") >> max_map_count;
  if (__has_feature(address_sanitizer) || __has_feature(thread_sanitizer) ||  // NOLINT
      max_map_count > size_t{1} << 20) {
    GTEST_SKIP() << "vm.max_map_count is too high, or a sanitizer needs mappings";
  }
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(allocate_stacks_at_mapping_limit(max_map_count), testing::ExitedWithCode(0), "");
}

TEST(StackAllocatorTest, ReservedStacksAreResident) {
  const auto page_size = static_cast<size_t>(::sysconf(_SC_PAGESIZE));
  // These include the free stacks of earlier tests.
  std::vector<boost::context::stack_context> earlier_stacks(200);
  std::ranges::generate(earlier_stacks, StackAllocator::allocate);
  std::vector<boost::context::stack_context> stacks(20);
  reserve_stacks(stacks.size());
  std::ranges::generate(stacks, StackAllocator::allocate);
  reserve_stacks(0);

  for (const boost::context::stack_context& stack : stacks) {
    unsigned char residency = 0;
    ASSERT_EQ(::mincore(static_cast<char*>(stack.sp) - page_size, page_size, &residency), 0);
    EXPECT_EQ(residency & 1, 1);
  }
  std::ranges::for_each(stacks, StackAllocator::deallocate);
  std::ranges::for_each(earlier_stacks, StackAllocator::deallocate);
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
