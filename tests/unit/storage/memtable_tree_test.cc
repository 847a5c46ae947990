#include "storage/memtable_tree.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <random>
#include <thread>

namespace walshift::storage {
namespace {

struct BytewiseComparator : rocksdb::MemTableRep::KeyComparator {
  int operator()(const char* left, const char* right) const override {
    return (*this)(left, MemtableTree::get_internal_key(right));
  }
  int operator()(const char* entry, const rocksdb::Slice& key) const override {
    return MemtableTree::get_internal_key(entry).compare(key);
  }
};

bool is_scan_ascending(const MemtableTree& tree) {
  MemtableTree::Cursor cursor(tree);
  MemtableTree::Entry previous = nullptr;
  for (cursor.seek_to_first(); cursor.is_valid(); cursor.move_forward()) {
    if (previous != nullptr && BytewiseComparator()(previous, cursor.get_entry()) >= 0) {
      return false;
    }
    previous = cursor.get_entry();
  }
  return true;
}

// Each seek of an entry that a backward scan has found must return that entry.
bool do_seeks_match_backward_scan(const MemtableTree& tree) {
  MemtableTree::Cursor scan(tree);
  MemtableTree::Cursor lookup(tree);
  MemtableTree::Entry previous = nullptr;
  for (scan.seek_to_last(); scan.is_valid(); scan.move_backward()) {
    const MemtableTree::Entry entry = scan.get_entry();
    if (previous != nullptr && BytewiseComparator()(previous, entry) <= 0) {
      return false;
    }
    for (const auto seek :
         {&MemtableTree::Cursor::seek_at_or_after, &MemtableTree::Cursor::seek_at_or_before}) {
      (lookup.*seek)(MemtableTree::get_internal_key(entry));
      if (!lookup.is_valid() || lookup.get_entry() != entry) {
        return false;
      }
    }
    previous = entry;
  }
  return true;
}

// The trees are small, so that the reader often descends to the leaf that is being split.
TEST(MemtableTreeTest, ScanDuringSplitsReturnsNoEntryTwice) {
  constexpr size_t kTreeCount = 20000;
  constexpr size_t kEntryCount = 48;
  std::vector<std::string> entries(kEntryCount);
  for (size_t index = 0; index < kEntryCount; ++index) {
    entries[index] = fmt::format("\x0C{:04}sequence", index);
  }
  std::ranges::shuffle(entries, std::minstd_rand(1));

  const BytewiseComparator comparator;
  // Not std::atomic<std::shared_ptr>: in libstdc++ 12, its load races with a later store.
  std::mutex mutex;
  auto shared_tree = std::make_shared<const MemtableTree>(comparator);
  const auto load_tree = [&] {
    const std::lock_guard lock(mutex);
    return shared_tree;
  };
  std::atomic<size_t> unordered_scan_count = 0;
  {
    const auto scan_trees = [&](const std::stop_token& stop, bool (*check)(const MemtableTree&)) {
      while (!stop.stop_requested()) {
        unordered_scan_count += check(*load_tree()) ? 0 : 1;
      }
    };
    const std::array readers{std::jthread(scan_trees, is_scan_ascending),
                             std::jthread(scan_trees, is_scan_ascending),
                             std::jthread(scan_trees, do_seeks_match_backward_scan)};
    for (size_t count = 0; count < kTreeCount; ++count) {
      const auto tree = std::make_shared<MemtableTree>(comparator);
      {
        const std::lock_guard lock(mutex);
        shared_tree = tree;
      }
      for (const std::string& entry : entries) {
        tree->insert_entry(entry.data());
      }
    }
  }
  EXPECT_EQ(unordered_scan_count, 0);
}

// The parts are short, so that neighboring ones often share a subtree.
TEST(MemtableTreeTest, ConcurrentPartsOfSortedBatchesLoseNoEntry) {
  constexpr size_t kBatchSize = 4000;
  constexpr size_t kPartSize = 100;
  std::vector<std::string> entries(25 * kBatchSize);
  for (size_t index = 0; index < entries.size(); ++index) {
    entries[index] = fmt::format("\x0E{:06}sequence", index);
  }
  std::vector<MemtableTree::Entry> shuffled_entries(entries.size());
  std::ranges::transform(entries, shuffled_entries.begin(), &std::string::c_str);
  std::ranges::shuffle(shuffled_entries, std::minstd_rand(1));

  const BytewiseComparator comparator;
  MemtableTree tree(comparator);
  ForkJoinPool pool(ForkJoinPool::kMaxHelperCount);
  size_t remaining_count = 0;
  for (std::span rest(shuffled_entries); !rest.empty(); rest = rest.subspan(kBatchSize)) {
    std::ranges::sort(rest.first(kBatchSize),
                      [&](auto left, auto right) { return comparator(left, right) < 0; });
    std::array<std::vector<MemtableTree::Entry>, kBatchSize / kPartSize> remaining_entries;
    for (size_t index = 0; index < remaining_entries.size(); ++index) {
      pool.submit_job([&, index](size_t thread_index) {
        tree.insert_entries_concurrently(rest.subspan(index * kPartSize, kPartSize), thread_index,
                                         remaining_entries[index]);
      });
    }
    EXPECT_TRUE(is_scan_ascending(tree));
    pool.wait_for_jobs();
    for (const auto& part : remaining_entries) {
      tree.insert_entries(part);
      remaining_count += part.size();
    }
  }
  EXPECT_LT(remaining_count, entries.size() * 3 / 4);
  MemtableTree::Cursor cursor(tree);
  cursor.seek_to_first();
  for (const std::string& entry : entries) {
    ASSERT_TRUE(cursor.is_valid());
    ASSERT_EQ(cursor.get_entry(), entry.data());
    cursor.move_forward();
  }
  EXPECT_FALSE(cursor.is_valid());
  EXPECT_TRUE(do_seeks_match_backward_scan(tree));
}

TEST(ForkJoinPoolTest, RunsNestedJobsAndRethrowsAfterAllHaveEnded) {
  for (const size_t helper_count : {0, 3}) {
    ForkJoinPool pool(helper_count);
    std::atomic<int> job_count = 0;
    for (int index = 0; index < 100; ++index) {
      pool.submit_job([&](size_t) {
        pool.submit_job([&](size_t) { ++job_count; });
        throw std::runtime_error("expected failure");
      });
    }
    EXPECT_THROW(pool.wait_for_jobs(), std::runtime_error);
    EXPECT_EQ(job_count, 100);
    pool.wait_for_jobs();
  }
}

}  // namespace
}  // namespace walshift::storage
