#include <gtest/gtest.h>

#include "storage/batch.h"
#include "storage/retrying_file.h"
#include "storage/store.h"
#include "tests/unit/common/test_support.h"

namespace walshift::storage {
namespace {

class FlushOrderTest : public testing::Test {
 protected:
  FlushOrderTest() {
    write_key(1);
    store->flush();
    write_key(2);
  }

  void write_key(Lsn lsn) {
    Batch batch;
    batch.add_mutation({MutationType::kPut, lsn, "key", "value"});
    store->write_batch(batch, lsn);
  }

  const TemporaryDirectory directory;
  std::function<void()> wait_for_wal = [] {};
  std::optional<Store> store{
      StoreOptions{.directory = directory.get_path(), .wait_for_wal = std::ref(wait_for_wal)}};
};

TEST_F(FlushOrderTest, FlushWaitsForTheWalBeforeItWrites) {
  std::vector<Lsn> durable_lsns;
  wait_for_wal = [&] {
    durable_lsns.push_back(read_applied_lsn(directory.get_path()));
    if (durable_lsns.size() == 1) {
      throw Error(sql_state::kDiskFull, "the disk is full");
    }
  };
  store->flush();
  EXPECT_EQ(durable_lsns, (std::vector<Lsn>{1, 1}));
  EXPECT_EQ(read_applied_lsn(directory.get_path()), 2);
}

TEST_F(FlushOrderTest, ClosingDiscardsBatchesWhoseWalHasNoSpace) {
  wait_for_wal = [] { throw Error(sql_state::kDiskFull, "the disk is full"); };
  set_waiting_for_space(false);
  store.reset();
  set_waiting_for_space(true);
  EXPECT_EQ(read_applied_lsn(directory.get_path()), 1);
}

TEST_F(FlushOrderTest, ClosingFlushesBatchesWhoseWalIsDurable) {
  store.reset();
  EXPECT_EQ(read_applied_lsn(directory.get_path()), 2);
}

}  // namespace
}  // namespace walshift::storage
