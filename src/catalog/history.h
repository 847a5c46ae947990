#pragma once

#include <map>
#include <mutex>
#include <string>
#include <string_view>

#include "catalog/catalog.h"

namespace walshift::catalog {

// The committed catalogs, by the end LSN of the commit record that produced each. Starts with the
// initial catalog at LSN 0. Thread-safe.
class History {
 public:
  History();

  // `catalog` is in effect from `end_lsn` on. Replaces an entry with the same LSN, as redo does.
  void add_catalog(Lsn end_lsn, CatalogPtr catalog);

  // Returns the catalog of the last commit that ends at or before `lsn`, so a record's start LSN
  // gives the catalog before that record. Throws 55000 if that catalog was discarded.
  CatalogPtr get_catalog_at(Lsn lsn) const;

  // Discards the catalogs that no LSN at or after `lsn` needs.
  void discard_before(Lsn lsn);

  // Returns the one entry that is in effect at `lsn`, for restore.
  std::string encode(Lsn lsn, FormatVersion format_version) const;

  // Replaces all entries. Throws XX001 for malformed input.
  void restore(std::string_view encoded);

 private:
  std::pair<Lsn, CatalogPtr> get_entry_at(Lsn lsn) const;

  mutable std::mutex mutex_;
  std::map<Lsn, CatalogPtr> catalogs_;
};

}  // namespace walshift::catalog
