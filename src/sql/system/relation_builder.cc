#include "sql/system/relation_builder.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/check.h"
#include "sql/functions/registry.h"
#include "sql/system/column_index.h"
#include "sql/virtual_table.h"
#include "transaction/transaction.h"
#include "types/format.h"

namespace walshift::sql::system {
namespace {

// The parsed form of a RelationDefinition.
struct Relation {
  explicit Relation(const RelationDefinition& definition) : add_rows(definition.add_rows) {
    for (const auto column : absl::StrSplit(std::string(definition.columns), ' ')) {
      const std::vector<std::string> parts = absl::StrSplit(column, absl::ByAnyChar(":="));
      const types::Type type = types::resolve_type(parts.at(1));
      const KeyRole role = parts[0].starts_with('*')   ? KeyRole::kRelation
                           : parts[0].starts_with('^') ? KeyRole::kSchema
                                                       : KeyRole::kNone;
      columns.push_back({parts[0].substr(role != KeyRole::kNone ? 1 : 0), type, role});
      defaults.push_back(parts.size() > 2 ? types::parse_text(parts[2], type) : types::Value());
    }
  }

  VirtualRows read_rows(SessionContext& session, std::span<const types::Value> arguments) const {
    const catalog::CatalogPtr catalog = session.get_transaction().get_catalog();
    return read_selected_rows(session, *catalog, arguments, {});
  }

  VirtualRows read_selected_rows(SessionContext& session, const catalog::Catalog& catalog,
                                 std::span<const types::Value> arguments,
                                 std::span<const VirtualKey> keys) const {
    if (add_rows == nullptr) {
      return {};
    }
    const RelationSelection selection(catalog, keys);
    RowBuilder builder(columns, defaults, session, arguments, selection);
    add_rows(catalog, builder);
    return builder.release_rows();
  }

  std::vector<VirtualColumn> columns;
  types::Row defaults;
  decltype(RelationDefinition::add_rows) add_rows;
};

}  // namespace

std::vector<const VirtualTable*> RowBuilder::list_virtual_tables() const {
  std::vector<const VirtualTable*> tables;
  for (const auto& [name, table] : session_.get_virtual_tables().get_tables()) {
    if (selection_.selects_virtual_table(table)) {
      tables.push_back(&table);
    }
  }
  return tables;
}

uint32_t RowBuilder::get_frozen_xid() const {
  return static_cast<uint32_t>(session_.get_transaction().get_context().get_reference_xid());
}

void RowBuilder::add_row(std::initializer_list<Assignment> assignments) {
  rows_.push_back(defaults_);
  update_last_row(assignments);
}

void RowBuilder::update_last_row(std::initializer_list<Assignment> assignments) {
  for (const auto& [column_name, cell] : assignments) {
    const auto column = std::ranges::find(columns_, column_name, &VirtualColumn::name);
    WALSHIFT_CHECK(column != columns_.end());
    rows_.back()[column - columns_.begin()] = cell.value;
  }
}

void add_relations(VirtualTableRegistry& registry, std::string_view schema_name,
                   std::initializer_list<RelationDefinition> definitions) {
  for (const RelationDefinition& definition : definitions) {
    const auto relation = std::make_shared<const Relation>(definition);
    registry.add_table(
        {std::string(schema_name), std::string(definition.name), definition.oid, relation->columns,
         [relation](SessionContext& session) { return relation->read_rows(session, {}); },
         [relation](SessionContext& session, const catalog::Catalog& catalog,
                    std::span<const VirtualKey> keys) {
           return relation->read_selected_rows(session, catalog, {}, keys);
         }});
  }
}

void add_table_function(FunctionRegistry& registry, const RelationDefinition& definition,
                        std::vector<FunctionParameter> parameters) {
  const Relation relation(definition);
  Function function{.name = std::string(definition.name),
                    .parameters = std::move(parameters),
                    .volatility = Volatility::kVolatile,
                    .is_strict = false,
                    .generate = [relation](const FunctionCall& call) {
                      return make_row_generator(relation.read_rows(call.session, call.arguments));
                    }};
  for (const VirtualColumn& column : relation.columns) {
    function.output_columns.push_back({column.name, column.type.oid});
  }
  registry.add_function(std::move(function));
}

void visit_column_oids(const catalog::Catalog& catalog, const RowBuilder& rows,
                       const std::function<void(const catalog::Table&, Oid first_oid)>& visitor) {
  const auto index = ColumnIndex::get_for_catalog(catalog);
  for (const auto& [oid, table] : rows.list_tables()) {
    visitor(*table, index->get_column_oid(oid, 1));
  }
}

const catalog::Catalog& get_session_catalog(SessionContext& session) {
  return *session.get_transaction().get_catalog();
}

}  // namespace walshift::sql::system
