#include "transaction/key_update_log.h"

#include "transaction/spill.h"

namespace walshift::transaction {

void KeyUpdateLog::add_update(const KeyUpdate& update, Lsn commit_lsn) {
  const std::lock_guard guard(mutex_);
  insertion_order_.push_back(
      updates_.emplace(RowLocation{std::string(update.old_key), commit_lsn}, update.new_key).first);
}

void KeyUpdateLog::add_spill(std::shared_ptr<const Spill> spill, Lsn commit_lsn) {
  const std::lock_guard guard(mutex_);
  spills_.emplace(commit_lsn, std::move(spill));
}

std::optional<RowLocation> KeyUpdateLog::find_next_location(const RowLocation& location) const {
  std::unique_lock guard(mutex_);
  std::optional<RowLocation> next_location;
  if (const auto found = updates_.upper_bound(location);
      found != updates_.end() && found->first.key == location.key) {
    next_location = RowLocation{found->second, found->first.lsn};
  }
  const std::map earlier_spills(spills_.upper_bound(location.lsn),
                                spills_.lower_bound(next_location ? next_location->lsn : kMaxLsn));
  guard.unlock();
  for (const auto& [commit_lsn, spill] : earlier_spills) {
    if (std::optional<std::string> key = Spill::Reader(*spill).find_updated_key(location.key)) {
      return RowLocation{*std::move(key), commit_lsn};
    }
  }
  return next_location;
}

void KeyUpdateLog::discard_updates(Lsn oldest_snapshot_lsn) {
  const std::lock_guard guard(mutex_);
  spills_.erase(spills_.begin(), spills_.upper_bound(oldest_snapshot_lsn));
  while (!insertion_order_.empty() && insertion_order_.front()->first.lsn <= oldest_snapshot_lsn) {
    updates_.erase(insertion_order_.front());
    insertion_order_.pop_front();
  }
}

}  // namespace walshift::transaction
