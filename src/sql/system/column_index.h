#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "catalog/catalog.h"

namespace walshift::sql::system {

// The lookups by column that a catalog lacks. Immutable.
//
// A column's default and its NOT NULL constraint have no stored OID. They get consecutive OIDs
// above any stored one, which are valid only within that catalog.
class ColumnIndex {
 public:
  explicit ColumnIndex(const catalog::Catalog& catalog);

  // Keeps the indexes of a few recent catalogs. Thread-safe.
  static std::shared_ptr<const ColumnIndex> get_for_catalog(const catalog::Catalog& catalog);

  // The table must exist.
  Oid get_column_oid(Oid table_oid, catalog::AttributeNumber column) const;
  // The inverse. Returns kInvalidOid as the table if `column_oid` belongs to no column.
  std::pair<Oid, catalog::AttributeNumber> find_column(Oid column_oid) const;

  // Returns kInvalidOid if the column owns no sequence.
  Oid find_owned_sequence(Oid table_oid, catalog::AttributeNumber column) const;

 private:
  struct TableEntry {
    Oid table_oid;
    Oid first_column_oid;
  };

  const uint64_t catalog_instance_id_;
  std::vector<TableEntry> tables_;  // table_oid ascends, and first_column_oid descends.
  absl::flat_hash_map<std::pair<Oid, catalog::AttributeNumber>, Oid> sequence_oids_;
};

}  // namespace walshift::sql::system
