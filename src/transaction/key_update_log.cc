#include "transaction/key_update_log.h"

namespace walshift::transaction {

void KeyUpdateLog::add_update(const KeyUpdate& update, Lsn commit_lsn) {
  const std::lock_guard guard(mutex_);
  insertion_order_.push_back(
      updates_.emplace(RowLocation{std::string(update.old_key), commit_lsn}, update.new_key).first);
}

std::optional<RowLocation> KeyUpdateLog::find_next_location(const RowLocation& location) const {
  const std::lock_guard guard(mutex_);
  const auto found = updates_.upper_bound(location);
  if (found == updates_.end() || found->first.key != location.key) {
    return std::nullopt;
  }
  return RowLocation{found->second, found->first.lsn};
}

void KeyUpdateLog::discard_updates(Lsn oldest_snapshot_lsn) {
  const std::lock_guard guard(mutex_);
  while (!insertion_order_.empty() && insertion_order_.front()->first.lsn <= oldest_snapshot_lsn) {
    updates_.erase(insertion_order_.front());
    insertion_order_.pop_front();
  }
}

}  // namespace walshift::transaction
