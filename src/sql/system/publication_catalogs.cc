// The catalogs and functions that describe publications.
#include "sql/functions/registry.h"
#include "sql/system/relation_builder.h"
#include "transaction/transaction.h"

namespace walshift::sql::system {
namespace {

using catalog::Catalog;

struct PublishedTable {
  const catalog::Table* table;
  std::vector<catalog::AttributeNumber> columns;
  types::Value row_filter;
};

types::Value get_row_filter(const catalog::PublicationTable& entry) {
  return make_nullable(!entry.row_filter.empty(), entry.row_filter);
}

std::vector<PublishedTable> list_published_tables(const Catalog& catalog,
                                                  const catalog::Publication& publication) {
  std::vector<PublishedTable> tables;
  for (const auto& [oid, table] : iterate_with_yields(catalog.list_tables())) {
    if (find_published_table(catalog, publication, *table) != table.get()) {
      continue;
    }
    const catalog::PublicationTable* entry =
        publication.includes_schema(table->schema_oid) ? nullptr : publication.find_table(oid);
    tables.push_back(entry == nullptr
                         ? PublishedTable{table.get()}
                         : PublishedTable{table.get(), entry->columns, get_row_filter(*entry)});
  }
  for (auto& [table, columns, row_filter] : iterate_with_yields(tables)) {
    const bool has_all_columns = columns.empty();
    for (const catalog::Column& column : table->columns) {
      if (has_all_columns && publication.includes_by_default(column)) {
        columns.push_back(column.number);
      }
    }
  }
  return tables;
}

const auto& get_current_publications(const Catalog& catalog, const RowBuilder& rows) {
  rows.get_session().check_publications_are_current();
  return catalog.get_publications();
}

void add_publication_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, publication] : get_current_publications(catalog, rows)) {
    const catalog::PublishedActions& actions = publication->actions;
    rows.add_row({{"oid", oid},
                  {"pubname", publication->name},
                  {"pubowner", get_owner_oid(catalog, oid)},
                  {"puballtables", publication->has_all_tables},
                  {"pubinsert", actions.has_insert},
                  {"pubupdate", actions.has_update},
                  {"pubdelete", actions.has_delete},
                  {"pubtruncate", actions.has_truncate},
                  {"pubgencols", publication->has_generated_columns ? 's' : 'n'},
                  {"pubviaroot", publication->is_via_partition_root}});
  }
}

void add_member_table_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, publication] : get_current_publications(catalog, rows)) {
    for (const catalog::PublicationTable& entry : iterate_with_yields(publication->tables)) {
      rows.add_row({{"oid", entry.oid},
                    {"prpubid", oid},
                    {"prrelid", entry.table_oid},
                    {"prqual", get_row_filter(entry)},
                    {"prattrs", make_nullable(!entry.columns.empty(), Cell(entry.columns, 0))}});
    }
  }
}

void add_member_schema_rows(const Catalog& catalog, RowBuilder& rows) {
  Oid entry_oid = UINT32_MAX;  // An entry has no stored OID.
  for (const auto& [oid, publication] : get_current_publications(catalog, rows)) {
    for (const Oid schema_oid : publication->schema_oids) {
      rows.add_row({{"oid", --entry_oid}, {"pnpubid", oid}, {"pnnspid", schema_oid}});
    }
  }
}

void add_published_table_rows(const Catalog& catalog, RowBuilder& rows) {
  for (const auto& [oid, publication] : get_current_publications(catalog, rows)) {
    for (const auto& [table, columns, row_filter] :
         iterate_with_yields(list_published_tables(catalog, *publication))) {
      rows.add_row({{"pubname", publication->name},
                    {"schemaname", catalog.find_schema(table->schema_oid)->name},
                    {"tablename", table->name},
                    {"attnames", table->get_column_names(columns)},
                    {"rowfilter", row_filter.is_null()
                                      ? row_filter
                                      : types::Value::from_text(display_expressions(
                                            row_filter.get_text(), table,
                                            make_display_options(catalog, rows.get_session())))}});
    }
  }
}

RowGenerator generate_published_tables(const FunctionCall& call) {
  call.session.check_publications_are_current();
  const catalog::CatalogPtr shared_catalog = call.session.get_transaction().get_catalog();
  const Catalog& catalog = *shared_catalog;
  std::vector<types::Row> rows;
  for (const types::Value& name : call.arguments) {
    const std::string_view text = name.is_null() ? "" : name.get_text();
    const catalog::Publication* publication = catalog.find_publication(text);
    if (publication == nullptr) {
      throw Error(sql_state::kUndefinedObject, "publication \"{}\" does not exist", text);
    }
    for (const auto& [table, columns, row_filter] :
         iterate_with_yields(list_published_tables(catalog, *publication))) {
      rows.push_back({Cell(publication->oid).value, Cell(table->oid).value, Cell(columns, 0).value,
                      row_filter});
    }
  }
  // The changes of a partition arrive under the name of the highest published table.
  std::set<Oid> oids;
  for (const types::Row& row : rows) {
    oids.insert(static_cast<Oid>(row[1].get_integer()));
  }
  std::erase_if(rows, [&](const types::Row& row) {
    return std::ranges::count_if(
               catalog.list_lineage(*catalog.find_table(static_cast<Oid>(row[1].get_integer()))),
               [&](const catalog::Table* table) { return oids.contains(table->oid); }) > 1;
  });
  return make_row_generator(std::move(rows));
}

}  // namespace

void add_publication_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions) {
  add_relations(
      tables, "pg_catalog",
      {
          {"pg_publication", kPublicationCatalogOid,
           "oid:oid pubname:name pubowner:oid=10 puballtables:bool pubinsert:bool pubupdate:bool "
           "pubdelete:bool pubtruncate:bool pubviaroot:bool pubgencols:char",
           add_publication_rows},
          {"pg_publication_rel", kPublicationTableCatalogOid,
           "oid:oid prpubid:oid prrelid:oid prqual:pg_node_tree prattrs:int2vector",
           add_member_table_rows},
          {"pg_publication_namespace", 6237, "oid:oid pnpubid:oid pnnspid:oid",
           add_member_schema_rows},
          {"pg_publication_tables", kInvalidOid,
           "pubname:name schemaname:name tablename:name attnames:_name rowfilter:text",
           add_published_table_rows},
      });
  functions.add_function({.name = "pg_get_publication_tables",
                          .parameters = {types::kText},
                          .output_columns = {{"pubid", types::kOid},
                                             {"relid", types::kOid},
                                             {"attrs", types::kInt2Vector},
                                             {"qual", types::kPgNodeTree}},
                          .volatility = Volatility::kStable,
                          .is_variadic = true,
                          .generate = generate_published_tables});
}

}  // namespace walshift::sql::system
