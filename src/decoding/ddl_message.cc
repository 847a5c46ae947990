#include "decoding/ddl_message.h"

#include <algorithm>

#include "decoding/json_writer.h"
#include "decoding/table_selection.h"
#include "runtime/task.h"
#include "types/row_codec.h"

namespace walshift::decoding {
namespace {

void write_optional(JsonWriter& json, const std::optional<std::string>& text) {
  text ? json.write_string(*text) : json.write_token("null");
}

void write_column(JsonWriter& json, const DecoderEnvironment& environment,
                  const catalog::Catalog& catalog, const catalog::Table& table,
                  const catalog::Column& column) {
  json.begin_object();
  json.write_key("number").write_integer(column.number);
  json.write_key("name").write_string(column.name);
  json.write_key("type").write_string(catalog.format_exact_type(column.type, {}));
  json.write_key("not_null").write_boolean(column.is_not_null);
  write_optional(json.write_key("default"), environment.format_default(catalog, column));
  if (const types::Value value = types::decode_field(table.missing_values, column.number);
      !value.is_null()) {
    json.write_key("missing_value")
        .write_string(types::format_text(value, column.type.oid, environment.format_options));
  }
  if (const catalog::Enum* type = catalog.find_enum(types::get_scalar_type(column.type.oid))) {
    json.write_key("labels").begin_array();
    for (const catalog::EnumLabel& label : type->labels) {
      json.write_string(label.name);
    }
    json.end_array();
  }
  json.end_object();
}

// Returns "null" for a table that does not exist or is not selected.
std::string describe_table(const DecoderEnvironment& environment, const catalog::Catalog& catalog,
                           const TableSelection& selection, const catalog::Table* table) {
  const std::vector<PublicationRule> rules =
      table != nullptr && &selection.get_published_table(*table) == table
          ? selection.list_rules(*table)
          : std::vector<PublicationRule>();
  if (rules.empty()) {
    return "null";
  }
  std::string text;
  JsonWriter json(text, /*is_pretty=*/false, [] {});
  json.begin_object();
  json.write_key("schema").write_string(catalog.find_schema(table->schema_oid)->name);
  json.write_key("name").write_string(table->name);
  json.write_key("columns").begin_array();
  for (const catalog::Column& column : table->columns) {
    if (!column.is_dropped && std::ranges::any_of(rules, [&](const PublicationRule& rule) {
          return rule.includes_column(column.number);
        })) {
      write_column(json, environment, catalog, *table, column);
    }
  }
  json.end_array();
  json.write_key("primary_key").begin_array();
  if (table->primary_key) {
    for (const catalog::AttributeNumber number : table->primary_key->columns) {
      json.write_integer(number);
    }
  }
  json.end_array();
  json.write_key("replica_identity")
      .write_string(std::string(1, static_cast<char>(table->replica_identity)));
  json.write_key("row_filters").begin_array();
  if (std::ranges::none_of(rules, &std::string::empty, &PublicationRule::row_filter)) {
    for (const PublicationRule& rule : rules) {
      json.write_string(rule.row_filter);
    }
  }
  json.end_array();
  json.end_object();
  return text;
}

}  // namespace

void DdlMessageBuilder::add_changes(const catalog::CatalogPtr& old_catalog,
                                    const catalog::CatalogPtr& catalog,
                                    std::span<const catalog::Change> changes, Lsn lsn) {
  if (!has_changes()) {
    old_catalog_ = old_catalog;
  }
  catalog_ = catalog;
  affected_oids_.merge(list_affected_oids(*old_catalog, *catalog, changes));
  last_lsn_ = lsn;
}

void DdlMessageBuilder::add_truncation(std::span<const Oid> table_oids) {
  if (has_changes()) {
    truncated_oids_.insert(table_oids.begin(), table_oids.end());
  }
}

std::string DdlMessageBuilder::take_message() {
  const catalog::CatalogPtr old_catalog = std::exchange(old_catalog_, nullptr);
  const catalog::CatalogPtr catalog = std::exchange(catalog_, nullptr);
  const std::set<Oid> truncated_oids = std::exchange(truncated_oids_, {});
  const TableSelection old_selection(selection_, *old_catalog);
  const TableSelection selection(selection_, *catalog);
  std::string text;
  JsonWriter json(text, /*is_pretty=*/false, [] {});
  for (const Oid oid : std::exchange(affected_oids_, {})) {
    runtime::yield_if_due();
    const catalog::Table* old_table = old_catalog->find_table(oid);
    const catalog::Table* table = catalog->find_table(oid);
    const std::string before = describe_table(environment_, *old_catalog, old_selection, old_table);
    const std::string after = describe_table(environment_, *catalog, selection, table);
    const char* action =
        before == "null"  ? (old_table == nullptr ? "create" : "publish")
        : after == "null" ? (table == nullptr ? "drop" : "unpublish")
        : table->storage_id != old_table->storage_id && !truncated_oids.contains(oid) ? "rewrite"
                                                                                      : "alter";
    if (before == after && action != std::string_view("rewrite")) {
      continue;
    }
    if (text.empty()) {
      json.begin_object();
      json.write_key("tables").begin_array();
    }
    json.begin_object();
    json.write_key("action").write_string(action);
    json.write_key("oid").write_integer(oid);
    json.write_key("before").write_token(before);
    json.write_key("after").write_token(after);
    json.end_object();
  }
  if (!text.empty()) {
    json.end_array();
    json.end_object();
  }
  return text;
}

}  // namespace walshift::decoding
