#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string>
#include <vector>

#include "catalog/catalog.h"

namespace walshift::decoding {

// What one publication publishes of one table.
struct PublicationRule {
  std::string publication_name;
  catalog::PublishedActions actions;
  std::vector<catalog::AttributeNumber> columns;  // Ascending.
  std::string row_filter;                         // Empty selects all rows.
  std::vector<catalog::AttributeNumber> row_filter_columns;

  bool includes_column(catalog::AttributeNumber number) const {
    return columns.empty() || std::ranges::binary_search(columns, number);
  }
  bool operator==(const PublicationRule&) const = default;
};

// The publications of one stream, indexed by table. They must outlive it.
class PublicationSet {
 public:
  void add_publication(const catalog::Publication& publication);

  // Returns the table under whose name the rows of `table` are sent: the highest that a publication
  // selects for it, or else `table` itself.
  const catalog::Table& get_published_table(const catalog::Catalog& catalog,
                                            const catalog::Table& table) const;

  // The rules are on the columns of that table.
  std::vector<PublicationRule> list_rules(const catalog::Catalog& catalog,
                                          const catalog::Table& table) const;
  bool has_row_filter() const { return has_row_filter_; }

  // Throws 0A000 if two of the publications have different columns of a table of `catalog`.
  void check_column_lists(const catalog::Catalog& catalog) const;

 private:
  struct Member {
    const catalog::Publication* publication;
    absl::flat_hash_map<Oid, const catalog::PublicationTable*> entries;  // By table.

    const catalog::Table* find_published_table(const catalog::Catalog& catalog,
                                               const catalog::Table& table) const;
    PublicationRule make_rule(const catalog::Table& table) const;
  };

  std::vector<Member> members_;
  bool has_row_filter_ = false;
};

// Returns "schema.table".
std::string format_table_name(const catalog::Catalog& catalog, const catalog::Table& table);

}  // namespace walshift::decoding
