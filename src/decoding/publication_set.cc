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

const catalog::Table* PublicationSet::Member::find_published_table(
    const catalog::Catalog& catalog, const catalog::Table& table) const {
  return catalog::find_published_table(
      catalog, *publication, table, [&](const catalog::Table& ancestor) {
        return publication->includes_schema(ancestor.schema_oid) || entries.contains(ancestor.oid);
      });
}

PublicationRule PublicationSet::Member::make_rule(const catalog::Table& table) const {
  PublicationRule rule{publication->name, publication->actions};
  if (const auto entry = entries.find(table.oid);
      entry != entries.end() && !publication->includes_schema(table.schema_oid)) {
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
  return rule;
}

const catalog::Table& PublicationSet::get_published_table(const catalog::Catalog& catalog,
                                                          const catalog::Table& table) const {
  const catalog::Table* result = &table;
  for (const Member& member : table.partition_bound ? members_ : std::span<const Member>()) {
    if (const catalog::Table* published = member.find_published_table(catalog, *result)) {
      result = published;
    }
  }
  return *result;
}

// As in PostgreSQL, a publication of a lower table only adds its actions to those of the highest.
std::vector<PublicationRule> PublicationSet::list_rules(const catalog::Catalog& catalog,
                                                        const catalog::Table& table) const {
  const catalog::Table& published_table = get_published_table(catalog, table);
  std::vector<PublicationRule> rules;
  std::vector<catalog::PublishedActions> lower_actions;
  for (const Member& member : members_) {
    if (const catalog::Table* published = member.find_published_table(catalog, table);
        published == &published_table) {
      rules.push_back(member.make_rule(published_table));
    } else if (published != nullptr) {
      lower_actions.push_back(member.publication->actions);
    }
  }
  for (const catalog::PublishedActions& added : lower_actions) {
    for (PublicationRule& rule : rules) {
      rule.actions.has_insert |= added.has_insert;
      rule.actions.has_update |= added.has_update;
      rule.actions.has_delete |= added.has_delete;
    }
  }
  return rules;
}

void PublicationSet::check_column_lists(const catalog::Catalog& catalog) const {
  const auto check_table = [&](const catalog::Table& table) {
    const std::vector<PublicationRule> rules = list_rules(catalog, table);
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
