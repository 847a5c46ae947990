#include "tests/unit/transaction/database_fixture.h"

namespace walshift::transaction {
namespace {

// The key is the size of the text in the last column, plus `offset`.
class SizeEvaluator final : public IndexEvaluator {
 public:
  std::optional<RowValues> evaluate_key(const catalog::Table&, const catalog::Index&,
                                        const RowValues& row) override {
    return RowValues{make_value(std::ssize(row.back().get_bytes()) + offset)};
  }

  bool may_have_outdated_keys(const catalog::Table&, const catalog::Index&) override {
    return offset != 0;
  }

  int64_t offset = 0;
};

class OutdatedKeysTest : public DatabaseFixture {
 protected:
  OutdatedKeysTest() {
    EXPECT_EQ(wal.append_cluster_version(kFormatVersion4, term).status,
              wal::AppendStatus::kAppended);
    auto transaction = begin_transaction();
    put_table(*transaction, documents);
    transaction->commit();
  }

  SqlState insert_document(int64_t id, size_t size) {
    return capture_sql_state([&] {
      Transaction transaction(*database, {.term = term, .index_evaluator = &evaluator});
      transaction.begin_statement();
      transaction.get_writer().insert_row(
          documents, {make_value(id), types::Value::from_text(std::string(size, 'x'))});
      transaction.commit();
    });
  }

  SizeEvaluator evaluator;
  const catalog::Table documents{.oid = 200,
                                 .schema_oid = catalog::kPublicSchemaOid,
                                 .name = "documents",
                                 .storage_id = 201,
                                 .columns = {{"id", 1, types::kInt8}, {"body", 2, types::kText}},
                                 .primary_key = catalog::Index{202, "documents_pkey", 0, {1}, true},
                                 .indexes = {{.oid = 203,
                                              .name = "document_sizes",
                                              .storage_id = 204,
                                              .columns = {0},
                                              .is_unique = true,
                                              .elements = {{"length(body)", types::kInt8}},
                                              .expression_columns = {2}}}};
};

TEST_F(OutdatedKeysTest, ComputesMissingKeysFromExternalValues) {
  ASSERT_EQ(insert_document(1, 5000), sql_state::kSuccessfulCompletion);
  RowValues values;
  ASSERT_TRUE(begin_transaction()->get_reader().read_row(
      documents, make_row_key(documents, std::array{make_value(1)}), values));
  ASSERT_TRUE(values.back().is_external());

  evaluator.offset = 1;  // The row now has the key 5001, and its entry has 5000.
  EXPECT_EQ(insert_document(2, 5000), sql_state::kUniqueViolation);
  EXPECT_EQ(insert_document(3, 4999), sql_state::kSuccessfulCompletion);
}

}  // namespace
}  // namespace walshift::transaction
