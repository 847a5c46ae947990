#include "catalog/persistent_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace walshift::catalog {
namespace {

TEST(PersistentMapTest, EveryVersionMatchesItsModel) {
  constexpr int kKeyCount = 64;
  std::mt19937 generator(1);
  std::vector<std::pair<PersistentMap<int, int>, std::map<int, int>>> versions(1);
  for (int step = 0; step < 2000; ++step) {
    auto [map, model] = versions.back();
    const int key = static_cast<int>(generator() % kKeyCount);
    if (generator() % 3 == 0) {
      map.erase_key(key);
      model.erase(key);
    } else {
      map.set_value(key, step);
      model[key] = step;
    }
    versions.emplace_back(map, model);
  }
  for (const auto& [map, model] : versions) {
    const std::vector<std::pair<int, int>> expected(model.begin(), model.end());
    ASSERT_EQ(map.list_entries(), expected);
    for (int key = 0; key < kKeyCount; ++key) {
      ASSERT_EQ(map.find_value(key) != nullptr, model.contains(key));
    }
  }
}

}  // namespace
}  // namespace walshift::catalog
