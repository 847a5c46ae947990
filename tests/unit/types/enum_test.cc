#include "types/enum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace walshift::types {
namespace {

TEST(EnumTest, ValuesSortInLabelOrderAfterAnyInsertions) {
  std::mt19937 generator(1);
  std::vector<std::string> keys;
  for (size_t size = 0; size < 3000; ++size) {
    const size_t indexes[] = {0, size, size / 2, generator() % (size + 1)};
    const size_t index = indexes[generator() % std::size(indexes)];
    keys.insert(
        keys.begin() + static_cast<ptrdiff_t>(index),
        make_enum_sort_key(index > 0 ? keys[index - 1] : "", index < size ? keys[index] : ""));
  }
  for (size_t i = 1; i < keys.size(); ++i) {
    const Value lower = make_enum_value(keys[i - 1], "z");
    const Value upper = make_enum_value(keys[i], "");
    ASSERT_LT(lower.get_bytes(), upper.get_bytes());
    ASSERT_EQ(get_enum_label(lower), "z");
  }
}

}  // namespace
}  // namespace walshift::types
