#include <deque>

#include "runtime/event_loop.h"
#include "tests/unit/transaction/database_fixture.h"
#include "transaction/bulk/build_registry.h"
#include "transaction/primary_state.h"

namespace walshift::transaction {
namespace {

class ConcurrencyTest : public DatabaseFixture {
 protected:
  ConcurrencyTest() {
    commit_items({{1, 1, 0}, {2, 2, 0}});
    first = begin_transaction();
    second = begin_transaction();
  }

  std::unique_ptr<Transaction> first;
  std::unique_ptr<Transaction> second;
};

TEST_F(ConcurrencyTest, WriterBuildsOnPendingVersionButReadsOnlyAfterItsCommit) {
  is_apply_paused = true;
  add_amount(*first, 1, 10);
  add_amount(*first, 2, 10);
  auto commit = start_commit(*first);
  add_amount(*second, 1, 5);
  EXPECT_EQ(scan_committed_items(), (Items{{1, 1, 0}, {2, 2, 0}}));
  auto read = start_task([&] { EXPECT_EQ(scan_items(*second), (Items{{1, 1, 15}, {2, 2, 10}})); });
  EXPECT_TRUE(is_blocked(read));
  is_apply_paused = false;
  EXPECT_EQ(commit.get(), "00000");
  EXPECT_EQ(read.get(), "00000");
}

TEST_F(ConcurrencyTest, PrimaryReadWaitsForCommittedRecords) {
  database->set_commit_watermark(wal.get_insert_watermark());
  is_apply_paused = true;
  add_amount(*first, 1, 10);
  auto commit = start_commit(*first);
  add_amount(*second, 2, 1);
  std::vector<std::future<SqlState>> reads;
  for (const auto level : {IsolationLevel::kReadCommitted, IsolationLevel::kRepeatableRead}) {
    reads.push_back(start_task(
        [&, level] { EXPECT_EQ(scan_items(*begin_transaction(level))[0], (Item{1, 1, 10})); }));
    EXPECT_TRUE(is_blocked(reads.back()));
  }
  is_apply_paused = false;
  for (auto& read : reads) {
    EXPECT_EQ(read.get(), "00000");
  }
}

TEST_F(ConcurrencyTest, TermChangeFailsOnlyTruncatedCommitsAndTheirDependents) {
  is_apply_paused = true;
  add_amount(*first, 1, 10);
  auto surviving_commit = start_commit(*first);
  const Lsn truncation_lsn = wal.get_insert_watermark().get_lsn();
  add_amount(*second, 1, 5);
  auto lost_commit = start_commit(*second);
  auto dependent = begin_transaction();
  EXPECT_TRUE(dependent->get_row_locker().lock_row(table, make_key(1)));
  auto unappended = begin_transaction();
  add_amount(*unappended, 2, 1);
  wal.end_term();
  wal.truncate(truncation_lsn);
  start_next_term();
  EXPECT_EQ(surviving_commit.get(), "00000");
  EXPECT_EQ(lost_commit.get(), "40001");
  EXPECT_EQ(capture_sql_state([&] { dependent->commit(); }), "40001");
  EXPECT_EQ(capture_sql_state([&] { unappended->commit(); }), "40001");
  EXPECT_EQ(scan_committed_items(), (Items{{1, 1, 10}, {2, 2, 0}}));
}

TEST_F(ConcurrencyTest, LaterTermDoesNotSatisfyADependencyOnALostCommit) {
  is_apply_paused = true;
  const Lsn truncation_lsn = wal.get_insert_watermark().get_lsn();
  add_amount(*first, 1, 10);
  auto lost_commit = start_commit(*first);
  add_amount(*second, 1, 1);
  wal.end_term();
  wal.truncate(truncation_lsn);
  start_next_term();
  EXPECT_EQ(lost_commit.get(), "40001");
  commit_items({{3, 3, 0}, {4, 4, 0}, {5, 5, 0}});
  EXPECT_EQ(capture_sql_state([&] { scan_items(*second); }), "40001");
}

TEST_F(ConcurrencyTest, PendingVersionOutlivesTerminatedSession) {
  is_apply_paused = true;
  add_amount(*first, 1, 10);
  const Lsn lsn = wal.get_insert_watermark().get_lsn();
  runtime::EventLoop loop("test");
  loop.spawn([&] { EXPECT_EQ(capture_sql_state([&] { first->commit(); }), "08007"); });
  wal.get_insert_watermark().wait_for(lsn + 1);
  loop.stop();
  first.reset();
  add_amount(*second, 1, 5);
  is_apply_paused = false;
  second->commit();
  EXPECT_EQ(scan_committed_items()[0], (Item{1, 1, 15}));
  begin_transaction()->get_object_locker().lock_table(table.oid, LockMode::kAccessExclusive);
}

TEST_F(ConcurrencyTest, UnwrittenRowStaysLockedUntilTheCommitIsVisible) {
  is_apply_paused = true;
  first->get_row_locker().lock_row(table, make_key(1));
  add_amount(*first, 2, 10);
  auto commit = start_commit(*first);
  auto lock = start_task([&] { second->get_row_locker().lock_row(table, make_key(1)); });
  EXPECT_TRUE(is_blocked(lock));
  is_apply_paused = false;
  EXPECT_EQ(lock.get(), "00000");
  EXPECT_EQ(scan_items(*second)[1], (Item{2, 2, 10}));
}

TEST_F(ConcurrencyTest, UncommittedInsertBlocksOnlyInserts) {
  first->get_writer().insert_row(table, make_row({3, 3, 0}));
  EXPECT_FALSE(second->get_row_locker().lock_row(table, make_key(3)));
  auto insert = start_task([&] { second->get_writer().insert_row(table, make_row({4, 3, 0})); });
  EXPECT_TRUE(is_blocked(insert));
  first->commit();
  EXPECT_EQ(insert.get(), "23505");
}

TEST_F(ConcurrencyTest, WaitPoliciesAndLockTimeout) {
  add_amount(*first, 1, 1);
  EXPECT_FALSE(second->get_row_locker().lock_row(table, make_key(1), WaitPolicy::kSkip));
  EXPECT_EQ(capture_sql_state(
                [&] { second->get_row_locker().lock_row(table, make_key(1), WaitPolicy::kError); }),
            "55P03");
  second->get_context().set_lock_timeout(10ms);
  EXPECT_EQ(capture_sql_state(
                [&] { second->get_object_locker().lock_table(table.oid, LockMode::kShare); }),
            "55P03");
}

TEST_F(ConcurrencyTest, ScannedRowIsFollowedAcrossKeyUpdates) {
  const KeyUpdateRetention retention = second->retain_key_updates();
  for (const int64_t id : {1, 11}) {
    auto transaction = begin_transaction();
    transaction->get_writer().update_row(
        table, *transaction->get_row_locker().lock_row(table, make_key(id)),
        make_row({id + 10, 1, 0}));
    transaction->commit();
  }
  commit_items({{1, 9, 9}});
  const LockedRow row = second->get_row_locker().lock_scanned_row(table, make_key(1)).value();
  EXPECT_EQ(make_item(row.values), (Item{21, 1, 0}));
  EXPECT_TRUE(row.is_newer_than_snapshot);
}

TEST_F(ConcurrencyTest, RepeatableReadRejectsEvenAnUpdateWithoutEffect) {
  auto reader = begin_transaction(IsolationLevel::kRepeatableRead);
  add_amount(*first, 1, 0);
  first->get_writer().delete_row(table, *first->get_row_locker().lock_row(table, make_key(2)));
  first->get_writer().insert_row(table, make_row({3, 3, 0}));
  first->commit();
  EXPECT_EQ(scan_items(*reader), (Items{{1, 1, 0}, {2, 2, 0}}));
  RowValues values;
  EXPECT_TRUE(reader->get_reader().read_row(table, make_key(2), values));
  EXPECT_FALSE(reader->get_reader().read_row(table, make_key(3), values));
  EXPECT_FALSE(reader->get_row_locker().lock_row(table, make_key(3)));
  EXPECT_EQ(capture_sql_state([&] { reader->get_row_locker().lock_row(table, make_key(1)); }),
            "40001");
  EXPECT_EQ(capture_sql_state([&] { reader->get_row_locker().lock_row(table, make_key(2)); }),
            "40001");
}

TEST_F(ConcurrencyTest, UpsertDoesNotDeadlockWithDelete) {
  const LockedRow row = first->get_row_locker().lock_row(table, make_key(1)).value();
  auto upsert = start_task([&] {
    EXPECT_FALSE(second->get_row_locker().lock_conflicting_row(table, table.indexes[0],
                                                               make_row({5, 1, 0})));
  });
  EXPECT_TRUE(is_blocked(upsert));
  first->get_writer().delete_row(table, row);
  first->commit();
  EXPECT_EQ(upsert.get(), "00000");
}

TEST_F(ConcurrencyTest, DeadlockAbortsExactlyOneTransaction) {
  add_amount(*first, 1, 1);
  add_amount(*second, 2, 1);
  auto first_task = start_task([&] { add_amount(*std::exchange(first, nullptr), 2, 1); });
  auto second_task = start_task([&] { add_amount(*std::exchange(second, nullptr), 1, 1); });
  EXPECT_THAT((std::array{first_task.get(), second_task.get()}),
              testing::UnorderedElementsAre("00000", "40P01"));
}

TEST_F(ConcurrencyTest, CycleThroughQueueOrderAbortsNothing) {
  first->get_object_locker().lock_object(1, LockMode::kAccessShare);
  second->get_object_locker().lock_object(2, LockMode::kAccessExclusive);
  auto exclusive_task = start_task(
      [&] { begin_transaction()->get_object_locker().lock_object(1, LockMode::kAccessExclusive); });
  EXPECT_TRUE(is_blocked(exclusive_task));
  auto first_task = start_task([&] {
    std::exchange(first, nullptr)->get_object_locker().lock_object(2, LockMode::kAccessShare);
  });
  std::exchange(second, nullptr)->get_object_locker().lock_object(1, LockMode::kAccessShare);
  EXPECT_EQ(first_task.get(), "00000");
  EXPECT_EQ(exclusive_task.get(), "00000");
}

TEST_F(ConcurrencyTest, OverlappingSharedRowLocksPassAWaiterWithoutStarvingIt) {
  const auto try_share = [&](Transaction& transaction) {
    return transaction.get_row_locker()
        .lock_row(table, make_key(1), WaitPolicy::kSkip, RowLockMode::kKeyShare)
        .has_value();
  };
  ASSERT_TRUE(try_share(*first));
  std::atomic<bool> is_waiting = false;
  const auto writer = std::make_unique<Transaction>(
      *database, TransactionOptions{.term = term, .is_waiting_for_lock = &is_waiting});
  auto lock = start_task([&] {
    writer->get_row_locker().lock_row(table, make_key(1), WaitPolicy::kWait, RowLockMode::kUpdate);
  });
  while (!is_waiting) {
    std::this_thread::yield();
  }
  // These do not delay the waiter, because `first` outlasts them.
  for (int count = 0; count < 50; ++count) {
    EXPECT_TRUE(try_share(*begin_transaction()));
  }
  int pass_count = 0;
  for (; pass_count < 1000 && try_share(*second); ++pass_count) {
    first = std::exchange(second, begin_transaction());
  }
  EXPECT_EQ(pass_count, 51);
  first = nullptr;
  EXPECT_EQ(lock.get(), "00000");
}

// Each of its transactions appends a digit to the amounts of its rows, and commits.
class LockOrderTest : public ConcurrencyTest {
 protected:
  struct Session {
    std::atomic<bool> is_waiting = false;
    std::future<SqlState> task;
  };

  // Returns once the transaction waits for a lock.
  void start_session(int64_t digit, const std::vector<int64_t>& ids) {
    Session& session = sessions.emplace_back();
    session.task = start_task([=, this, &session] {
      Transaction transaction(*database,
                              {.term = term, .is_waiting_for_lock = &session.is_waiting});
      for (const int64_t id : ids) {
        transaction.begin_statement();
        const LockedRow row = transaction.get_row_locker().lock_row(table, make_key(id)).value();
        const Item item = make_item(row.values);
        transaction.get_writer().update_row(table, row, make_row({id, id, item[2] * 10 + digit}));
      }
      transaction.commit();
    });
    while (!session.is_waiting) {
      std::this_thread::yield();
    }
  }

  void wait_for_queue(int64_t id, size_t waiter_count) {
    const auto has_waiters = [&](const AwaitedRow& row) {
      return row.key == make_key(id) && row.waiter_count == waiter_count;
    };
    while (std::ranges::none_of(get_lock_table().list_awaited_rows(), has_waiters)) {
      std::this_thread::yield();
    }
  }

  LockTable& get_lock_table() { return database->find_primary_state(term)->get_lock_table(); }

  Items finish_sessions() {
    for (Session& session : sessions) {
      EXPECT_EQ(session.task.get(), "00000");
    }
    return scan_committed_items();
  }

  std::deque<Session> sessions;
};

TEST_F(LockOrderTest, FirstWaitsAreServedInOrder) {
  add_amount(*first, 2, 0);
  start_session(1, {2});
  start_session(2, {1, 2});
  start_session(3, {2});
  first = nullptr;
  EXPECT_EQ(finish_sessions(), (Items{{1, 1, 2}, {2, 2, 123}}));
}

TEST_F(LockOrderTest, TransactionKeepsThePriorityOfItsFirstWait) {
  add_amount(*first, 1, 0);
  add_amount(*second, 2, 0);
  start_session(1, {1, 2});
  start_session(2, {2});
  first = nullptr;
  wait_for_queue(2, 2);
  second = nullptr;
  EXPECT_EQ(finish_sessions(), (Items{{1, 1, 1}, {2, 2, 12}}));
}

TEST_F(LockOrderTest, PriorityPassesAlongAChainOfWaitingHolders) {
  commit_items({{3, 3, 0}, {4, 4, 0}});
  add_amount(*first, 1, 0);
  add_amount(*second, 4, 0);
  start_session(1, {1, 2});
  start_session(2, {4});
  start_session(3, {3, 4});
  start_session(4, {2, 3});
  const auto get_first_wait_time = [&] {
    const std::vector<LockStatus> locks = get_lock_table().list_locks();
    return std::ranges::find_if(locks,
                                [&](const LockStatus& lock) {
                                  return lock.key == make_key(4) && lock.wait_start_time;
                                })
        ->wait_start_time;
  };
  const auto initial_wait_time = get_first_wait_time();
  first = nullptr;
  const TimePoint deadline = make_deadline(30s);
  while (get_first_wait_time() == initial_wait_time && get_monotonic_time() < deadline) {
    std::this_thread::yield();
  }
  second = nullptr;
  EXPECT_EQ(finish_sessions(), (Items{{1, 1, 1}, {2, 2, 41}, {3, 3, 34}, {4, 4, 32}}));
}

TEST(RowWaitStatisticsTest, NewHotRowDisplacesEarlierOnesAndOutlastsColdOnes) {
  RowWaitStatistics statistics;
  for (int index = 0; index < 100; ++index) {
    statistics.record_wait("old" + std::to_string(index), 1, 100ms);
  }
  for (int index = 0; index < 10'000; ++index) {
    statistics.record_wait(index % 4 == 0 ? "hot" : std::to_string(index), 1, 1ms);
  }
  const auto rows = statistics.get_rows();
  EXPECT_EQ(rows.size(), RowWaitStatistics::kMaxRowCount);
  const auto row = std::ranges::find(rows, "hot", &AwaitedRow::key);
  ASSERT_NE(row, rows.end());
  EXPECT_GT(row->totals.count, 2000);
  EXPECT_EQ(row->totals.duration, row->totals.count * 1ms);
}

TEST_F(ConcurrencyTest, IndexBuildIncludesAnAppendedCommit) {
  is_apply_paused = true;
  add_amount(*first, 1, 10);
  auto commit = start_commit(*first);
  const catalog::Index index{107, "items_amount_key", 108, {3}, true};
  auto build = start_task([&] {
    second->get_object_locker().lock_table(table.oid, LockMode::kShare);
    BuildProgress progress;
    second->get_schema_writer().build_index(table, index, progress);
  });
  EXPECT_TRUE(is_blocked(build));
  is_apply_paused = false;
  EXPECT_EQ(build.get(), "00000");
  EXPECT_EQ(scan_items(*second, {&index}), (Items{{2, 2, 0}, {1, 1, 10}}));
}

TEST_F(ConcurrencyTest, ContendedTransfersLoseNoUpdate) {
  constexpr int kSessionCount = 40;
  constexpr int kTransferCount = 100;
  std::array loops{runtime::EventLoop("test0"), runtime::EventLoop("test1")};
  std::array<std::promise<void>, kSessionCount> completions;
  for (int session = 0; session < kSessionCount; ++session) {
    loops[session % loops.size()].spawn([&, session] {
      for (int index = 0; index < kTransferCount; ++index) {
        auto transaction = begin_transaction();
        add_amount(*transaction, 1, 1);
        add_amount(*transaction, 2, -1);
        index % 2 == 0 ? static_cast<void>(transaction->commit()) : transaction->rollback();
        const Items items = scan_committed_items();
        EXPECT_EQ(items[0][2], -items[1][2]);
      }
      completions[session].set_value();
    });
  }
  for (auto& completion : completions) {
    completion.get_future().wait();
  }
  for (auto& loop : loops) {
    loop.stop();
  }
  constexpr int64_t kTotal = kSessionCount * kTransferCount / 2;
  EXPECT_EQ(scan_items(*first, {&table.indexes[1]}), (Items{{2, 2, -kTotal}, {1, 1, kTotal}}));
}

}  // namespace
}  // namespace walshift::transaction
