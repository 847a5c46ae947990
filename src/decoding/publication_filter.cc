#include "decoding/publication_filter.h"

#include <algorithm>

#include "common/memory_budget.h"
#include "types/external_value.h"

namespace walshift::decoding {
namespace {

// False for a lack of resources, a cancellation, and a fault of the node or its connections.
bool is_caused_by_row(const Error& error) {
  const std::string_view error_class = error.get_state().substr(0, 2);
  return !error.is_fatal() && error_class != "08" && error_class != "53" && error_class != "55" &&
         error_class != "57" && error_class != "58" && error_class != "XX";
}

// True if values other than those of `change` use next to none of the memory budget.
bool is_memory_uncontended(const RowChange& change) {
  size_t limit = get_memory_budget() / 16;
  for (const types::Row* row : {change.old_row, change.new_row}) {
    for (const types::Value& value : row != nullptr ? *row : std::span<const types::Value>()) {
      limit += value.get_shared_size();
    }
  }
  return types::get_large_value_memory() <= limit;
}

}  // namespace

PublicationFilter::PublicationFilter(const catalog::Table& table,
                                     std::vector<PublicationRule> rules, const StreamState& state)
    : table_(&table), state_(&state) {
  for (PublicationRule& rule : rules) {
    std::vector<const catalog::Column*> columns;
    for (const catalog::Column& column : table.columns) {
      if (!column.is_dropped && std::ranges::binary_search(rule.columns, column.number)) {
        columns.push_back(&column);
      }
    }
    if (row_selection_ != RowSelection::kFiltered) {
      row_selection_ = rule.row_filter.empty() ? RowSelection::kAll : RowSelection::kFiltered;
    }
    std::ranges::copy(rule.row_filter_columns, std::back_inserter(row_filter_columns_));
    rules_.push_back({std::move(rule), intern_columns(std::move(columns))});
  }
}

const ColumnSet* PublicationFilter::intern_columns(std::vector<const catalog::Column*> columns) {
  const catalog::Index* index = table_->find_replica_identity_index();
  const bool covers_identity =
      index == nullptr ? table_->replica_identity == catalog::ReplicaIdentity::kFull
                       : std::ranges::all_of(index->columns, [&](catalog::AttributeNumber number) {
                           return std::ranges::binary_search(columns, &table_->get_column(number));
                         });
  std::string bitmap(table_->columns.size() / 8 + 1, '\0');
  for (const catalog::Column* column : columns) {
    char& byte = bitmap[column->number / 8];
    byte = static_cast<char>(byte | 1 << column->number % 8);
  }
  return &*column_sets_.insert({std::move(columns), covers_identity, std::move(bitmap)}).first;
}

// `left` may be null.
const ColumnSet* PublicationFilter::merge_columns(const ColumnSet* left, const ColumnSet* right) {
  if (left == nullptr) {
    return right;
  }
  std::vector<const catalog::Column*> columns;
  std::ranges::set_union(left->columns, right->columns, std::back_inserter(columns));
  return intern_columns(std::move(columns));
}

bool PublicationFilter::is_change_selected(const RowChange& change) {
  const bool is_old_row_selected = select_columns(change, change.old_row) != nullptr;
  // A filter is immutable, so equal arguments have the same result.
  if (change.old_row != nullptr && change.new_row != nullptr &&
      std::ranges::all_of(row_filter_columns_, [&](catalog::AttributeNumber number) {
        return (*change.old_row)[number - 1] == (*change.new_row)[number - 1];
      })) {
    return is_old_row_selected;
  }
  return select_columns(change, change.new_row) != nullptr || is_old_row_selected;
}

const ColumnSet* PublicationFilter::select_columns(const RowChange& change, const types::Row* row) {
  if (row == nullptr) {
    return nullptr;
  }
  const ColumnSet* selected = nullptr;
  std::exception_ptr failure;
  for (Rule& rule : rules_) {
    try {
      if (rule.column_set != selected && change.is_selected_by(rule.definition.actions) &&
          (rule.definition.row_filter.empty() || select_row(rule, change, *row))) {
        selected = merge_columns(selected, rule.column_set);
      }
    } catch (const RowFilterError&) {
      failure = std::current_exception();
    }
  }
  if (selected == nullptr && failure) {
    std::rethrow_exception(failure);
  }
  return selected;
}

const ColumnSet* PublicationFilter::select_truncation_columns(bool is_backfill) {
  const ColumnSet* selected = nullptr;
  for (const Rule& rule : rules_) {
    if (rule.definition.actions.has_truncate || is_backfill) {
      selected = merge_columns(selected, rule.column_set);
    }
  }
  return selected;
}

bool PublicationFilter::evaluate_filter(Rule& rule, const types::Row& row) const {
  try {
    if (!rule.row_filter) {
      rule.row_filter = state_->environment.compile_row_filter(*state_->catalog, *table_,
                                                               rule.definition.row_filter);
    }
    return rule.row_filter(row);
  } catch (const Error& error) {
    if (is_caused_by_row(error)) {
      throw_filter_error(rule, error.get_state());
    }
    throw;
  }
}

// A lack of memory is permanent if it recurs while the filter has the budget to itself.
bool PublicationFilter::select_row(Rule& rule, const RowChange& change,
                                   const types::Row& row) const {
  for (bool is_retry = false;; is_retry = true) {
    try {
      return evaluate_filter(rule, row);
    } catch (const Error& error) {
      if (error.get_state() != sql_state::kOutOfMemory || !is_memory_uncontended(change)) {
        throw;
      }
    }
    if (is_retry) {
      throw_filter_error(rule, sql_state::kOutOfMemory);
    }
    // Loading an external value competes with other consumers, so its 53200 is transient.
    for (const catalog::AttributeNumber number : rule.definition.row_filter_columns) {
      if (row[number - 1].is_external()) {
        row[number - 1].get_external().load_contents();
      }
    }
  }
}

// The text of the cause can quote a value that the consumer must not see.
void PublicationFilter::throw_filter_error(const Rule& rule, SqlState cause) const {
  throw RowFilterError(
      Error(
          sql_state::kObjectNotInPrerequisiteState,
          R"(the row filter of publication "{}" for table "{}" failed with SQLSTATE {} at LSN {})",
          rule.definition.publication_name, format_table_name(*state_->catalog, *table_), cause,
          format_lsn(state_->get_client_lsn(state_->change_lsn)))
          .with_hint("Correct the filter, drop the slot, create it again and reload the consumer "
                     "from a new snapshot."));
}

}  // namespace walshift::decoding
