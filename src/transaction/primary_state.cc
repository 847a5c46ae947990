#include "transaction/primary_state.h"

namespace walshift::transaction {

<<<<<<< HEAD
void throw_term_ended(Term term) {
  throw Error(sql_state::kSerializationFailure,
              "the transaction was rolled back because this node's term {} as primary has ended",
              term)
      .with_hint("Retry the transaction on the current primary.");
}

std::optional<Lsn> PrimaryState::append_record(wal::RecordType type, std::string_view payload,
                                               wal::AppendCondition condition) {
  const wal::AppendResult result = wal_.append(type, payload, term_, condition);
  if (result.status == wal::AppendStatus::kWrongTerm) {
    throw_term_ended(term_);
  }
  if (result.status != wal::AppendStatus::kAppended) {
    return std::nullopt;
  }
  return result.end_lsn;
}

void PrimaryState::wait_until_visible(Lsn end_lsn, runtime::Interrupts interrupts) const {
  resolved_watermark_.wait_for(end_lsn, kNoDeadline, interrupts);
  check_not_superseded(end_lsn);
}

void PrimaryState::check_not_superseded(Lsn lsn) const {
  if (lsn > term_end_lsn_) {
    throw_term_ended(term_);
  }
}

void PrimaryState::mark_superseded(Lsn start_lsn) {
  term_end_lsn_ = std::min(term_end_lsn_.load(), start_lsn);
}

void PrimaryState::wait_while_backlogged() const {
  while (store_.is_backlogged()) {
    runtime::sleep_for(kBacklogRetryInterval);
  }
}

void PrimaryState::retain_workspace(Lsn end_lsn, std::unique_ptr<Workspace> workspace,
                                    const LockOwner* owner) {
  const std::lock_guard guard(mutex_);
  if (end_lsn > resolved_watermark_.get_lsn()) {
    retained_workspaces_.emplace(end_lsn, RetainedWorkspace{owner, nullptr, std::move(workspace)});
||||||| f3cb858 (Restore the tree of 0.2.0)
void throw_term_ended(Term term) {
  throw Error(sql_state::kSerializationFailure,
              "the transaction was rolled back because this node's term {} as primary has ended",
              term)
      .with_hint("Retry the transaction on the current primary.");
}

std::optional<Lsn> PrimaryState::append_record(wal::RecordType type, std::string_view payload,
                                               wal::AppendCondition condition) {
  const wal::AppendResult result = wal_.append(type, payload, term_, condition);
  if (result.status == wal::AppendStatus::kWrongTerm) {
    throw_term_ended(term_);
  }
  if (result.status != wal::AppendStatus::kAppended) {
    return std::nullopt;
  }
  return result.end_lsn;
}

void PrimaryState::wait_until_visible(Lsn end_lsn, runtime::Interrupts interrupts) const {
  resolved_watermark_.wait_for(end_lsn, kNoDeadline, interrupts);
  if (end_lsn > term_end_lsn_) {
    throw_term_ended(term_);
  }
}

void PrimaryState::wait_while_backlogged() const {
  while (store_.is_backlogged()) {
    runtime::sleep_for(kBacklogRetryInterval);
  }
}

void PrimaryState::retain_workspace(Lsn end_lsn, std::unique_ptr<Workspace> workspace) {
  const std::lock_guard guard(mutex_);
  if (end_lsn > resolved_watermark_.get_lsn()) {
    retained_workspaces_.emplace(end_lsn, std::move(workspace));
=======
void PrimaryState::retain_write_state(Lsn end_lsn, std::unique_ptr<WriteState> write_state) {
  const LockGuard guard(mutex_);
  if (end_lsn > get_resolved_watermark().get_lsn()) {
    retained_write_states_.emplace(end_lsn, std::move(write_state));
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
  }
}

void PrimaryState::retain_session_locks(const LockOwner& owner,
                                        const std::shared_ptr<void>& locks) {
  const std::lock_guard guard(mutex_);
  for (auto& [end_lsn, retained] : retained_workspaces_) {
    if (retained.owner == &owner) {
      retained.session_locks = locks;
    }
  }
}

void PrimaryState::end_catalog_append(Lsn end_lsn) {
  const std::lock_guard guard(mutex_);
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
  set_term_end(end_lsn);
  publish_lsn(kMaxLsn);
}

}  // namespace walshift::transaction
