#include "decoding/table_selection.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <functional>
#include <set>

#include "types/identifier.h"
#include "types/row_codec.h"

namespace walshift::decoding {
namespace {

constexpr const char* kPublicationNames = "publication_names";

bool has_column(const catalog::Table& table, catalog::AttributeNumber number) {
  return std::cmp_less_equal(number, table.columns.size()) && !table.get_column(number).is_dropped;
}

// Returns the row filter of each rule, with those of its columns that `other_table` has too.
auto list_contents(std::vector<PublicationRule> rules, const catalog::Table& other_table) {
  std::set<std::pair<std::string, std::vector<catalog::AttributeNumber>>> contents;
  for (PublicationRule& rule : rules) {
    std::erase_if(rule.columns, [&](auto number) { return !has_column(other_table, number); });
    contents.emplace(std::move(rule.row_filter), std::move(rule.columns));
  }
  return contents;
}

// Returns the row filters of the rules that publish `action`.
std::set<std::string_view> list_row_filters(const std::vector<PublicationRule>& rules,
                                            bool catalog::PublishedActions::* action) {
  std::set<std::string_view> row_filters;
  for (const PublicationRule& rule : rules) {
    if (rule.actions.*action) {
      row_filters.insert(rule.row_filter);
    }
  }
  return row_filters;
}

}  // namespace

slot::SelectionOptions make_selection_options(const PluginOptions& options) {
  slot::SelectionOptions selection;
  for (const auto& [name, value] : options) {
    if (name == kPublicationNames) {
      std::set<std::string> publication_names;
      for (const std::string& publication : types::split_identifiers(value.value_or(""), ',')) {
        publication_names.insert(types::quote_identifier(publication));
      }
      selection[name] = absl::StrJoin(publication_names, ",");
    } else if (name == "add-tables" || name == "filter-tables") {
      selection[name] = value.value_or("");
    }
  }
  return selection;
}

std::set<Oid> list_affected_oids(const catalog::Catalog& old_catalog,
                                 const catalog::Catalog& catalog,
                                 std::span<const catalog::Change> changes) {
  std::set<Oid> oids;
  bool affects_all_tables = catalog.get_publications_id() != old_catalog.get_publications_id();
  for (const catalog::Change& change : changes) {
    oids.insert(change.oid);
    const catalog::Table* old_table = old_catalog.find_table(change.oid);
    if (const catalog::Table* table = catalog.find_table(change.oid);
        table != nullptr && old_table != nullptr &&
        table->partition_bound.has_value() != old_table->partition_bound.has_value()) {
      for (const catalog::TablePtr& partition : catalog.list_tree_tables(change.oid)) {
        oids.insert(partition->oid);
      }
    }
    affects_all_tables |= std::holds_alternative<catalog::SchemaPtr>(change.object) ||
                          std::holds_alternative<catalog::EnumPtr>(change.object);
  }
  if (affects_all_tables) {
    for (const auto& [oid, table] : catalog.list_tables()) {
      oids.insert(oid);
    }
  }
  return oids;
}

TableSelection::TableSelection(const slot::SelectionOptions& options,
                               const catalog::Catalog& catalog)
    : catalog_(catalog) {
  if (const auto names = options.find(kPublicationNames); names != options.end()) {
    publications_.emplace();
    for (const std::string& name : types::split_identifiers(names->second, ',')) {
      if (const catalog::Publication* publication = catalog.find_publication(name)) {
        publications_->add_publication(*publication);
      }
    }
    return;
  }
  PluginOptions plugin_options;
  for (const auto& [name, value] : options) {
    plugin_options.push_back({name, value});
  }
  name_filter_ = Wal2jsonSettings(plugin_options).tables;
}

std::vector<PublicationRule> TableSelection::list_rules(const catalog::Table& table) const {
  if (publications_) {
    return publications_->list_rules(catalog_, table);
  }
  if (!table.has_rows() || table.is_unlogged) {
    return {};
  }
  return std::vector<PublicationRule>(
      name_filter_.accepts_name({catalog_.find_schema(table.schema_oid)->name, table.name}) ? 1
                                                                                            : 0);
}

std::vector<Oid> TableSelection::list_selected_leaves(Oid table_oid) const {
  std::vector<Oid> oids;
  for (const catalog::TablePtr& table : catalog_.list_tree_tables(table_oid)) {
    if (contains(*table)) {
      oids.push_back(table->oid);
    }
  }
  return oids;
}

// A consumer keeps the rows of a detached partition, so those are not new when it returns.
bool TableSelection::has_attached_rows(const catalog::Table& table,
                                       const TableSelection& old_selection,
                                       const catalog::Table& old_table) const {
  const std::vector<const catalog::Table*> old_lineage =
      old_selection.catalog_.list_lineage(old_table);
  const Oid root_oid = catalog_.list_lineage(table).back()->oid;
  return std::ranges::count(old_lineage, get_published_table(table).oid, &catalog::Table::oid) ==
             0 &&
         std::ranges::count(old_lineage, root_oid, &catalog::Table::detached_from_oid) == 0;
}

bool TableSelection::has_same_contents(const catalog::Table& table,
                                       const TableSelection& old_selection,
                                       const catalog::Table& old_table) const {
  using Actions = catalog::PublishedActions;
  const std::vector<PublicationRule> rules = list_rules(table);
  const std::vector<PublicationRule> old_rules = old_selection.list_rules(old_table);
  // The consumer has missed the changes of an action that was not published for the same rows.
  for (const auto action :
       {&Actions::has_insert, &Actions::has_update, &Actions::has_delete, &Actions::has_truncate}) {
    if (!std::ranges::includes(list_row_filters(old_rules, action),
                               list_row_filters(rules, action))) {
      return false;
    }
  }
  const catalog::Table& published = get_published_table(table);
  const catalog::Table& old_published = old_selection.get_published_table(old_table);
  return published.oid == old_published.oid &&
         list_contents(rules, old_published) == list_contents(old_rules, published);
}

bool TableSelection::has_added_values(const catalog::Table& table,
                                      const catalog::Table& old_table) const {
  return std::ranges::any_of(table.columns, [&](const catalog::Column& column) {
    return std::cmp_greater(column.number, old_table.columns.size()) && !column.is_dropped &&
           !types::decode_field(table.missing_values, column.number).is_null() &&
           std::ranges::any_of(list_rules(table), [&](const PublicationRule& rule) {
             return rule.includes_column(
                 get_published_table(table).find_column(column.name)->number);
           });
  });
}

// Under REPLICA IDENTITY FULL, the old row of an update would have the added value too.
bool TableSelection::can_update_rows(const catalog::Table& table,
                                     const catalog::Table& old_table) const {
  const catalog::Index* index = get_published_table(table).find_replica_identity_index();
  const catalog::Index* old_index =
      &get_published_table(table) == &table ? old_table.find_replica_identity_index() : index;
  return index != nullptr && old_index != nullptr && index->columns == old_index->columns &&
         std::ranges::all_of(list_rules(table), [&](const PublicationRule& rule) {
           return (!publications_ || (rule.actions.has_insert && rule.actions.has_update)) &&
                  std::ranges::all_of(index->columns,
                                      std::bind_front(&PublicationRule::includes_column, &rule));
         });
}

}  // namespace walshift::decoding
