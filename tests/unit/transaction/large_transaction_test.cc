#include <absl/cleanup/cleanup.h>

#include "tests/unit/transaction/database_fixture.h"
#include "transaction/record/chunk_reader.h"

namespace walshift::transaction {
namespace {

class LargeTransactionTest : public DatabaseFixture {
 protected:
  static constexpr int64_t kRowCount = 3000;  // Several chunks and drain slices.
  static constexpr int64_t kLastAppendedId = 3 * kRowCount - 2;

  LargeTransactionTest() {
    set_spill_threshold(size_t{64} << 10);
    for (int64_t id = 0; id < kRowCount; ++id) {
      items.push_back({id, id, 0});
    }
    commit_items(items);
  }

  // Updates the rows with even ids, in one statement.
  void update_even_rows(Transaction& transaction, int64_t id_increment = 0) {
    transaction.begin_statement();
    const auto scan = transaction.get_reader().open_scan(table);
    for (TableRow scanned; scan->read_row(scanned);) {
      if (const Item item = make_item(scanned.values); item[0] % 2 == 0) {
        transaction.get_writer().update_row(
            table, transaction.get_row_locker().lock_scanned_row(table, scanned.key).value(),
            make_row({item[0] + id_increment, item[1], item[2] + 1}));
      }
    }
  }

  // Inserts kRowCount rows with ascending even ids above the committed ones, and returns them.
  Items append_even_rows(Transaction& transaction) {
    Items new_items;
    for (int64_t id = kRowCount; id <= kLastAppendedId; id += 2) {
      transaction.get_writer().insert_row(table,
                                          make_row(new_items.emplace_back(Item{id, id, id})));
    }
    return new_items;
  }

  bool is_locked(int64_t id, RowLockMode mode = RowLockMode::kNoKeyUpdate) {
    return !begin_transaction()->get_row_locker().lock_row(table, make_key(id), WaitPolicy::kSkip,
                                                           mode);
  }

  void commit_amount(int64_t id, int64_t amount) {
    auto transaction = begin_transaction();
    add_amount(*transaction, id, amount);
    transaction->commit();
  }

  Items items;
};

TEST_F(LargeTransactionTest, LocksOnlyItsOwnRows) {
  auto large = begin_transaction();
  update_even_rows(*large);
  EXPECT_TRUE(is_locked(2));
  EXPECT_FALSE(is_locked(2, RowLockMode::kKeyShare));
  commit_amount(3, 10);
  auto waiter = start_task([&] { commit_amount(2, 10); });
  EXPECT_TRUE(is_blocked(waiter));
  large->commit();
  EXPECT_EQ(waiter.get(), "00000");
  EXPECT_THAT(scan_committed_items(), testing::IsSupersetOf(Items{{2, 2, 11}, {3, 3, 10}}));
}

TEST_F(LargeTransactionTest, OlderSnapshotReadsStorageThatWasDroppedUnderAnOverlay) {
  commit_amount(2, ++items[2][2]);  // Drains the row from the overlay of its insert.
  is_drain_paused = true;
  auto reader = begin_transaction(IsolationLevel::kRepeatableRead);
  EXPECT_EQ(scan_items(*reader), items);
  auto large = begin_transaction();
  update_even_rows(*large);
  catalog::Table truncated_table = table;
  truncated_table.storage_id = 200;
  put_table(*large, truncated_table);
  large->commit();
  RowValues values;
  ASSERT_TRUE(reader->get_reader().read_row(table, make_key(2), values));
  EXPECT_EQ(make_item(values), items[2]);
}

TEST_F(LargeTransactionTest, SmallRecordsThatDrainWideRowsArePublishedInBoundedBatches) {
  applier = {};
  Lsn lsn = wal.get_insert_watermark().get_lsn();
  const Lsn begin_lsn = lsn;
  const auto apply_record = [&](wal::RecordType type, std::string payload, const Entry* entry) {
    if (entry != nullptr) {
      encode_entry(*entry, payload);
    }
    ++lsn;
    database->apply_record({lsn - 1, lsn, type, payload});
  };
  const std::string row(Database::kMaxBatchSize / 2, 'x');
  const std::array keys{make_key(1), make_key(2), make_key(3), make_key(4)};
  for (const std::string& key : keys) {
    const Entry entry{.type = EntryType::kPut, .key = key, .value = row};
    apply_record(wal::RecordType::kChunk, wal::start_chunked_payload(begin_lsn), &entry);
  }
  apply_record(wal::RecordType::kCommit, wal::start_chunked_payload(begin_lsn), nullptr);
  for (const std::string& key : keys) {
    const Entry entry{.type = EntryType::kErase, .key = key};
    apply_record(wal::RecordType::kLeanTransaction, "", &entry);
    EXPECT_LT(lsn - database->get_applied_watermark().get_lsn(), 2);
  }
}

TEST_F(LargeTransactionTest, SpilledInsertExcludesDuplicate) {
  auto large = begin_transaction();
  large->get_writer().insert_row(table, make_row({-1, -1, 0}));
  update_even_rows(*large);
  auto duplicate = start_task([&] { commit_items({{-3, -1, 0}}); });
  EXPECT_TRUE(is_blocked(duplicate));
  large->commit();
  EXPECT_EQ(duplicate.get(), "23505");
}

TEST_F(LargeTransactionTest, SavepointRollbackReleasesSpilledLocks) {
  auto large = begin_transaction();
  add_amount(*large, 4, 7);
  const Savepoint savepoint = large->create_savepoint();
  update_even_rows(*large);
  auto waiter = start_task([&] { commit_amount(2, 10); });
  EXPECT_TRUE(is_blocked(waiter));
  large->rollback_to_savepoint(savepoint);
  EXPECT_EQ(waiter.get(), "00000");
  EXPECT_TRUE(is_locked(4));
  large->commit();
  items[2][2] = 10;
  items[4][2] = 7;
  EXPECT_EQ(scan_committed_items(), items);
}

TEST_F(LargeTransactionTest, AscendingInsertsLockExactlyTheirKeys) {
  auto large = begin_transaction();
  append_even_rows(*large);
  const auto start_insert = [&](int64_t id) {
    return start_task([this, id] { commit_items({{id, -id, 0}}); });
  };
  const Savepoint savepoint = large->create_savepoint();
  large->get_writer().insert_row(table, make_row({kLastAppendedId + 2, kNull, 0}));
  auto released = start_insert(kLastAppendedId + 2);
  auto packed = start_insert(2 * kRowCount);
  auto appended = start_insert(kLastAppendedId);
  auto other_large = start_task([&] {
    auto transaction = begin_transaction();
    update_even_rows(*transaction);
    transaction->get_writer().insert_row(table, make_row({kLastAppendedId - 2, kNull, 0}));
  });
  EXPECT_EQ(start_insert(2 * kRowCount + 1).get(), "00000");
  EXPECT_EQ(start_insert(kLastAppendedId - 1).get(), "00000");
  EXPECT_TRUE(is_blocked(released));
  large->rollback_to_savepoint(savepoint);
  EXPECT_EQ(released.get(), "00000");
  EXPECT_TRUE(is_blocked(packed) && is_blocked(appended) && is_blocked(other_large));
  large->commit();
  EXPECT_THAT((std::vector{packed.get(), appended.get(), other_large.get()}),
              testing::Each("23505"));
}

TEST_F(LargeTransactionTest, UnorderedInsertsLockExactlyTheirKeys) {
  auto large = begin_transaction();
  const auto insert_row = [&](int64_t id) {
    large->get_writer().insert_row(table, make_row({id, kNull, 0}));
  };
  const auto start_insert = [&](int64_t id) {
    return start_task([this, id] { commit_items({{id, -id, 0}}); });
  };
  const auto get_id = [](int64_t index) { return kRowCount + 2 * (index * 1009 % kRowCount); };
  for (int64_t index = 0; index < kRowCount; ++index) {
    insert_row(get_id(index));
    ASSERT_EQ(capture_sql_state([&] { insert_row(get_id(index / 2)); }), "23505");
    // After a spill, this key may still be on its way to the index.
    ASSERT_EQ(capture_sql_state([&] { insert_row(get_id(index)); }), "23505");
  }
  const int64_t last_id = get_id(kRowCount - 1);
  const Savepoint savepoint = large->create_savepoint();
  insert_row(last_id - 1);
  auto released = start_insert(last_id - 1);
  auto spilled = start_insert(get_id(kRowCount / 2));
  auto appended = start_insert(last_id);
  EXPECT_EQ(start_insert(last_id + 1).get(), "00000");
  EXPECT_TRUE(is_blocked(released));
  large->rollback_to_savepoint(savepoint);
  EXPECT_EQ(released.get(), "00000");
  EXPECT_TRUE(is_blocked(spilled) && is_blocked(appended));
  large->commit();
  EXPECT_THAT((std::vector{spilled.get(), appended.get()}), testing::Each("23505"));
}

TEST_F(LargeTransactionTest, ScansMergeAscendingInsertsWithLaterWrites) {
  auto large = begin_transaction();
  Items expected = append_even_rows(*large);
  for (size_t index = 0; index < expected.size(); index += 3) {
    add_amount(*large, expected[index][0], 1);
    ++expected[index][2];
  }
  expected = {expected.begin() + 500, expected.end() - 500};
  ScanRange range{&*table.primary_key};
  range.lower_bound = {make_value(expected.front()[0]), true};
  range.upper_bound = {make_value(expected.back()[0]), true};
  EXPECT_EQ(scan_items(*large, range), expected);
  range.direction = storage::Direction::kBackward;
  std::ranges::reverse(expected);
  EXPECT_EQ(scan_items(*large, range), expected);
}

TEST_F(LargeTransactionTest, DetectsDeadlockOnSpilledLock) {
  auto large = begin_transaction();
  update_even_rows(*large);
  auto small = begin_transaction();
  add_amount(*small, 1, 1);
  auto first = start_task([&] { add_amount(*std::exchange(small, {}), 0, 1); });
  auto second = start_task([&] { add_amount(*std::exchange(large, {}), 1, 1); });
  EXPECT_THAT((std::vector{first.get(), second.get()}),
              testing::UnorderedElementsAre("00000", "40P01"));
}

TEST_F(LargeTransactionTest, WriterFollowsSpilledKeyUpdates) {
  auto follower = begin_transaction();
  const KeyUpdateRetention retention = follower->retain_key_updates();
  auto large = begin_transaction();
  update_even_rows(*large, 10'000);
  update_even_rows(*large, 10'000);
  large->begin_statement();
  large->get_writer().delete_row(table,
                                 large->get_row_locker().lock_row(table, make_key(20'004)).value());
  large->commit();
  EXPECT_EQ(
      make_item(follower->get_row_locker().lock_scanned_row(table, make_key(2)).value().values),
      (Item{20'002, 2, 2}));
  EXPECT_FALSE(follower->get_row_locker().lock_scanned_row(table, make_key(4)));
}

TEST_F(LargeTransactionTest, EveryDrainStepKeepsSnapshotsAndSurvivesRestart) {
  for (const bool is_rich : {false, true}) {
    wal.set_log_logical_info(is_rich);
    auto reader = begin_transaction(IsolationLevel::kRepeatableRead);
    auto large = begin_transaction();
    update_even_rows(*large);
    update_even_rows(*large);
    large->commit();
    EXPECT_EQ(scan_items(*reader), items);
    reader.reset();
    large.reset();
    for (Item& item : items) {
      item[2] += item[0] % 2 == 0 ? 2 : 0;
    }
    for (int64_t id = 0; !database->get_snapshot()->overlays.empty();
         id = (id + 1234) % kRowCount) {
      commit_amount(id, 5);
      items[id][2] += 5;
      ASSERT_EQ(scan_committed_items(), items);
      ASSERT_EQ(scan_items(*begin_transaction(), {&table.indexes[1]}).size(), kRowCount);
      open_database();
    }
    EXPECT_EQ(scan_committed_items(), items);
  }
}

// A standby that is catching up has no idle time in which to drain.
TEST_F(LargeTransactionTest, ContinuousReplayAccumulatesNoOverlays) {
  is_drain_paused = true;
  for (size_t count = 0; count < 3 * Database::kMaxOverlayCount; ++count) {
    auto large = begin_transaction();
    update_even_rows(*large);
    large->commit();
  }
  EXPECT_LE(database->get_snapshot()->overlays.size(), Database::kMaxOverlayCount + 1);
  EXPECT_THAT(scan_committed_items(),
              testing::Contains(Item{2, 2, 3 * Database::kMaxOverlayCount}));
}

TEST_F(LargeTransactionTest, ConcurrentWritersOfAllSizesLoseNoUpdate) {
  std::vector<std::atomic<int64_t>> amounts(kRowCount);
  std::atomic<int> large_writer_count = 2;
  const auto commit_range = [&](int64_t first_id, int64_t row_count) {
    auto transaction = begin_transaction();
    for (int64_t id = first_id; id < first_id + row_count; ++id) {
      const int64_t amount = id % 2 == 0 ? 1 : -1;
      add_amount(*transaction, id, amount);
      amounts[id] += amount;
    }
    transaction->commit();
  };
  std::vector<std::future<SqlState>> writers;
  for (const int64_t stride : {37, 91}) {
    writers.push_back(start_task([&, stride] {
      const absl::Cleanup finish = [&] { --large_writer_count; };
      for (int64_t round = 0; round < 15; ++round) {
        commit_range(round * stride % 600, 400);
      }
    }));
    writers.push_back(start_task([&, stride] {
      for (int64_t round = 0; large_writer_count > 0; ++round) {
        commit_range(round * stride % 1000, 2);
      }
    }));
  }
  for (size_t round = 0; large_writer_count > 0; ++round) {
    int64_t total_amount = 0;
    for (const Item& item : scan_items(*begin_transaction(), {table.list_indexes()[round % 3]})) {
      total_amount += item[2];
    }
    EXPECT_EQ(total_amount, 0);
  }
  for (auto& writer : writers) {
    EXPECT_EQ(writer.get(), "00000");
  }
  for (Item& item : items) {
    item[2] = amounts[item[0]];
  }
  EXPECT_EQ(scan_committed_items(), items);
}

TEST_F(LargeTransactionTest, ChunkReaderReturnsStatementOrder) {
  wal.set_barrier(true);
  wal::Reader records(wal, wal.get_insert_watermark().get_lsn());
  auto large = begin_transaction();
  update_even_rows(*large);
  const Lsn end_lsn = large->commit();
  wal::Record record;
  while (record.type != wal::RecordType::kCommit) {
    record = records.read_record(end_lsn).value();
  }
  ChunkReader reader(wal, record);
  EXPECT_TRUE(reader.is_rich());
  int64_t id = 0;
  while (const auto entry = reader.read_entry()) {
    if (entry->type == EntryType::kUpdate) {
      ASSERT_EQ(entry->key, make_key(id));
      id += 2;
    }
  }
  EXPECT_EQ(id, kRowCount);
}

TEST_F(LargeTransactionTest, LimitsFailOnlyTheStatement) {
  std::atomic<uint64_t> usable_size = UINT64_MAX;
  spill_options.get_usable_disk_size = [&] { return usable_size.load(); };
  spill_options.max_transaction_size = 100'000;
  open_database();
  auto large = begin_transaction();
  add_amount(*large, 1, 1);
  const Savepoint savepoint = large->create_savepoint();
  EXPECT_EQ(capture_sql_state([&] { update_even_rows(*large); }), "54000");
  large->rollback_to_savepoint(savepoint);
  usable_size = 0;
  EXPECT_EQ(capture_sql_state([&] { update_even_rows(*large); }), "53100");
  large->rollback_to_savepoint(savepoint);
  usable_size = UINT64_MAX;
  add_amount(*large, 1, 1);
  large->commit();
  items[1][2] = 2;
  EXPECT_EQ(scan_committed_items(), items);
}

}  // namespace
}  // namespace walshift::transaction
