// Covers what the comparison with PostgreSQL (tests/integration/test_decoding.py) cannot: LSNs and
// intended differences.
#include "decoding/decoder.h"

#include <gmock/gmock.h>

#include "tests/unit/catalog/sample_objects.h"
#include "tests/unit/common/test_support.h"
#include "transaction/record/commit_record.h"
#include "types/row_codec.h"

namespace walshift::decoding {
namespace {

using catalog::kTableOid;
using types::Value;

const PluginOptions kPgoutputOptions = {{"proto_version", "1"},
                                        {"publication_names", "all_tables"}};

class DecoderTest : public testing::Test, public MessageSink {
 protected:
  DecoderTest() { put_object(1, catalog::make_orders_table()); }

  void put_object(Lsn lsn, auto object) {
    history.add_catalog(lsn, catalog::put_objects(history.get_catalog_at(lsn), std::move(object)));
  }

  // The result is valid until the next call.
  wal::Record make_insert_record(Lsn start_lsn, int row_count) {
    payload.clear();
    transaction::encode_header({.xid = 7}, payload);
    for (int id = 1; id <= row_count; ++id) {
      transaction::encode_entry(
          {transaction::EntryType::kInsert, kTableOid, "key",
           types::encode_row(types::Row{Value::from_integer(id), Value::from_text("placed")})},
          payload);
    }
    return {start_lsn, start_lsn + wal::kRecordHeaderSize + payload.size(),
            wal::RecordType::kRichTransaction, payload};
  }

  SqlState try_options(std::string_view plugin_name, const PluginOptions& options) {
    return capture_sql_state([&] { const Decoder decoder(history, plugin_name, options, *this); });
  }

  void write_message(Lsn lsn, Xid, std::string_view bytes, bool is_metadata) override {
    lsns.push_back(is_metadata ? kInvalidLsn : lsn);
    message_types += bytes.front();
    messages.emplace_back(bytes);
  }
  void report_warning(const Error&) override { ++warning_count; }

  catalog::History history;
  std::string payload;
  std::vector<Lsn> lsns;
  std::string message_types;
  std::vector<std::string> messages;
  int warning_count = 0;
};

TEST_F(DecoderTest, ChangesHaveDistinctLsnsThatConfirmNoCommit) {
  put_object(2, catalog::make_all_tables_publication());
  const wal::Record record = make_insert_record(1000, 2);
  Decoder(history, "pgoutput", kPgoutputOptions, *this).decode_record(record);
  EXPECT_EQ(message_types, "BRIIC");
  EXPECT_THAT(lsns, testing::ElementsAre(1001, kInvalidLsn, 1001, 1002, record.end_lsn));
}

TEST_F(DecoderTest, SlotOlderThanItsPublicationKeepsDecoding) {
  put_object(3000, catalog::make_all_tables_publication());
  Decoder decoder(history, "pgoutput", kPgoutputOptions, *this);
  for (const Lsn start_lsn : {1000, 2000, 3000}) {
    decoder.decode_record(make_insert_record(start_lsn, 1));
  }
  EXPECT_EQ(warning_count, 1);
  EXPECT_EQ(message_types, "BRIC");
}

TEST_F(DecoderTest, RepeatsRelationOnlyIfItChanged) {
  put_object(2, catalog::make_all_tables_publication());
  put_object(2000, catalog::Schema{30000, "unrelated"});
  catalog::Table table = catalog::make_orders_table();
  table.name = "shipments";
  put_object(3000, table);
  Decoder decoder(history, "pgoutput", kPgoutputOptions, *this);
  for (const Lsn start_lsn : {1000, 2000, 3000}) {
    decoder.decode_record(make_insert_record(start_lsn, 1));
  }
  EXPECT_EQ(message_types, "BRICBICBRIC");
}

TEST_F(DecoderTest, RowHasTheColumnsOfAllPublicationsThatSelectIt) {
  put_object(2, catalog::Publication{.oid = 1, .name = "a", .tables = {{0, kTableOid, {1}}}});
  put_object(3, catalog::Publication{.oid = 2, .name = "b", .tables = {{0, kTableOid, {2}}}});
  Decoder decoder(history, "pgoutput", {{"proto_version", "1"}, {"publication_names", "a,b"}},
                  *this);
  decoder.decode_record(make_insert_record(1000, 1));
  ASSERT_EQ(message_types, "BRIC");
  EXPECT_TRUE(messages[2].ends_with(std::string("N\0\2t\0\0\0\0011t\0\0\0\6placed", 20)));
  EXPECT_EQ(capture_sql_state([&] { decoder.check_start(1000); }), "0A000");
}

TEST_F(DecoderTest, RejectsLeanTransaction) {
  Decoder decoder(history, "test_decoding", {}, *this);
  EXPECT_EQ(capture_sql_state(
                [&] { decoder.decode_record({10, 20, wal::RecordType::kLeanTransaction}); }),
            "XX000");
  EXPECT_TRUE(messages.empty());
}

TEST_F(DecoderTest, ValidatesOptions) {
  const auto try_pgoutput = [&](std::string version, PluginOption option) {
    return try_options("pgoutput",
                       {{"proto_version", version}, {"publication_names", "a"}, option});
  };
  EXPECT_EQ(try_options("missing", {}), "58P01");
  EXPECT_EQ(try_options("pgoutput", {}), "22023");
  EXPECT_EQ(try_pgoutput("4", {"streaming", "parallel"}), "00000");
  EXPECT_EQ(try_pgoutput("1", {"streaming", "on"}), "55000");
  EXPECT_EQ(try_pgoutput("5", {"origin", "any"}), "0A000");
  EXPECT_EQ(try_pgoutput("3", {"two_phase", "on"}), "0A000");
  EXPECT_EQ(try_pgoutput("1", {"proto_version", "1"}), "42601");
  EXPECT_EQ(try_options("test_decoding", {{"include-xids", "maybe"}}), "22023");
  EXPECT_EQ(try_options("wal2json", {{"format-version", "3"}}), "0A000");
  EXPECT_EQ(try_options("wal2json", {{"add-tables", "orders"}}), "42602");
}

}  // namespace
}  // namespace walshift::decoding
