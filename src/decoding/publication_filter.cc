#include "decoding/publication_filter.h"

#include <algorithm>
#include <set>

namespace walshift::decoding {
namespace {

using Columns = std::vector<const catalog::Column*>;

Columns list_published_columns(const catalog::Table& table,
                               const catalog::Publication& publication) {
  const catalog::PublicationTable* entry = publication.find_table(table.oid);
  Columns columns;
  for (const catalog::Column& column : table.columns) {
    if (entry == nullptr || entry->columns.empty()
            ? publication.includes_by_default(column)
            : std::ranges::binary_search(entry->columns, column.number)) {
      columns.push_back(&column);
    }
  }
  return columns;
}

// Data exceptions and program limits, which every replay of the row would raise again.
bool is_permanent_error(const Error& error) {
  const std::string_view state = error.get_state();
  return !error.is_fatal() && (state.starts_with("22") || state.starts_with("54") ||
                               state == sql_state::kFeatureNotSupported);
}

}  // namespace

bool can_publications_fail(std::span<const catalog::Publication* const> publications) {
  return std::ranges::any_of(publications, [](const catalog::Publication* publication) {
    return std::ranges::any_of(publication->tables, [](const catalog::PublicationTable& entry) {
      return !entry.row_filter.empty();
    });
  });
}

PublicationFilter::PublicationFilter(const catalog::Table& table,
                                     std::span<const catalog::Publication* const> publications,
                                     StreamState& state)
    : table_(&table), state_(&state) {
  add_publications(publications);
}

void PublicationFilter::add_publications(
    std::span<const catalog::Publication* const> publications) {
  std::set<Columns> column_lists;
  for (const catalog::Publication* publication : publications) {
    if (!publication->includes_table(*table_)) {
      continue;
    }
    const Columns previous_columns = std::exchange(columns_, {});
    std::ranges::set_union(
        previous_columns, *column_lists.insert(list_published_columns(*table_, *publication)).first,
        std::back_inserter(columns_));
    rules_.push_back({publication->actions});
    if (const catalog::PublicationTable* entry = publication->find_table(table_->oid);
        !publication->includes_schema(table_->schema_oid) && !entry->row_filter.empty()) {
      try {
        rules_.back().row_filter =
            state_->environment.compile_row_filter(*state_->catalog, *table_, entry->row_filter);
      } catch (const Error& error) {
        report_filter_error(error);
      }
    }
  }
  if (column_lists.size() > 1) {
    state_->report_warning(Error(sql_state::kWarning,
                                 "publications have different column lists for table \"{}\"",
                                 format_table_name())
                               .with_detail("Each column that one of them lists is sent."));
  }
  const catalog::Index* index = table_->find_replica_identity_index();
  covers_identity_ =
      index == nullptr ? table_->replica_identity == catalog::ReplicaIdentity::kFull
                       : std::ranges::all_of(index->columns, [&](catalog::AttributeNumber number) {
                           return std::ranges::count(columns_, &table_->get_column(number)) > 0;
                         });
}

std::string PublicationFilter::format_table_name() const {
  return state_->catalog->find_schema(table_->schema_oid)->name + "." + table_->name;
}

void PublicationFilter::report_filter_error(const Error& error) {
  if (!is_permanent_error(error)) {
    throw Error(error);
  }
  if (!std::exchange(has_reported_error_, true)) {
    state_->report_warning(Error(sql_state::kWarning, "a row filter of table \"{}\" failed: {}",
                                 format_table_name(), error.get_message())
                               .with_detail("Each row for which it fails is sent."));
  }
}

bool PublicationFilter::publishes_truncation() const {
  return std::ranges::any_of(rules_, [](const Rule& rule) { return rule.actions.has_truncate; });
}

std::optional<RowChange> PublicationFilter::filter_change(RowChange change) {
  const auto is_selected = [this](const RowFilter& row_filter, const types::Row& row) {
    try {
      return !row_filter || row_filter(row);
    } catch (const Error& error) {
      report_filter_error(error);
      return true;
    }
  };
  const auto is_published = [&](const types::Row* row) {
    return row != nullptr && std::ranges::any_of(rules_, [&](const Rule& rule) {
             return change.is_selected_by(rule.actions) && is_selected(rule.row_filter, *row);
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
