#pragma once

#include <optional>
#include <span>
#include <vector>

#include "decoding/output_plugin.h"

namespace walshift::decoding {

// What a set of publications publishes of one table: the union of their actions, rows and
// columns. A slot must stay decodable, so a row for which a row filter has no value is published.
// `table` and `state` must outlive it.
class PublicationFilter {
 public:
  PublicationFilter(const catalog::Table& table,
                    std::span<const catalog::Publication* const> publications, StreamState& state);

  // Also publishes what `publications` do.
  void add_publications(std::span<const catalog::Publication* const> publications);

  const std::vector<const catalog::Column*>& get_columns() const { return columns_; }
  bool publishes_truncation() const;

  // True if the table has a replica identity, and the columns include it.
  bool covers_identity() const { return covers_identity_; }

  // Returns the change to send, if any. An update that moves a row into or out of the filtered set
  // becomes an insert or a delete.
  std::optional<RowChange> filter_change(RowChange change);

 private:
  struct Rule {
    catalog::PublishedActions actions;
    RowFilter row_filter;  // Empty matches all rows.
  };

  void report_filter_error(const Error& error);
  std::string format_table_name() const;

  const catalog::Table* table_;
  StreamState* state_;
  bool has_reported_error_ = false;
  std::vector<Rule> rules_;
  std::vector<const catalog::Column*> columns_;
  bool covers_identity_ = false;
};

// True if a PublicationFilter of `publications` could throw, for lack of a resource.
bool can_publications_fail(std::span<const catalog::Publication* const> publications);

}  // namespace walshift::decoding
