#include <gmock/gmock.h>

#include "catalog/history.h"
#include "tests/unit/catalog/sample_objects.h"
#include "tests/unit/common/test_support.h"
#include "types/row_codec.h"

namespace walshift::catalog {
namespace {

using types::Value;

class CatalogTest : public testing::Test {
 protected:
  Table table = make_orders_table();
  const CatalogPtr initial = Catalog::create_initial();
  const CatalogPtr catalog = put_objects(initial, table);
};

TEST_F(CatalogTest, ChangesLeaveEarlierVersionsIntact) {
  table.name = "shipments";
  const CatalogPtr renamed = put_objects(catalog, table);
  EXPECT_EQ(initial->find_table(kTableOid), nullptr);
  EXPECT_EQ(catalog->find_table(kTableOid)->name, "orders");
  EXPECT_EQ(renamed->find_table(kPublicSchemaOid, "orders"), nullptr);
  EXPECT_EQ(renamed->find_relation(kPublicSchemaOid, "orders_pkey").table->name, "shipments");
  EXPECT_EQ(renamed->get_version(), 2);
}

TEST_F(CatalogTest, ResolvesNamesThroughSearchPath) {
  const std::string search_path[] = {"missing", "public"};
  EXPECT_TRUE(catalog->resolve_relation("", "orders", search_path).is_table());
  EXPECT_FALSE(catalog->resolve_relation("", "orders", {}));
  EXPECT_FALSE(catalog->resolve_relation("missing", "orders", search_path));
}

TEST_F(CatalogTest, ListsStorageOfDroppedTableAndIndexes) {
  const Change changes[] = {make_drop_change(kTableOid)};
  EXPECT_THAT(catalog->list_dropped_storage_ids(changes, *catalog->apply_changes(changes)),
              testing::UnorderedElementsAre(table.storage_id, table.indexes[0].storage_id));
}

TEST_F(CatalogTest, DecodesOldRowWithAddedAndDroppedColumns) {
  const std::string row =
      types::encode_row(types::Row{Value::from_integer(1), Value::from_text("placed")});
  table.columns[1].is_dropped = true;
  table.columns.push_back({"priority", 3, types::kInt4});
  types::append_field(table.missing_values, 3, Value::from_integer(7));
  types::Row values;
  EXPECT_FALSE(table.decode_row(row, values));
  EXPECT_EQ(values, (types::Row{Value::from_integer(1), {}, Value::from_integer(7)}));
  EXPECT_FALSE(table.decode_row(types::encode_row(types::Row(3)), values));
  EXPECT_TRUE(values[2].is_null());
}

// A member of version 3 stops its replay at an unknown field.
TEST_F(CatalogTest, Version3HasNoLaterField) {
  Schema schema{30000, "sales"};
  Role role{30001, "reader"};
  Publication publication = make_all_tables_publication();
  const auto encode_objects = [&](FormatVersion version) {
    std::string encoded;
    ByteWriter writer(encoded);
    encode_changes(std::vector{make_put_change(table), make_put_change(schema),
                               make_put_change(role), make_put_change(publication)},
                   version, writer);
    return encoded;
  };
  const std::string version_3 = encode_objects(kFormatVersion3);
  const std::string version_4 = encode_objects(kFormatVersion4);
  table.columns[0].is_reservable = true;
  table.columns[1].generation_expression = "id";
  table.columns[1].generation_columns = {1};
  schema.extensions.emplace_back();
  role.settings.emplace_back();
  role.default_grants.emplace_back();
  publication.has_generated_columns = true;
  EXPECT_EQ(encode_objects(kFormatVersion3), version_3);
  EXPECT_NE(encode_objects(kFormatVersion4), version_4);
}

TEST_F(CatalogTest, RejectsEveryTruncatedEncoding) {
  for (const FormatVersion version : {kFormatVersion1, kNewestFormatVersion}) {
    std::string encoded;
    ByteWriter writer(encoded);
    encode_changes(
        std::vector{make_put_change(table), make_put_change(make_all_tables_publication())},
        version, writer);
    for (size_t size = 0; size <= encoded.size(); ++size) {
      ByteReader reader(std::string_view(encoded).substr(0, size));
      EXPECT_EQ(capture_sql_state([&] { decode_changes(reader); }),
                size < encoded.size() ? "XX001" : "00000");
    }
  }
}

TEST_F(CatalogTest, HistoryDiscardsAndRestoresVersions) {
  History history;
  history.add_catalog(100, catalog);
  history.add_catalog(200, put_objects(catalog, make_all_tables_publication()));
  history.discard_before(150);
  EXPECT_EQ(capture_sql_state([&] { history.get_catalog_at(99); }), "55000");
  EXPECT_EQ(history.get_catalog_at(199)->find_publication("all_tables"), nullptr);

  History restored;
  restored.restore(history.encode(250, kNewestFormatVersion));
  EXPECT_NE(restored.get_catalog_at(200)->find_publication("all_tables"), nullptr);
  EXPECT_TRUE(restored.get_catalog_at(200)->find_relation(kPublicSchemaOid, "orders_status_idx"));
  EXPECT_EQ(restored.get_catalog_at(200)->get_version(), 2);
}

TEST_F(CatalogTest, PublishedUpdateRequiresReplicaIdentity) {
  Publication publication = make_all_tables_publication();
  const auto check_update = [&] {
    return capture_sql_state([&] {
      check_replica_identity(*put_objects(catalog, publication), table, RowOperation::kUpdate);
    });
  };
  EXPECT_EQ(check_update(), "00000");
  table.replica_identity = ReplicaIdentity::kNothing;
  EXPECT_EQ(check_update(), "55000");
  publication.actions.has_update = false;
  EXPECT_EQ(check_update(), "00000");
}

}  // namespace
}  // namespace walshift::catalog
