#include "storage/range_repair.h"

#include <map>
#include <random>
#include <ranges>

#include "common/corruption.h"
#include "storage/parity_file.h"
#include "tests/unit/storage/test_support.h"
#include "tests/unit/transaction/database_fixture.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"
#include "transaction/range_source.h"

namespace walshift::transaction {
namespace {

namespace fs = std::filesystem;

// A second node on the fixture's WAL, which replays and drains at its own pace.
struct Replica {
  void open_database() {
    database.reset();
    store.reset();
    store = open_store({.directory = directory / "store",
                        .min_applied_lsn = durable_lsn,
                        .has_version_4 = [](Lsn) { return true; },
                        .can_repair_from_peers = true,
                        .scale_divisor = 1024,
                        .scales_rates = false});
    database.emplace(wal, *store, SpillOptions{directory / "spill"});
  }

  void replay_records(Lsn end_lsn, std::mt19937_64& random) {
    for (Lsn lsn = std::max(store->get_applied_lsn(), wal::kFirstLsn); lsn < end_lsn;) {
      const wal::Batch batch = wal.read_batch(lsn, end_lsn, 1 + random() % 50'000);
      for (auto records = batch.iterate_records(); const auto record = records.read_record();) {
        database->apply_record(*record);
        lsn = record->end_lsn;
      }
      database->publish_snapshot(lsn);
      if (random() % 8 == 0) {
        database->drain_overlays();
      }
    }
  }

  wal::Wal& wal;
  const Path directory;
  Lsn durable_lsn = kInvalidLsn;
  std::unique_ptr<storage::Store> store;
  std::optional<Database> database;
};

class RangeRepairTest : public DatabaseFixture, public testing::WithParamInterface<int> {
 protected:
  RangeRepairTest() {
    set_spill_threshold(8 << 10);
    fs::create_directory(replica.directory);
    replica.open_database();
  }
  ~RangeRepairTest() override { clear_checksum_failure(); }

  // Most transactions are chunked, and the fixture's database drains only some of them.
  void run_transaction() {
    is_drain_paused = random() % 2 == 0;
    const auto transaction = begin_transaction();
    const bool is_committed = random() % 6 != 0;
    std::map<int64_t, Item> items = model;
    for (size_t count = random() % 3 == 0 ? 5 : 600; count > 0; --count) {
      const auto id = static_cast<int64_t>(random() % 6000);
      if (!items.contains(id)) {
        items[id] = {id, id * 7919 % 100'003, static_cast<int64_t>(random() >> 8)};
        transaction->begin_statement();
        transaction->get_writer().insert_row(table, make_row(items[id]));
      } else if (random() % 4 == 0) {
        transaction->begin_statement();
        transaction->get_writer().delete_row(
            table, transaction->get_row_locker().lock_row(table, make_key(id)).value());
        items.erase(id);
      } else {
        add_amount(*transaction, id, 1);
        ++items[id][2];
      }
    }
    if (is_committed) {
      transaction->commit();
      model = std::move(items);
    }
  }

  Lsn get_source_lsn() { return database->get_snapshot()->lsn; }

  // Zeroes, truncates or deletes a table file. Returns false, and undoes that, unless only rows are
  // lost.
  bool try_damage_file() {
    const std::vector<storage::TableFile> files = replica.store->describe_table_files();
    const storage::TableFile& file = files[random() % files.size()];
    const Path saved_path = replica.directory / "saved";
    const size_t choice = random() % 4;
    if (std::error_code error;
        (choice < 2 && !has_only_rows(file.range)) ||
        !fs::copy_file(file.path, saved_path, fs::copy_options::overwrite_existing, error)) {
      return false;
    }
    fs::remove(storage::get_parity_path(file.path));
    if (choice == 0) {
      fs::remove(file.path);
    } else if (File output(file.path, File::Mode::kReadWrite); choice == 1) {
      output.truncate(file.size / 2);
    } else {
      output.write_at(random() % (file.size * 3 / 4), std::string(1 + file.size / 8, '\0'));
    }
    storage::record_damage(file.path.native());
    damage = storage::locate_damage(*replica.store);
    if (!damage.ranges.empty() && has_only_rows(damage.ranges.front())) {
      return true;
    }
    File(file.path, File::Mode::kReadWrite).write_at(0, read_file(saved_path));
    return false;
  }

  // The source continues between the parts, so that they have different LSNs.
  void repair_replica() {
    storage::RangeRepair repair(*replica.store, damage);
    while (const std::optional<storage::KeyRange> range = repair.find_missing_range()) {
      run_transaction();
      const SnapshotPtr snapshot = database->get_snapshot();
      RangeSource source(*store, snapshot, *range);
      std::string frame = source.read_frame();
      if (!frame.empty() && random() % 2 == 0) {
        ByteReader rows(frame);
        for (size_t count = 1 + random() % 2000; count > 0 && !rows.is_at_end(); --count) {
          rows.read_string();
          rows.read_string();
        }
        repair.add_rows(frame.substr(0, frame.size() - rows.get_remaining().size()), snapshot->lsn);
        continue;
      }
      for (repair.add_rows(frame, snapshot->lsn); !frame.empty();) {
        repair.add_rows(frame = source.read_frame(), snapshot->lsn);
      }
    }
    repair.complete();
  }

  static std::map<std::string, std::string> read_storages(const Database& node) {
    const SnapshotPtr snapshot = node.get_snapshot();
    std::map<std::string, std::string> entries;
    for (const catalog::StorageId storage_id : {101, 104, 106}) {
      const auto range = storage::make_prefix_range(make_storage_prefix(storage_id));
      for (const auto rows = create_iterator(node.get_store(), *snapshot, range); rows->is_valid();
           rows->advance()) {
        entries.emplace(rows->get_key(), rows->get_value().bytes);
      }
    }
    return entries;
  }

  void check_replica() {
    Items items;
    std::ranges::copy(std::views::values(model), std::back_inserter(items));
    ASSERT_TRUE(scan_committed_items() == items);
    const auto expected = read_storages(*database);
    ASSERT_TRUE(read_storages(*replica.database) == expected);
    for (int64_t id = 0; id < 6000; id += 3) {
      std::string value;
      ASSERT_EQ(replica.database->read_newest_value(make_key(id), value).has_value(),
                model.contains(id));
      ASSERT_TRUE(!model.contains(id) || value == expected.at(make_key(id)));
    }
  }

  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
  std::map<int64_t, Item> model;
  storage::Damage damage;
  Replica replica{wal, directory.get_path() / "replica"};
};

TEST_P(RangeRepairTest, ReplicaMatchesTheModelAfterEachRepair) {
  for (int count = 0; count < 12; ++count) {
    run_transaction();
  }
  for (int repair_count = 0; repair_count < 4;) {
    SCOPED_TRACE(repair_count);
    run_transaction();
    replica.replay_records(get_source_lsn(), random);
    replica.store->freeze();
    replica.durable_lsn = replica.store->get_applied_lsn();
    if (!try_damage_file()) {
      replica.open_database();
      continue;
    }
    ++repair_count;
    repair_replica();
    // A crash after the installation repeats it.
    const Path repair_directory = replica.store->get_directory() / "repair";
    fs::copy(repair_directory, replica.directory / "repair");
    replica.open_database();
    fs::rename(replica.directory / "repair", repair_directory);
    replica.open_database();
    replica.replay_records(get_source_lsn(), random);
    check_replica();
    run_transaction();
    replica.replay_records(get_source_lsn(), random);
    while (random() % 40 != 0) {
      replica.database->drain_overlays();
    }
    check_replica();
    EXPECT_TRUE(storage::locate_damage(*replica.store).files.empty());
  }
}

TEST_F(DatabaseFixture, RangeSourceOmitsADroppedStorageAndItsOverlay) {
  set_spill_threshold(8 << 10);
  const auto insert_items = [&](int64_t first_id) {
    Items items;
    for (int64_t id = first_id; id < first_id + 1000; ++id) {
      items.push_back({id, id, id});
    }
    commit_items(items);
  };
  insert_items(0);
  ASSERT_TRUE(storage::wait_until([&] {
    start_next_term();
    return database->get_snapshot()->overlays.empty();
  }));
  is_drain_paused = true;
  insert_items(1000);
  table.indexes.erase(table.indexes.begin());
  const auto transaction = begin_transaction();
  put_table(*transaction, table);
  transaction->commit();
  RangeSource source(*store, database->get_snapshot(),
                     {make_storage_prefix(1), make_storage_prefix(120)});
  std::map<catalog::StorageId, size_t> row_counts;
  for (std::string frame; !(frame = source.read_frame()).empty();) {
    for (ByteReader rows(frame); !rows.is_at_end(); rows.read_string()) {
      ++row_counts[get_storage_id(rows.read_string())];
    }
  }
  EXPECT_THAT(row_counts, testing::ElementsAre(testing::Pair(101, 2000), testing::Pair(106, 2000)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RangeRepairTest, testing::Range(1, 4));

}  // namespace
}  // namespace walshift::transaction
