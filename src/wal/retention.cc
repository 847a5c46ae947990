#include "wal/retention.h"

#include <algorithm>

namespace walshift::wal {

RetentionHold::~RetentionHold() {
  const std::lock_guard lock(registry_.mutex_);
  std::erase(registry_.holds_, this);
}

void RetentionHold::advance_to(Lsn lsn) {
  Lsn current_lsn = lsn_;
  while (current_lsn < lsn && !lsn_.compare_exchange_weak(current_lsn, lsn)) {
  }
}

std::unique_ptr<RetentionHold> RetentionRegistry::acquire_hold(HolderKind kind, std::string name,
                                                               Lsn lsn) {
  const std::lock_guard lock(mutex_);
  if (lsn < oldest_lsn_) {
    return nullptr;
  }
  std::unique_ptr<RetentionHold> hold(new RetentionHold(*this, kind, std::move(name), lsn));
  holds_.push_back(hold.get());
  return hold;
}

bool RetentionRegistry::try_release_before(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::any_of(holds_, [&](const RetentionHold* hold) { return hold->lsn_ < lsn; })) {
    return false;
  }
  oldest_lsn_ = std::max(oldest_lsn_, lsn);
  return true;
}

Lsn RetentionRegistry::get_oldest_lsn() const {
  const std::lock_guard lock(mutex_);
  return oldest_lsn_;
}

std::vector<RetentionRegistry::Holder> RetentionRegistry::list_holders() const {
  const std::lock_guard lock(mutex_);
  std::vector<Holder> holders;
  for (const RetentionHold* hold : holds_) {
    holders.push_back({hold->kind_, hold->name_, hold->lsn_});
  }
  return holders;
}

}  // namespace walshift::wal
