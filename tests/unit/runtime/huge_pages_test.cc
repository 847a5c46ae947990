#include "runtime/huge_pages.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <span>
#include <vector>

namespace walshift::runtime {
namespace {

constexpr size_t kRangeSize = HugePageCollapser::kHugePageSize;

class HugePageCollapserTest : public testing::Test {
 protected:
  static constexpr size_t kMappingSize = 4 * kRangeSize;

  ~HugePageCollapserTest() override { munmap(mapping_, kMappingSize); }

  // `index` is at most 2.
  std::span<char> get_range(size_t index) const {
    const size_t offset = kRangeSize - reinterpret_cast<uintptr_t>(mapping_) % kRangeSize;
    return {mapping_ + offset + index * kRangeSize, kRangeSize};
  }

  // Leaves exactly the first `size` bytes of the range resident.
  void fill_range(size_t index, size_t size) const {
    std::ranges::fill(get_range(index), 'x');
    ASSERT_EQ(madvise(get_range(index).data() + size, kRangeSize - size, MADV_DONTNEED), 0);
  }

  size_t get_resident_size(size_t index) const {
    std::vector<unsigned char> flags(kRangeSize / getpagesize());
    EXPECT_EQ(mincore(get_range(index).data(), kRangeSize, flags.data()), 0);
    return getpagesize() * std::ranges::count_if(flags, [](auto flag) { return (flag & 1) != 0; });
  }

  size_t collapse_mapping(size_t max_missing_size) {
    const auto begin = reinterpret_cast<uintptr_t>(mapping_);
    return collapser_.collapse_mapping(begin, begin + kMappingSize, max_missing_size);
  }

 private:
  char* const mapping_ = static_cast<char*>(
      mmap(nullptr, kMappingSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  HugePageCollapser collapser_;
};

TEST_F(HugePageCollapserTest, SkipsRangesThatLackTooMuchAndKeepsContents) {
  fill_range(0, kRangeSize);
  fill_range(1, kRangeSize / 4 * 3);
  EXPECT_EQ(collapse_mapping(kRangeSize / 4), 2);
  EXPECT_EQ(std::ranges::count(get_range(0), 'x'), kRangeSize);
  EXPECT_EQ(std::ranges::count(get_range(1), 'x'), kRangeSize / 4 * 3);
  EXPECT_EQ(get_resident_size(2), 0);
}

TEST_F(HugePageCollapserTest, RepeatsARequestOnlyAfterAPurge) {
  fill_range(0, kRangeSize);
  EXPECT_EQ(collapse_mapping(0), 1);
  EXPECT_EQ(collapse_mapping(0), 0);
  fill_range(0, 0);
  EXPECT_EQ(collapse_mapping(0), 0);
  fill_range(0, kRangeSize);
  EXPECT_EQ(collapse_mapping(0), 1);
}

}  // namespace
}  // namespace walshift::runtime
