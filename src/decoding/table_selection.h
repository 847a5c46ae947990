#pragma once

#include <optional>
#include <set>
#include <span>

#include "decoding/publication_set.h"
#include "decoding/wal2json_settings.h"
#include "slot/backfill.h"

namespace walshift::decoding {

// Returns those of a stream's valid `options` that select tables. Equivalent lists of publications
// have the same result.
slot::SelectionOptions make_selection_options(const PluginOptions& options);

// Returns the tables whose definition or selection `changes` can affect, and possibly other
// objects.
std::set<Oid> list_affected_oids(const catalog::Catalog& old_catalog,
                                 const catalog::Catalog& catalog,
                                 std::span<const catalog::Change> changes);

// The tables of one catalog that a stream with `options` delivers. `catalog` must outlive it.
class TableSelection {
 public:
  TableSelection(const slot::SelectionOptions& options, const catalog::Catalog& catalog);

  // See PublicationSet.
  const catalog::Table& get_published_table(const catalog::Table& table) const {
    return publications_ ? publications_->get_published_table(catalog_, table) : table;
  }

  // Without publications, a selected table has one empty rule.
  std::vector<PublicationRule> list_rules(const catalog::Table& table) const;
  bool contains(const catalog::Table& table) const {
    return table.has_rows() && !list_rules(table).empty();
  }

  // Returns those that it contains of the table `table_oid` and its partitions.
  std::vector<Oid> list_selected_leaves(Oid table_oid) const;

  // True if the rows of `table` are new to the table under whose name they are now delivered,
  // because it has been attached to that since `old_selection`.
  bool has_attached_rows(const catalog::Table& table, const TableSelection& old_selection,
                         const catalog::Table& old_table) const;

  // True if a consumer that has `old_table` under `old_selection` has the rows and columns that
  // this selection delivers of `table`, apart from columns that were added to it or dropped.
  bool has_same_contents(const catalog::Table& table, const TableSelection& old_selection,
                         const catalog::Table& old_table) const;

  // True if it delivers a column that `old_table` lacks, and that is not NULL in the existing rows.
  bool has_added_values(const catalog::Table& table, const catalog::Table& old_table) const;

  // True if a consumer with the rows of `old_table` can apply an update of each row of `table`.
  bool can_update_rows(const catalog::Table& table, const catalog::Table& old_table) const;

 private:
  const catalog::Catalog& catalog_;
  std::optional<PublicationSet> publications_;  // For pgoutput.
  Wal2jsonSettings::NameFilter name_filter_;
};

}  // namespace walshift::decoding
