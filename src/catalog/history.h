#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "catalog/catalog.h"
#include "common/mutex.h"

namespace walshift::catalog {

// The committed catalogs, by the end LSN of the commit record that produced each. Starts with the
// initial catalog at LSN 0. A lagging slot can need any number of them, so released ones are
// rebuilt on demand. Thread-safe.
class History {
 public:
  // Returns the encoded changes of the commit that ends at the given LSN, or nullopt if they were
  // discarded.
  using ChangeReader = std::function<std::optional<std::string>(Lsn)>;

  History();

  // Call it before release_catalogs and before any concurrent use.
  void set_change_reader(ChangeReader reader) { read_changes_ = std::move(reader); }

  // Frees the catalogs between the oldest and the latest few. Their changes must be readable.
  void release_catalogs();

  // `catalog` is in effect from `end_lsn` on. Replaces an entry with the same LSN, as redo does.
  void add_catalog(Lsn end_lsn, CatalogPtr catalog);

  // Returns the catalog of the last commit that ends at or before `lsn`, so a record's start LSN
  // gives the catalog before that record. Throws 55000 if that catalog was discarded. A rebuild
  // starts from the latest earlier catalog that is still in use.
  CatalogPtr get_catalog_at(Lsn lsn) const;

  // A reader can keep a result of get_catalog_at up to the next change, which is kMaxLsn for the
  // latest catalog, while the lock-free version stays the same.
  Lsn find_next_change_lsn(Lsn lsn) const;
  uint64_t get_version() const { return version_; }

  // Does the slow part of a discard_before(lsn) that follows soon.
  void prepare_discard(Lsn lsn) const;

  // Discards the catalogs that no LSN at or after `lsn` needs.
  void discard_before(Lsn lsn);

  // Returns the one entry that is in effect at `lsn`, for restore.
  std::string encode(Lsn lsn, FormatVersion format_version) const;

  // Replaces all entries. Throws XX001 for malformed input.
  void restore(std::string_view encoded);

 private:
  std::pair<Lsn, CatalogPtr> get_entry_at(Lsn lsn) const;
  Lsn get_oldest_lsn() const;
  CatalogPtr rebuild_catalog(CatalogPtr catalog, std::span<const Lsn> end_lsns,
                             const Catalog& later_catalog) const;
  void reset_entries(Lsn end_lsn, CatalogPtr catalog);
  void remove_expired_catalogs_unlocked() const REQUIRES(mutex_);

  ChangeReader read_changes_;
  std::atomic<uint64_t> version_ = 0;
  mutable Mutex mutex_;
  std::deque<Lsn> end_lsns_ GUARDED_BY(mutex_);                  // Of all entries, ascending.
  std::map<Lsn, CatalogPtr> owned_catalogs_ GUARDED_BY(mutex_);  // Always includes the oldest.
  mutable std::deque<CatalogPtr> rebuilt_catalogs_ GUARDED_BY(mutex_);  // The latest few.
  // All that are in memory.
  mutable std::map<Lsn, std::weak_ptr<const Catalog>> catalogs_ GUARDED_BY(mutex_);
};

}  // namespace walshift::catalog
