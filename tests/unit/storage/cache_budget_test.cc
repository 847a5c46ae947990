#include "storage/cache_budget.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "storage/range_cache.h"
#include "storage/value_cache.h"

namespace walshift::storage {
namespace {

constexpr size_t kCapacity = size_t{16} << 20;
constexpr size_t kValueSize = 500;

class CacheBudgetTest : public testing::Test {
 protected:
  // Both read entries that fill about `share` of the budget, and return the share of misses.
  double read_values(double share, std::string_view prefix = "v") {
    return read_entries(share * kCapacity / kValueSize, prefix, [&](const std::string& key) {
      std::string value;
      if (values.find_value(key, kNewestState, value)) {
        EXPECT_TRUE(value.starts_with(key));
        return true;
      }
      values.insert_value(key, 0, fmt::format("{:{}}", key, kValueSize), 0);
      return false;
    });
  }

  double read_pages(double share) {
    return read_entries(
        share * kCapacity / RangeCache::kPageSize, "p", [&](const std::string& key) {
          const KeyRange range = make_prefix_range(key);
          if (!pages.find_pages(range.begin, range.end, 0, 1).pages.empty()) {
            return true;
          }
          pages.insert_page(
              std::make_shared<Page>(range, 0, std::string(RangeCache::kPageSize, '\0')),
              /*may_evict=*/true);
          return false;
        });
  }

  double read_entries(size_t count, std::string_view prefix,
                      const std::function<bool(const std::string&)>& read_entry) {
    double miss_count = 0;
    for (size_t index = 0; index < count; ++index) {
      miss_count += read_entry(fmt::format("{}{:06}", prefix, index)) ? 0 : 1;
    }
    EXPECT_LE(values.get_memory_size() + pages.get_memory_size(), kCapacity);
    return miss_count / count;
  }

  const std::shared_ptr<CacheBudget> budget = std::make_shared<CacheBudget>(kCapacity);
  RangeCache pages{budget, 0};
  ValueCache values{budget};
};

TEST_F(CacheBudgetTest, MemoryMovesToTheCacheThatIsRead) {
  constexpr int kPassCount = 30;
  for (int round = 0; round < 2; ++round) {
    for (int pass = 0; pass < kPassCount; ++pass) {
      read_pages(0.7);
    }
    EXPECT_LT(read_pages(0.7), 0.05);
    for (int pass = 0; pass < kPassCount; ++pass) {
      read_values(0.6);
    }
    EXPECT_LT(read_values(0.6), 0.05);
  }
}

TEST_F(CacheBudgetTest, FrequentlyReadEntriesSurviveOthersThatAreReadOnce) {
  read_pages(0.02);
  read_values(0.1);
  for (int pass = 0; pass < 60; ++pass) {
    read_values(0.05, fmt::format("once{:02}", pass));
    EXPECT_LT(read_pages(0.02), 0.05);
    EXPECT_LT(read_values(0.1), 0.01);
  }
}

TEST_F(CacheBudgetTest, ReservationShrinksTheCaches) {
  read_values(1);
  budget->set_reserved_size(kCapacity / 4 * 3);
  budget->enforce_capacity();
  EXPECT_LE(values.get_memory_size(), kCapacity / 4);
  budget->set_reserved_size(2 * kCapacity);
  budget->enforce_capacity();
  EXPECT_EQ(read_values(0.01), 1);
}

}  // namespace
}  // namespace walshift::storage
