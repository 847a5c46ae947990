#pragma once

#include <gmock/gmock.h>

#include <array>
#include <future>
#include <thread>

#include "tests/unit/common/test_support.h"
#include "transaction/database.h"
#include "transaction/transaction.h"

namespace walshift::transaction {

// id (primary key), code (unique), amount (indexed). kNull stands for NULL, and sorts like it.
using Item = std::array<int64_t, 3>;
using Items = std::vector<Item>;
inline constexpr int64_t kNull = INT64_MAX;

inline types::Value make_value(int64_t number) {
  return number == kNull ? types::Value() : types::Value::from_integer(number);
}

inline RowValues make_row(const Item& item) {
  return {make_value(item[0]), make_value(item[1]), make_value(item[2])};
}

inline Item make_item(const RowValues& values) {
  Item item;
  std::ranges::transform(values, item.begin(), [](const types::Value& value) {
    return value.is_null() ? kNull : value.get_integer();
  });
  return item;
}

// Runs `function` on another thread and yields its SQLSTATE.
inline std::future<SqlState> start_task(std::function<void()> function) {
  return std::async(std::launch::async, [function] { return capture_sql_state(function); });
}

inline bool is_blocked(const std::future<SqlState>& task) {
  return task.wait_for(50ms) == std::future_status::timeout;
}

// A one-node database with the table `items`. Every appended record counts as committed, unless
// is_apply_paused is set. Overlays are drained by two slices after each batch of records.
class DatabaseFixture : public testing::Test {
 protected:
  DatabaseFixture() {
    for (const char* name : {"id", "code", "amount"}) {
      table.columns.push_back({name, static_cast<int16_t>(table.columns.size() + 1), types::kInt8});
    }
    open_database();
    auto transaction = begin_transaction();
    put_table(*transaction, table);
    transaction->commit();
  }

  // Replays the whole WAL onto the store `store_name`.
  void open_database(const std::string& store_name = "store") {
    applier = {};
    database.reset();
    store.reset();
    store = open_store({directory.get_path() / store_name});
    database.emplace(wal, *store, spill_options);
    applier = std::jthread([this](const std::stop_token& stop) { run_applier(stop); });
    start_next_term();
  }

  void set_spill_threshold(size_t size) {
    spill_options.threshold_size = size;
    open_database();
  }

  void start_next_term() {
    wal.end_term();
    Lsn lsn = wal.begin_term(++term).end_lsn;
    if (wal.get_cluster_version() < kOldestPeerVersion) {
      lsn = wal.append_cluster_version(kOldestPeerVersion, term).end_lsn;
    }
    is_apply_paused = false;
    database->get_applied_watermark().wait_for(lsn);
  }

  void run_applier(const std::stop_token& stop) {
    for (Lsn lsn = wal::kFirstLsn; !stop.stop_requested();) {
      wal.get_insert_watermark().wait_for(lsn + 1, make_deadline(5ms));
      const Lsn limit_lsn = wal.get_insert_watermark().get_lsn();
      if (limit_lsn <= lsn || is_apply_paused) {
        std::this_thread::sleep_for(100us);
        continue;
      }
      const wal::Batch batch = wal.read_batch(lsn, limit_lsn, size_t{1} << 20);
      for (auto records = batch.iterate_records(); const auto record = records.read_record();) {
        database->apply_record(*record);
        lsn = record->end_lsn;
      }
      database->publish_snapshot(lsn);
      for (int count = 0; count < 2 && !is_drain_paused; ++count) {
        database->drain_overlays();
      }
    }
  }

  std::unique_ptr<Transaction> begin_transaction(
      IsolationLevel level = IsolationLevel::kReadCommitted) {
    auto transaction = std::make_unique<Transaction>(*database, TransactionOptions{term, level});
    transaction->begin_statement();
    return transaction;
  }

  // Returns when the record is appended.
  std::future<SqlState> start_commit(Transaction& transaction) {
    const Lsn lsn = wal.get_insert_watermark().get_lsn();
    auto task = start_task([&] { transaction.commit(); });
    wal.get_insert_watermark().wait_for(lsn + 1);
    return task;
  }

  static void put_table(Transaction& transaction, const catalog::Table& definition) {
    transaction.get_schema_writer().change_catalog(
        std::array{catalog::make_put_change(definition)});
  }

  void commit_items(const Items& items) {
    auto transaction = begin_transaction();
    for (const Item& item : items) {
      transaction->get_writer().insert_row(table, make_row(item));
    }
    transaction->commit();
  }

  std::string make_key(int64_t id) const { return make_row_key(table, std::array{make_value(id)}); }

  void add_amount(Transaction& transaction, int64_t id, int64_t amount) {
    transaction.begin_statement();
    transaction.get_object_locker().lock_table(table.oid, LockMode::kRowExclusive);
    const LockedRow row = transaction.get_row_locker().lock_row(table, make_key(id)).value();
    Item item = make_item(row.values);
    item[2] += amount;
    transaction.get_writer().update_row(table, row, make_row(item));
  }

  Items scan_items(Transaction& transaction, const ScanRange& range = {}) {
    transaction.begin_statement();
    Items items;
    const auto scan = transaction.get_reader().open_scan(table, range);
    for (TableRow row; scan->read_row(row);) {
      items.push_back(make_item(row.values));
    }
    return items;
  }

  Items scan_committed_items() { return scan_items(*begin_transaction()); }

  catalog::Table table{
      .oid = 100,
      .schema_oid = catalog::kPublicSchemaOid,
      .name = "items",
      .storage_id = 101,
      .primary_key = catalog::Index{102, "items_pkey", 0, {1}, true},
      .indexes = {{103, "items_code_key", 104, {2}, true}, {105, "items_amount_idx", 106, {3}}}};
  TemporaryDirectory directory;
  wal::Wal wal{{directory.get_path() / "wal", size_t{1} << 20}};
  SpillOptions spill_options{directory.get_path() / "spill"};
  std::unique_ptr<storage::Store> store;
  std::optional<Database> database;
  Term term = 0;
  std::atomic<bool> is_apply_paused = false;
  std::atomic<bool> is_drain_paused = false;
  std::jthread applier;
};

}  // namespace walshift::transaction
