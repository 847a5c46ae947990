#include "decoding/publication_filter.h"

#include <algorithm>
#include <set>

namespace walshift::decoding {

PublicationFilter::PublicationFilter(const catalog::Table& table,
                                     std::span<const catalog::Publication* const> publications,
                                     const StreamState& state) {
  bool has_all_columns = false;
  std::set<catalog::AttributeNumber> listed_columns;
  for (const catalog::Publication* publication : publications) {
    if (publication->includes_schema(table.schema_oid)) {
      rules_.push_back({publication->actions});
      has_all_columns = true;
    } else if (const catalog::PublicationTable* entry = publication->find_table(table.oid)) {
      rules_.push_back({publication->actions});
      if (!entry->row_filter.empty()) {
        rules_.back().row_filter =
            state.environment.compile_row_filter(*state.catalog, table, entry->row_filter);
      }
      has_all_columns |= entry->columns.empty();
      listed_columns.insert(entry->columns.begin(), entry->columns.end());
    }
  }
  for (const catalog::Column& column : table.columns) {
    if (!column.is_dropped && (has_all_columns || listed_columns.contains(column.number))) {
      columns_.push_back(&column);
    }
  }
}

bool PublicationFilter::publishes_truncation() const {
  return std::ranges::any_of(rules_, [](const Rule& rule) { return rule.actions.has_truncate; });
}

std::optional<RowChange> PublicationFilter::filter_change(RowChange change) const {
  const auto is_published = [&](const types::Row* row) {
    return row != nullptr && std::ranges::any_of(rules_, [&](const Rule& rule) {
             return change.is_selected_by(rule.actions) &&
                    (!rule.row_filter || rule.row_filter(*row));
           });
  };
  const bool is_old_published = is_published(change.old_row);
  const bool is_new_published = is_published(change.new_row);
  if (!is_old_published) {
    change.kind = ChangeKind::kInsert;
    change.old_row = nullptr;
  }
  if (!is_new_published) {
    change.kind = ChangeKind::kDelete;
    change.new_row = nullptr;
  }
  // The protocol cannot express a delete without a replica identity.
  return is_new_published || change.has_old_identity() ? std::optional(change) : std::nullopt;
}

}  // namespace walshift::decoding
