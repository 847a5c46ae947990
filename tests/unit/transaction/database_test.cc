#include "tests/unit/transaction/database_fixture.h"

namespace walshift::transaction {
namespace {

using testing::ElementsAre;

class DatabaseTest : public DatabaseFixture {
 protected:
  std::vector<EntryType> commit_and_list_entries(Transaction& transaction,
                                                 wal::RecordType expected_type) {
    if (expected_type == wal::RecordType::kRichTransaction) {
      transaction.get_context().get_xid();  // Its reservation must precede start_lsn.
    }
    const Lsn start_lsn = wal.get_insert_watermark().get_lsn();
    const wal::Batch batch = wal.read_batch(start_lsn, transaction.commit(), 1);
    const wal::Record record = batch.iterate_records().read_record().value();
    EXPECT_EQ(record.type, expected_type);
    std::vector<EntryType> entry_types;
    CommitRecordReader reader(record.payload, record.type == wal::RecordType::kRichTransaction);
    while (const auto entry = reader.read_entry()) {
      entry_types.push_back(entry->type);
    }
    return entry_types;
  }
};

TEST_F(DatabaseTest, LeanRecordHasNetEffectAndRejectedOneIsEncodedRich) {
  table.indexes.clear();
  commit_items({{1, 1, 0}});
  const auto make_changes = [&] {
    auto transaction = begin_transaction();
    add_amount(*transaction, 1, 1);
    transaction->get_writer().insert_row(table, make_row({2, 2, 0}));
    transaction->get_writer().emit_message({true, "prefix", "content"});
    add_amount(*transaction, 1, 1);
    transaction->get_writer().delete_row(
        table, *transaction->get_row_locker().lock_row(table, make_key(2)));
    return transaction;
  };
  EXPECT_THAT(commit_and_list_entries(*make_changes(), wal::RecordType::kLeanTransaction),
              ElementsAre(EntryType::kPatch));
  wal.set_barrier(true);
  EXPECT_THAT(commit_and_list_entries(*make_changes(), wal::RecordType::kRichTransaction),
              ElementsAre(EntryType::kUpdate, EntryType::kInsert, EntryType::kMessage,
                          EntryType::kUpdate, EntryType::kDelete));
  EXPECT_EQ(wal.get_barrier_rejection_count(), 1);
  EXPECT_EQ(scan_committed_items(), (Items{{1, 1, 4}}));
}

TEST(CommitRecordTest, RejectsMalformedPayload) {
  for (const std::string_view payload : {"\x7F", "\x01\x05key"}) {
    EXPECT_EQ(capture_sql_state([&] { CommitRecordReader(payload, false).read_entry(); }), "XX001");
  }
}

TEST_F(DatabaseTest, ScanDoesNotSeeTheWritesOfItsStatement) {
  table.primary_key.reset();
  auto transaction = begin_transaction();
  transaction->get_writer().insert_row(table, make_row({1, kNull, 0}));
  for (int round = 0; round < 3; ++round) {
    transaction->begin_statement();
    const auto scan = transaction->get_reader().open_scan(table);
    for (TableRow row; scan->read_row(row);) {
      transaction->get_writer().insert_row(table, row.values);
    }
  }
  transaction->commit();
  EXPECT_EQ(scan_committed_items().size(), 8);
}

TEST_F(DatabaseTest, SequenceNeverRepeatsAcrossTerms) {
  const catalog::Sequence sequence{.name = "numbers", .counter_id = 200, .maximum_value = 100000};
  int64_t last_value = 0;
  for (const int count : {1, 32, 33, 500, 1}) {
    for (int index = 0; index < count; ++index) {
      const int64_t value = begin_transaction()->get_sequences().advance_sequence(sequence);
      ASSERT_TRUE(index == 0 ? value > last_value : value == last_value + 1);
      last_value = value;
    }
    start_next_term();
  }
  begin_transaction()->get_sequences().set_sequence(sequence, 100000, false);
  open_database();
  EXPECT_EQ(begin_transaction()->get_sequences().advance_sequence(sequence), 100000);
  EXPECT_EQ(
      capture_sql_state([&] { begin_transaction()->get_sequences().advance_sequence(sequence); }),
      "2200H");
}

TEST_F(DatabaseTest, ExportedSnapshotSurvivesTruncation) {
  commit_items({{1, 1, 0}});
  auto exporter = begin_transaction(IsolationLevel::kRepeatableRead);
  const std::string name = exporter->get_visibility().export_snapshot();
  catalog::Table truncated_table = table;
  truncated_table.storage_id = 300;
  auto truncation = begin_transaction();
  put_table(*truncation, truncated_table);
  truncation->commit();
  RowValues values;
  EXPECT_FALSE(begin_transaction()->get_reader().read_row(table, make_key(1), values));

  auto importer = std::make_unique<Transaction>(
      *database, TransactionOptions{term, IsolationLevel::kRepeatableRead});
  importer->get_visibility().import_snapshot(database->find_exported_snapshot(name));
  exporter->rollback();
  EXPECT_EQ(capture_sql_state([&] { database->find_exported_snapshot(name); }), "42704");
  EXPECT_EQ(scan_items(*importer), (Items{{1, 1, 0}}));
  EXPECT_EQ(capture_sql_state([&] { add_amount(*importer, 1, 1); }), "40001");
}

TEST_F(DatabaseTest, CatalogHistorySurvivesRestartAndDiscard) {
  std::vector<Lsn> lsns;
  for (const char* name : {"first", "second", "third"}) {
    table.name = name;
    auto transaction = begin_transaction();
    put_table(*transaction, table);
    lsns.push_back(transaction->commit());
  }
  const uint64_t version = database->get_catalog()->get_version();
  database->discard_catalog_history(lsns[1]);
  commit_items({{1, 1, 0}});
  store->flush();
  open_database();
  const catalog::History& history = database->get_catalog_history();
  EXPECT_EQ(capture_sql_state([&] { history.get_catalog_at(lsns[0]); }), "55000");
  EXPECT_EQ(history.get_catalog_at(lsns[1])->find_table(table.oid)->name, "second");
  EXPECT_EQ(history.get_catalog_at(lsns[2])->find_table(table.oid)->name, "third");
  EXPECT_EQ(database->get_catalog()->get_version(), version);
}

TEST_F(DatabaseTest, StandbyTransactionCannotWrite) {
  EXPECT_EQ(capture_sql_state([&] {
              std::make_unique<Transaction>(*database, TransactionOptions{})
                  ->get_writer()
                  .insert_row(table, make_row({1, 1, 0}));
            }),
            "25006");
}

}  // namespace
}  // namespace walshift::transaction
