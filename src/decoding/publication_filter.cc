#include "decoding/publication_filter.h"

#include <algorithm>

namespace walshift::decoding {
namespace {

using Columns = std::vector<const catalog::Column*>;

// Returns nullopt if the publications that include `table` disagree.
std::optional<Columns> find_published_columns(
    const catalog::Table& table, std::span<const catalog::Publication* const> publications) {
  std::optional<Columns> result;
  for (const catalog::Publication* publication : publications) {
    if (!publication->includes_table(table)) {
      continue;
    }
    const catalog::PublicationTable* entry = publication->find_table(table.oid);
    Columns columns;
    for (const catalog::Column& column : table.columns) {
      if (!column.is_dropped && (entry == nullptr || entry->columns.empty() ||
                                 std::ranges::binary_search(entry->columns, column.number))) {
        columns.push_back(&column);
      }
    }
    if (result && *result != columns) {
      return std::nullopt;
    }
    result = std::move(columns);
  }
  return result.value_or(Columns());
}

}  // namespace

bool can_publications_fail(std::span<const catalog::Publication* const> publications,
                           const catalog::Catalog& catalog) {
  return std::ranges::any_of(publications, [&](const catalog::Publication* publication) {
    return std::ranges::any_of(publication->tables, [&](const catalog::PublicationTable& entry) {
      const catalog::Table* table = catalog.find_table(entry.table_oid);
      return !entry.row_filter.empty() || (!entry.columns.empty() && table != nullptr &&
                                           !find_published_columns(*table, publications));
    });
  });
}

PublicationFilter::PublicationFilter(const catalog::Table& table,
                                     std::span<const catalog::Publication* const> publications,
                                     const StreamState& state) {
  std::optional<Columns> columns = find_published_columns(table, publications);
  if (!columns) {
    throw Error(sql_state::kFeatureNotSupported,
                "cannot use different column lists for table \"{}.{}\" in different publications",
                state.catalog->find_schema(table.schema_oid)->name, table.name);
  }
  columns_ = *std::move(columns);
  const catalog::Index* index = table.find_replica_identity_index();
  covers_identity_ =
      index == nullptr ? table.replica_identity == catalog::ReplicaIdentity::kFull
                       : std::ranges::all_of(index->columns, [&](catalog::AttributeNumber number) {
                           return std::ranges::count(columns_, &table.get_column(number)) > 0;
                         });
  for (const catalog::Publication* publication : publications) {
    if (publication->includes_schema(table.schema_oid)) {
      rules_.push_back({publication->actions});
    } else if (const catalog::PublicationTable* entry = publication->find_table(table.oid)) {
      rules_.push_back({publication->actions});
      if (!entry->row_filter.empty()) {
        rules_.back().row_filter =
            state.environment.compile_row_filter(*state.catalog, table, entry->row_filter);
      }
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
  return is_new_published || is_old_published ? std::optional(change) : std::nullopt;
}

}  // namespace walshift::decoding
