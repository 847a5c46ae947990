#pragma once

#include <optional>
#include <span>
#include <vector>

#include "decoding/output_plugin.h"

namespace walshift::decoding {

// What a set of publications publishes of one table: the union of their actions and rows.
// `table` must outlive it.
class PublicationFilter {
 public:
  // Throws 0A000 if the publications have different columns of `table`.
  PublicationFilter(const catalog::Table& table,
                    std::span<const catalog::Publication* const> publications,
                    const StreamState& state);

  const std::vector<const catalog::Column*>& get_columns() const { return columns_; }
  bool publishes_truncation() const;

  // True if the table has a replica identity, and the columns include it.
  bool covers_identity() const { return covers_identity_; }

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
  bool covers_identity_ = false;
};

// True if a PublicationFilter of `publications` could throw, at its construction or for a row.
bool can_publications_fail(std::span<const catalog::Publication* const> publications,
                           const catalog::Catalog& catalog);

}  // namespace walshift::decoding
