#pragma once

#include <set>
#include <vector>

#include "decoding/output_plugin.h"
#include "decoding/publication_set.h"

namespace walshift::decoding {

// The columns of a table that are sent for a row.
struct ColumnSet {
  std::vector<const catalog::Column*> columns;  // In table order.
  bool covers_identity = false;  // The table has a replica identity, and `columns` include it.
  std::string bitmap;            // Has a bit for each column number. Never empty.

  auto operator<=>(const ColumnSet&) const = default;
};

// Applies the rules of one table to its changes. A row has only the columns of the rules that
// select it. `table` and `state` must outlive the filter, which owns the column sets that it
// returns.
class PublicationFilter {
 public:
  PublicationFilter(const catalog::Table& table, std::vector<PublicationRule> rules,
                    const StreamState& state);

  // True if all rows have the same columns.
  bool has_uniform_columns() const { return column_sets_.size() <= 1; }

  RowSelection get_row_selection() const { return row_selection_; }

  // True if select_columns has a result for a row of `change`. Throws like it.
  bool is_change_selected(const RowChange& change);

  // Returns null if `row`, the old or new row of `change`, is null or not published. Throws
  // RowFilterError if no rule selects the row and the filter of one fails.
  const ColumnSet* select_columns(const RowChange& change, const types::Row* row);

  // Returns null if no rule publishes a truncation. Every rule publishes that of a backfill.
  const ColumnSet* select_truncation_columns(bool is_backfill);

 private:
  struct Rule {
    PublicationRule definition;
    const ColumnSet* column_set;
    RowFilter row_filter;  // Compiled at its first use.
  };

  const ColumnSet* intern_columns(std::vector<const catalog::Column*> columns);
  const ColumnSet* merge_columns(const ColumnSet* left, const ColumnSet* right);
  bool evaluate_filter(Rule& rule, const types::Row& row) const;
  bool select_row(Rule& rule, const RowChange& change, const types::Row& row) const;
  [[noreturn]] void throw_filter_error(const Rule& rule, SqlState cause) const;

  const catalog::Table* table_;
  const StreamState* state_;
  std::vector<Rule> rules_;
  std::set<ColumnSet> column_sets_;
  RowSelection row_selection_ = RowSelection::kNone;
  std::vector<catalog::AttributeNumber> row_filter_columns_;  // Of all rules.
};

}  // namespace walshift::decoding
