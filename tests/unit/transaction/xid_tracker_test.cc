#include "transaction/apply/xid_tracker.h"

#include "tests/unit/transaction/database_fixture.h"

namespace walshift::transaction {
namespace {

class XidTrackerTest : public DatabaseFixture {
 protected:
  SqlState capture_snapshot_state() {
    return capture_sql_state([&] { read_xid_snapshot(*store, *database->get_snapshot()); });
  }

  void reopen_in_same_term() {
    applier = {};
    database.emplace(wal, *store, spill_options);
  }
};

TEST_F(XidTrackerTest, DiscardsSnapshotThatAnOlderReleaseMayHaveOutdated) {
  ASSERT_EQ(wal.get_cluster_version(), kOldestPeerVersion);
  EXPECT_EQ(capture_snapshot_state(), sql_state::kSuccessfulCompletion);
  reopen_in_same_term();
  EXPECT_EQ(capture_snapshot_state(), sql_state::kObjectNotInPrerequisiteState);
}

}  // namespace
}  // namespace walshift::transaction
