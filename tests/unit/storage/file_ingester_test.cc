#include "storage/file_ingester.h"

#include <gtest/gtest.h>

#include <future>

#include "common/core_count.h"
#include "common/injection.h"
#include "storage/sorted_block.h"
#include "tests/unit/common/test_support.h"

namespace walshift::storage {
namespace {

TEST(FileIngesterTest, SmallFilesOfConcurrentLoadsDoNotBlockTheWriter) {
  if (!injection::kEnabled) {
    GTEST_SKIP() << "needs injection points";
  }
  const TemporaryDirectory directory;
  const Store store({.directory = directory.get_path() / "store"});
  FileIngester& ingester = store.get_ingester();
  const size_t load_count = std::clamp<size_t>(get_core_count(), 8, 16) / 4 * 4;
  injection::attach_point("store_before_ingestion", injection::Action::kHold);
  auto writer = std::async(std::launch::async, [&] {
    for (size_t index = 0; index < load_count; ++index) {
      const std::string prefix(1, static_cast<char>('a' + index));
      SortedBlockWriter block;
      block.add_entry(prefix + "key", "value");
      ingester.add_block(prefix, 1, block.get_block());
      ingester.submit_load(prefix);
    }
  });
  EXPECT_EQ(writer.wait_for(60s), std::future_status::ready);
  injection::detach_point("store_before_ingestion");
  writer.get();
  ingester.flush_files();
  size_t entry_count = 0;
  for (const auto entry = store.create_iterator(nullptr, {"a", "z"}); entry->is_valid();
       entry->advance()) {
    ++entry_count;
  }
  EXPECT_EQ(entry_count, load_count);
}

}  // namespace
}  // namespace walshift::storage
