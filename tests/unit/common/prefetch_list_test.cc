#include "common/prefetch_list.h"

#include <gtest/gtest.h>

namespace walshift {
namespace {

TEST(PrefetchList, IgnoresNullObjectsAndRangesBeyondItsCapacity) {
  const std::array<int, PrefetchList::kCapacity + 1> objects{};
  PrefetchList list;
  list.add_object(static_cast<const int*>(nullptr));
  for (const int& object : objects) {
    list.add_object(&object);
  }
  ASSERT_EQ(list.get_addresses().size(), PrefetchList::kCapacity);
  EXPECT_EQ(list.get_addresses().front(), objects.data());
  EXPECT_EQ(list.get_addresses().back(), &objects[PrefetchList::kCapacity - 1]);
  list.clear();
  EXPECT_TRUE(list.get_addresses().empty());
}

}  // namespace
}  // namespace walshift
