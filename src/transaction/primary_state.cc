#include "transaction/primary_state.h"

namespace walshift::transaction {

void PrimaryState::retain_write_state(Lsn end_lsn, std::unique_ptr<WriteState> write_state,
                                      const LockOwner* owner) {
  const LockGuard guard(mutex_);
  if (end_lsn > get_resolved_lsn()) {
    retained_write_states_.emplace(end_lsn,
                                   RetainedWriteState{owner, nullptr, std::move(write_state)});
  }
}

void PrimaryState::retain_session_locks(const LockOwner& owner,
                                        const std::shared_ptr<void>& locks) {
  const LockGuard guard(mutex_);
  for (auto& [end_lsn, retained] : retained_write_states_) {
    if (retained.owner == &owner) {
      retained.session_locks = locks;
    }
  }
}

void PrimaryState::end_catalog_append(Lsn end_lsn) {
  const LockGuard guard(mutex_);
  catalog_end_lsn_ = std::max(catalog_end_lsn_.load(), end_lsn);
  --catalog_append_count_;
}

void PrimaryState::publish_lsn(Lsn lsn) {
  get_resolved_watermark().advance_to(lsn);
  const LockGuard guard(mutex_);
  retained_write_states_.erase(retained_write_states_.begin(),
                               retained_write_states_.upper_bound(lsn));
}

void PrimaryState::end_term(Lsn end_lsn) {
  mark_superseded(end_lsn);
  publish_lsn(kMaxLsn);
}

}  // namespace walshift::transaction
