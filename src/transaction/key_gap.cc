#include "transaction/key_gap.h"

#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"

namespace walshift::transaction {

std::optional<Lsn> KeyGap::read_newest_value(const Database& database, std::string_view key,
                                             std::string& value) {
  if (key < range_.end && key >= range_.begin && database.get_snapshot()->lsn == snapshot_lsn_) {
    ++saved_lookup_count_;
    return std::nullopt;
  }
  const std::optional<Lsn> lsn = database.read_newest_value(key, value);
  if (!lsn && ++lookup_count_ >= max_lookup_count_) {
    find_gap(database, key);
  }
  return lsn;
}

void KeyGap::find_gap(const Database& database, std::string_view key) {
  // Keys in random order, or frequent commits, make the attempts rarer.
  max_lookup_count_ = saved_lookup_count_ >= kMinLookupCount ? kMinLookupCount : 2 * lookup_count_;
  lookup_count_ = saved_lookup_count_ = 0;
  const SnapshotPtr snapshot = database.get_snapshot();
  storage::KeyRange range{std::string(key),
                          storage::get_prefix_end(make_storage_prefix(get_storage_id(key)))};
  if (const auto next =
          create_iterator(database.store_, *snapshot, range, storage::Direction::kForward);
      next->is_valid()) {
    range.end = next->get_key();
  }
  range_ = std::move(range);
  snapshot_lsn_ = snapshot->lsn;
}

}  // namespace walshift::transaction
