#pragma once

#include <map>
#include <memory>

#include "common/mutex.h"
#include "transaction/bulk/build_registry.h"
#include "transaction/counters.h"
#include "transaction/key_update_log.h"
#include "transaction/missing_key_filter.h"
#include "transaction/publication_events.h"
#include "transaction/term_log.h"
#include "transaction/write_state.h"

namespace walshift::transaction {

// What the transactions of one term share. Each term starts with a new one, so no lock, pending
// version or reserved range can refer to WAL that a later primary replaced. Thread-safe.
class PrimaryState : public TermLog {
 public:
  PrimaryState(Term term, wal::Wal& wal, const storage::Store& store,
               SpillDirectory& spill_directory, const StandbyLagSource& lag_source)
      : TermLog(term, wal, store, lag_source),
        spill_directory_(spill_directory),
        counters_(*this, store) {}

  SpillDirectory& get_spill_directory() { return spill_directory_; }
  SpilledLocks& get_spilled_locks() { return spilled_locks_; }
  LockTable& get_lock_table() { return lock_table_; }
  Counters& get_counters() { return counters_; }
  KeyUpdateLog& get_key_update_log() { return key_update_log_; }
  KeyUpdateLog& get_exclusive_update_log() { return exclusive_update_log_; }
  MissingKeyFilter& get_missing_key_filter() { return missing_key_filter_; }
  BuildRegistry& get_build_registry() { return build_registry_; }
  PublicationEvents& get_publication_events() { return publication_events_; }

  // Keeps the locks and pending versions of a commit whose session stopped waiting for it.
  void retain_write_state(Lsn end_lsn, std::unique_ptr<WriteState> write_state,
                          const LockOwner* owner);

  // Keeps `locks` for as long as the retained write state of `owner`, if there is one.
  void retain_session_locks(const LockOwner& owner, const std::shared_ptr<void>& locks);

  // These enclose the append of a commit that changes the catalog.
  void begin_catalog_append() { ++catalog_append_count_; }
  void end_catalog_append(Lsn end_lsn);  // kInvalidLsn if the append failed.

  // Returns false if each catalog change that this term has appended is visible.
  bool may_have_unpublished_catalog() const {
    return catalog_append_count_ > 0 || catalog_end_lsn_ > get_resolved_lsn();
  }

  // For the applier. `end_lsn` is the end of the term's last committed record.
  void publish_lsn(Lsn lsn);
  void end_term(Lsn end_lsn);

 private:
  struct RetainedWriteState {
    const LockOwner* owner;
    std::shared_ptr<void> session_locks;
    std::unique_ptr<WriteState> write_state;
  };

  SpillDirectory& spill_directory_;
  LockTable lock_table_;
  SpilledLocks spilled_locks_{lock_table_};
  Counters counters_;
  KeyUpdateLog key_update_log_{spill_directory_};
  KeyUpdateLog exclusive_update_log_{spill_directory_, KeyUpdateKind::kExclusiveUpdate};
  MissingKeyFilter missing_key_filter_;
  BuildRegistry build_registry_;
  PublicationEvents publication_events_;
  std::atomic<size_t> catalog_append_count_ = 0;
  std::atomic<Lsn> catalog_end_lsn_ = kInvalidLsn;  // Written under mutex_.

  Mutex mutex_;  // Taken before the lock table's mutexes.
  std::map<Lsn, RetainedWriteState> retained_write_states_ GUARDED_BY(mutex_);
};

}  // namespace walshift::transaction
