#include "transaction/primary_state.h"

namespace walshift::transaction {

void PrimaryState::retain_write_state(Lsn end_lsn, std::unique_ptr<WriteState> write_state) {
  const LockGuard guard(mutex_);
  if (end_lsn > get_resolved_watermark().get_lsn()) {
    retained_write_states_.emplace(end_lsn, std::move(write_state));
  }
}

void PrimaryState::publish_lsn(Lsn lsn) {
  get_resolved_watermark().advance_to(lsn);
  const LockGuard guard(mutex_);
  retained_write_states_.erase(retained_write_states_.begin(),
                               retained_write_states_.upper_bound(lsn));
}

void PrimaryState::end_term(Lsn end_lsn) {
  set_term_end(end_lsn);
  publish_lsn(kMaxLsn);
}

}  // namespace walshift::transaction
