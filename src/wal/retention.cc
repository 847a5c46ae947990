#include "wal/retention.h"

#include <absl/strings/str_join.h>

#include <algorithm>

namespace walshift::wal {

RetentionHold::~RetentionHold() {
  const LockGuard lock(registry_.mutex_);
  std::erase(registry_.holds_, this);
}

void RetentionHold::advance_to(Lsn lsn) {
  Lsn current_lsn = lsn_;
  while (current_lsn < lsn && !lsn_.compare_exchange_weak(current_lsn, lsn)) {
  }
}

std::unique_ptr<RetentionHold> RetentionRegistry::acquire_hold(std::string holder_name, Lsn lsn) {
  const LockGuard lock(mutex_);
  return lsn < oldest_lsn_ ? nullptr : add_hold_unlocked(std::move(holder_name), lsn);
}

std::unique_ptr<RetentionHold> RetentionRegistry::acquire_oldest_hold(std::string holder_name) {
  const LockGuard lock(mutex_);
  return add_hold_unlocked(std::move(holder_name), oldest_lsn_);
}

std::unique_ptr<RetentionHold> RetentionRegistry::add_hold_unlocked(std::string holder_name,
                                                                    Lsn lsn) {
  std::unique_ptr<RetentionHold> hold(new RetentionHold(*this, std::move(holder_name), lsn));
  holds_.push_back(hold.get());
  return hold;
}

bool RetentionRegistry::try_release_before(Lsn lsn) {
  const LockGuard lock(mutex_);
  if (std::ranges::any_of(holds_, [&](const RetentionHold* hold) { return hold->lsn_ < lsn; })) {
    return false;
  }
  oldest_lsn_ = std::max(oldest_lsn_, lsn);
  return true;
}

size_t RetentionRegistry::revoke_holds(Lsn lsn) {
  const LockGuard lock(mutex_);
  for (RetentionHold* hold : holds_) {
    hold->is_revoked_ = hold->is_revocable_ && hold->lsn_ < lsn;
  }
  return std::erase_if(holds_, [](const RetentionHold* hold) { return hold->is_revoked(); });
}

Lsn RetentionRegistry::get_oldest_lsn() const {
  const LockGuard lock(mutex_);
  return oldest_lsn_;
}

std::string RetentionRegistry::describe_holds() const {
  const LockGuard lock(mutex_);
  std::vector<std::string> descriptions;
  for (const RetentionHold* hold : holds_) {
    descriptions.push_back(hold->holder_name_ + " from " + format_lsn(hold->lsn_));
  }
  return absl::StrJoin(descriptions, ", ");
}

}  // namespace walshift::wal
