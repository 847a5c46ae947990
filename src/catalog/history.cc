#include "catalog/history.h"

#include <algorithm>

namespace walshift::catalog {
namespace {

constexpr size_t kRecentCatalogCount = 8;

std::string encode_change(const Change& change) {
  std::string encoded;
  ByteWriter writer(encoded);
  encode_changes({&change, 1}, kNewestFormatVersion, writer);
  return encoded;
}

// Otherwise each rebuilt catalog would have its own copy of every table that is newer than its
// base.
void share_equal_tables(std::vector<Change>& changes, const Catalog& later_catalog) {
  for (Change& change : changes) {
    if (std::holds_alternative<TablePtr>(change.object) &&
        later_catalog.find_table(change.oid) != nullptr) {
      Change shared{change.oid, later_catalog.share_table(change.oid)};
      if (encode_change(shared) == encode_change(change)) {
        change = std::move(shared);
      }
    }
  }
}

}  // namespace

History::History() { reset_entries(kInvalidLsn, Catalog::create_initial()); }

void History::reset_entries(Lsn end_lsn, CatalogPtr catalog) {
  const LockGuard lock(mutex_);
  ++version_;
  end_lsns_ = {end_lsn};
  catalogs_ = {{end_lsn, catalog}};
  owned_catalogs_ = {{end_lsn, std::move(catalog)}};
}

void History::add_catalog(Lsn end_lsn, CatalogPtr catalog) {
  const LockGuard lock(mutex_);
  ++version_;
  if (end_lsn > end_lsns_.back()) {
    end_lsns_.push_back(end_lsn);
  }
  catalogs_[end_lsn] = catalog;
  owned_catalogs_[end_lsn] = std::move(catalog);
}

void History::release_catalogs() {
  const LockGuard lock(mutex_);
  if (owned_catalogs_.size() > kRecentCatalogCount + 1) {
    owned_catalogs_.erase(std::next(owned_catalogs_.begin()),
                          std::prev(owned_catalogs_.end(), kRecentCatalogCount));
    remove_expired_catalogs_unlocked();
  }
}

void History::remove_expired_catalogs_unlocked() const {
  std::erase_if(catalogs_, [](const auto& entry) { return entry.second.expired(); });
}

CatalogPtr History::get_catalog_at(Lsn lsn) const { return get_entry_at(lsn).second; }

Lsn History::find_next_change_lsn(Lsn lsn) const {
  const LockGuard lock(mutex_);
  const auto next = std::ranges::upper_bound(end_lsns_, lsn);
  return next == end_lsns_.end() ? kMaxLsn : *next;
}

Lsn History::get_oldest_lsn() const {
  const LockGuard lock(mutex_);
  return end_lsns_.front();
}

std::pair<Lsn, CatalogPtr> History::get_entry_at(Lsn lsn) const {
  while (true) {
    UniqueLock lock(mutex_);
    if (lsn < end_lsns_.front()) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "schema history for LSN {} was removed: it starts at {}", format_lsn(lsn),
                  format_lsn(end_lsns_.front()));
    }
    auto entry = catalogs_.upper_bound(lsn);
    CatalogPtr catalog;
    while (catalog == nullptr) {
      catalog = (--entry)->second.lock();
    }
    const std::vector<Lsn> missing_lsns(std::ranges::upper_bound(end_lsns_, entry->first),
                                        std::ranges::upper_bound(end_lsns_, lsn));
    if (missing_lsns.empty()) {
      return {entry->first, catalog};
    }
    CatalogPtr later_catalog;
    while (later_catalog == nullptr) {  // The latest catalog is always in memory.
      later_catalog = (++entry)->second.lock();
    }
    lock.unlock();
    if ((catalog = rebuild_catalog(std::move(catalog), missing_lsns, *later_catalog))) {
      return {missing_lsns.back(), catalog};
    }
  }
}

// Returns null if a concurrent discard has removed some of the changes.
CatalogPtr History::rebuild_catalog(CatalogPtr catalog, std::span<const Lsn> end_lsns,
                                    const Catalog& later_catalog) const {
  for (const Lsn end_lsn : end_lsns) {
    const std::optional<std::string> changes = read_changes_(end_lsn);
    if (!changes && end_lsn <= get_oldest_lsn()) {
      return nullptr;
    }
    if (!changes) {
      throw Error(sql_state::kDataCorrupted, "the schema changes at LSN {} are missing",
                  format_lsn(end_lsn));
    }
    for (ByteReader reader(*changes); !reader.is_at_end();) {
      std::vector<Change> decoded_changes = decode_changes(reader);
      share_equal_tables(decoded_changes, later_catalog);
      catalog = catalog->apply_changes(decoded_changes);
    }
  }
  const LockGuard lock(mutex_);
  if (rebuilt_catalogs_.size() == kRecentCatalogCount) {
    rebuilt_catalogs_.pop_front();
  }
  remove_expired_catalogs_unlocked();
  catalogs_.try_emplace(end_lsns.back(), rebuilt_catalogs_.emplace_back(catalog));
  return catalog;
}

void History::prepare_discard(Lsn lsn) const {
  if (lsn >= get_oldest_lsn()) {
    get_entry_at(lsn);
  }
}

void History::discard_before(Lsn lsn) {
  if (lsn < get_oldest_lsn()) {
    return;
  }
  const auto [end_lsn, catalog] = get_entry_at(lsn);
  const LockGuard lock(mutex_);
  end_lsns_.erase(end_lsns_.begin(), std::ranges::lower_bound(end_lsns_, end_lsn));
  owned_catalogs_.erase(owned_catalogs_.begin(), owned_catalogs_.lower_bound(end_lsn));
  catalogs_.erase(catalogs_.begin(), catalogs_.lower_bound(end_lsn));
  catalogs_[end_lsn] = owned_catalogs_[end_lsn] = catalog;
  rebuilt_catalogs_.clear();
}

std::string History::encode(Lsn lsn, FormatVersion format_version) const {
  const auto [end_lsn, catalog] = get_entry_at(lsn);
  std::string encoded;
  ByteWriter writer(encoded);
  writer.write_varint(end_lsn);
  catalog->encode_objects(format_version, writer);
  return encoded;
}

void History::restore(std::string_view encoded) {
  ByteReader reader(encoded);
  const Lsn end_lsn = reader.read_varint();
  reset_entries(end_lsn, Catalog::decode_objects(reader));
}

}  // namespace walshift::catalog
