#pragma once

#include <optional>
#include <span>
#include <vector>

#include "decoding/output_plugin.h"

namespace walshift::decoding {

// What a set of publications publishes of one table: the union of their actions, columns and rows.
// `table` must outlive it.
class PublicationFilter {
 public:
  PublicationFilter(const catalog::Table& table,
                    std::span<const catalog::Publication* const> publications,
                    const StreamState& state);

  const std::vector<const catalog::Column*>& get_columns() const { return columns_; }
  bool publishes_truncation() const;

  // Returns the change to send, if any. An update that moves a row into or out of the filtered set
  // becomes an insert or a delete.
  std::optional<RowChange> filter_change(RowChange change) const;

 private:
  struct Rule {
    catalog::PublishedActions actions;
    RowFilter row_filter;  // Empty matches all rows.
  };

  std::vector<Rule> rules_;
  std::vector<const catalog::Column*> columns_;
};

}  // namespace walshift::decoding
