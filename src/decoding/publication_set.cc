#include "decoding/publication_set.h"

#include <algorithm>

namespace walshift::decoding {

void PublicationSet::add_publication(const catalog::Publication& publication) {
  Member& member = members_.emplace_back(Member{&publication});
  for (const catalog::PublicationTable& entry : publication.tables) {
    member.entries[entry.table_oid] = &entry;
    has_row_filter_ |= !entry.row_filter.empty();
  }
}

std::vector<PublicationRule> PublicationSet::list_rules(const catalog::Table& table) const {
  std::vector<PublicationRule> rules;
  if (table.is_unlogged) {
    return rules;
  }
  for (const auto& [publication, entries] : members_) {
    PublicationRule rule{publication->name, publication->actions};
    if (!publication->includes_schema(table.schema_oid)) {
      const auto entry = entries.find(table.oid);
      if (entry == entries.end()) {
        continue;
      }
      rule.columns = entry->second->columns;
      rule.row_filter = entry->second->row_filter;
      rule.row_filter_columns = entry->second->row_filter_columns;
    }
    if (rule.columns.empty()) {
      for (const catalog::Column& column : table.columns) {
        if (publication->includes_by_default(column)) {
          rule.columns.push_back(column.number);
        }
      }
    }
    rules.push_back(std::move(rule));
  }
  return rules;
}

void PublicationSet::check_column_lists(const catalog::Catalog& catalog) const {
  const auto check_table = [&](const catalog::Table& table) {
    const std::vector<PublicationRule> rules = list_rules(table);
    const auto rule =
        std::ranges::adjacent_find(rules, std::not_equal_to(), &PublicationRule::columns);
    if (rule != rules.end()) {
      throw Error(sql_state::kFeatureNotSupported,
                  "cannot use different column lists for table \"{}\" in different publications",
                  format_table_name(catalog, table))
          .with_detail(fmt::format(R"(Publications "{}" and "{}" differ.)", rule->publication_name,
                                   std::next(rule)->publication_name))
          .with_hint("Give both the same columns, or use a slot for each.");
    }
  };
  if (members_.size() < 2) {
    return;
  }
  for (const Member& member : members_) {
    for (const catalog::PublicationTable& entry : member.publication->tables) {
      if (!entry.columns.empty()) {
        check_table(*catalog.find_table(entry.table_oid));
      }
    }
  }
  if (std::ranges::any_of(members_, [](const Member& member) {
        return member.publication->has_generated_columns;
      })) {
    for (const auto& [oid, table] : catalog.list_tables()) {
      check_table(*table);
    }
  }
}

std::string format_table_name(const catalog::Catalog& catalog, const catalog::Table& table) {
  return catalog.find_schema(table.schema_oid)->name + "." + table.name;
}

}  // namespace walshift::decoding
