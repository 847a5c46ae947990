#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <rocksdb/cache.h>
#include <rocksdb/table.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <random>

#include "common/activity_counters.h"
#include "common/crypto.h"
#include "common/memory_budget.h"
#include "runtime/event_loop.h"
#include "storage/async_read.h"
#include "storage/batch.h"
#include "storage/read_timer.h"
#include "storage/rocksdb_adapter.h"
#include "storage/store.h"
#include "storage/table_descriptor.h"
#include "tests/unit/common/test_support.h"
#include "tests/unit/storage/test_support.h"

namespace walshift::storage {
namespace {

class FileReadTest : public testing::Test {
 protected:
  FileReadTest() {
    write_file_atomically(path, contents);
    file.emplace(path, ::open(path.c_str(), O_RDONLY));
    ::posix_fadvise(file->get_number(), 0, 0, POSIX_FADV_RANDOM);
    evict_page_cache(directory.get_path());
  }
  ~FileReadTest() override {
    TableDescriptor::set_direct_read_threshold(get_machine_memory_size());
  }

  // The tasks are more than the ring has entries, and of both partitions.
  void check_concurrent_reads() {
    runtime::run_concurrently(400, [&](runtime::EventLoop&, size_t task_index) {
      if (task_index % 2 == 0) {
        runtime::Task::get_current().set_workload_class(runtime::WorkloadClass::kBackground);
      }
      std::mt19937 random(task_index);
      for (int round = 0; round < 5; ++round) {
        const size_t offset = random() % contents.size();
        std::string buffer(random() % 20'000, '\0');
        const ssize_t size = read_asynchronously(file->get_number(), offset, buffer);
        ASSERT_GE(size, 0);
        ASSERT_EQ(buffer.substr(0, size), contents.substr(offset, buffer.size()));
        ASSERT_EQ(read_asynchronously(-1, 0, buffer), -EBADF);
      }
    });
  }

  TemporaryDirectory directory;
  const Path path = directory.get_path() / "table";
  const std::string contents = generate_random_bytes(size_t{1} << 20);
  std::optional<TableDescriptor> file;
};

TEST_F(FileReadTest, ConcurrentReadsReturnTheirBytesOrErrors) { check_concurrent_reads(); }

// As Docker's default seccomp profile does.
void refuse_io_uring() {
  std::array<sock_filter, 4> instructions{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_setup, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  ASSERT_EQ(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

TEST_F(FileReadTest, ReadsWithoutIoUring) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto read_and_exit = [&] {
    refuse_io_uring();
    check_concurrent_reads();
    EXPECT_TRUE(wait_until(is_io_uring_refused));
    evict_page_cache(directory.get_path());
    TableDescriptor::set_direct_read_threshold(0);
    EXPECT_FALSE(file->should_read_directly(100'000, 4000));
    std::filesystem::remove_all(directory.get_path());
    std::_Exit(HasFailure() ? 1 : 0);
  };
  EXPECT_EXIT(read_and_exit(), testing::ExitedWithCode(0), "");
}

TEST_F(FileReadTest, OnlyTheFirstReadOfAnUncachedBlockInLargeFilesIsDirect) {
  EXPECT_FALSE(file->should_read_directly(5000, 4000));
  TableDescriptor::set_direct_read_threshold(contents.size() - 1);
  if (!file->should_read_directly(100'000, 4000)) {
    GTEST_SKIP() << "cachestat, io_uring or O_DIRECT is unavailable";
  }
  EXPECT_FALSE(file->should_read_directly(100'000, 4000));

  std::array<char, 4096> page{};
  ASSERT_EQ(::pread(file->get_number(), page.data(), page.size(), 40'960), page.size());
  EXPECT_FALSE(file->should_read_directly(40'960, 4096));
  EXPECT_TRUE(file->should_read_directly(40'961, 4096));
}

// The parameter selects direct reads.
class UncachedReadTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr size_t kKeyCount = 3000;

  // Each row is in one file, and has patches in up to two others. A few exceed the loader's limit.
  UncachedReadTest() {
    TableDescriptor::set_direct_read_threshold(GetParam() ? 0 : UINT64_MAX);
    for (size_t index = 0; index < kKeyCount; ++index) {
      values.push_back(generate_random_bytes(index % 500 == 499 ? 60'000 : 300));
      batch.add_mutation({MutationType::kPut, 1, make_key(index), values.back()});
    }
    flush_batch();
    for (const size_t step : {2, 3}) {
      for (size_t index = 0; index < kKeyCount; index += step) {
        const std::string patch = generate_random_bytes(100);
        values[index] += patch;
        batch.add_mutation({MutationType::kPatch, step, make_key(index), patch});
      }
      flush_batch();
    }
  }
  ~UncachedReadTest() override {
    TableDescriptor::set_direct_read_threshold(get_machine_memory_size());
  }

  static std::string make_key(size_t index) { return fmt::format("k{:05}", index); }

  void flush_batch() {
    store.write_batch(batch, ++lsn);
    store.flush();
    evict_page_cache(directory.get_path());
  }

  TemporaryDirectory directory;
  Store store{{.directory = directory.get_path(),
               .apply_patch = [](std::string_view value, std::string_view patch,
                                 std::string& output) { output.append(value).append(patch); }}};
  Batch batch;
  Lsn lsn = 0;
  std::vector<std::string> values;
};

TEST_P(UncachedReadTest, ReadsItsSnapshotWhileCompactionsReplaceTheFiles) {
  constexpr size_t kTaskCount = 100;
  const SnapshotPtr snapshot = store.create_snapshot();
  std::atomic<bool> is_compacted = false;
  const std::jthread writer([&] {
    while (store.get_compaction_count() == 0) {
      for (size_t index = 0; index < kKeyCount; ++index) {
        batch.add_mutation({MutationType::kPatch, lsn + 1, make_key(index), "+"});
      }
      flush_batch();
    }
    is_compacted = true;
  });
  runtime::run_concurrently(kTaskCount, [&](runtime::EventLoop&, size_t task_index) {
    std::string value;
    do {
      for (size_t index = task_index; index < kKeyCount; index += kTaskCount) {
        ASSERT_TRUE(store.read_value(snapshot, make_key(index), value));
        ASSERT_EQ(value, values[index]);
        ASSERT_FALSE(store.read_value(snapshot, make_key(index) + "x", value));
      }
      runtime::sleep_for(20ms);
    } while (!is_compacted);
  });
  EXPECT_TRUE(wait_until([] { return get_oldest_read_start() == kNoDeadline; }));
}

TEST_P(UncachedReadTest, ReportsCorruptAndTruncatedBlocks) {
  for (const Path& path : store.list_table_files()) {
    if (const size_t offset = read_file(path).find(values[101]); offset != std::string::npos) {
      File(path, File::Mode::kReadWrite).write_at(offset, "corrupted");
      std::filesystem::resize_file(path, std::filesystem::file_size(path) / 2);
    }
  }
  evict_page_cache(directory.get_path());
  runtime::run_concurrently(1, [&](runtime::EventLoop&, size_t) {
    std::string value;
    for (const size_t index : {size_t{101}, kKeyCount - 5}) {
      EXPECT_EQ(capture_sql_state([&] { store.read_value(nullptr, make_key(index), value); }),
                "XX001");
    }
    ASSERT_TRUE(store.read_value(nullptr, make_key(601), value));
    EXPECT_EQ(value, values[601]);
  });
}

// Without a block cache, each lookup in a table file reads its filter, its index and a data block.
TEST(FilterBypassTest, SkipsAFilterOnlyWhileAllKeysMatchIt) {
  constexpr int kLookupCount = 320;
  const TemporaryDirectory directory;
  rocksdb::Options options = make_rocksdb_options({});
  auto& table_options = *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  table_options.block_cache->SetCapacity(0);
  table_options.pin_l0_filter_and_index_blocks_in_cache = false;
  rocksdb::DB* opened_database = nullptr;
  throw_on_failure(rocksdb::DB::Open(options, directory.get_path(), &opened_database), "open");
  const std::unique_ptr<rocksdb::DB> database(opened_database);
  for (int index = 0; index <= kLookupCount; ++index) {
    throw_on_failure(database->Put({}, fmt::format("k{:04}", index), "value"), "write");
  }
  throw_on_failure(database->Flush({}), "flush");

  const auto measure_reads_per_lookup = [&](bool is_present) {
    const uint64_t initial_count = compute_activity_totals().database[Activity::kBlockReads];
    runtime::run_concurrently(1, [&](runtime::EventLoop&, size_t) {
      std::string value;
      for (int index = 0; index < kLookupCount; ++index) {
        const std::string key = fmt::format("k{:04}{}", index, is_present ? "" : "x");
        ASSERT_EQ(read_stored_value(*database, nullptr, key, value), is_present);
      }
    });
    const uint64_t count = compute_activity_totals().database[Activity::kBlockReads];
    return static_cast<double>(count - initial_count) / kLookupCount;
  };
  EXPECT_NEAR(measure_reads_per_lookup(/*is_present=*/true), 2.2, 0.15);
  EXPECT_NEAR(measure_reads_per_lookup(/*is_present=*/false), 1.1, 0.15);
}

INSTANTIATE_TEST_SUITE_P(PageCacheAndDirect, UncachedReadTest, testing::Bool());

}  // namespace
}  // namespace walshift::storage
