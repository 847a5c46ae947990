#pragma once

#include <map>
#include <memory>

#include "common/mutex.h"
#include "transaction/counters.h"
#include "transaction/key_update_log.h"
#include "transaction/publication_events.h"
#include "transaction/term_log.h"
#include "transaction/write_state.h"

namespace walshift::transaction {

// What the transactions of one term share. Each term starts with a new one, so no lock, pending
// version or reserved range can refer to WAL that a later primary replaced. Thread-safe.
class PrimaryState : public TermLog {
 public:
  PrimaryState(Term term, wal::Wal& wal, const storage::Store& store,
               SpillDirectory& spill_directory)
      : TermLog(term, wal, store), spill_directory_(spill_directory), counters_(*this, store) {}

  SpillDirectory& get_spill_directory() { return spill_directory_; }
  SpilledLocks& get_spilled_locks() { return spilled_locks_; }
  LockTable& get_lock_table() { return lock_table_; }
  Counters& get_counters() { return counters_; }
  KeyUpdateLog& get_key_update_log() { return key_update_log_; }
  PublicationEvents& get_publication_events() { return publication_events_; }

  // Keeps the locks and pending versions of a commit whose session stopped waiting for it.
  void retain_write_state(Lsn end_lsn, std::unique_ptr<WriteState> write_state);

  // For the applier. `end_lsn` is the end of the term's last committed record.
  void publish_lsn(Lsn lsn);
  void end_term(Lsn end_lsn);

 private:
  SpillDirectory& spill_directory_;
  LockTable lock_table_;
  SpilledLocks spilled_locks_{lock_table_};
  Counters counters_;
  KeyUpdateLog key_update_log_{spill_directory_};
  PublicationEvents publication_events_;

  Mutex mutex_;  // Taken before the lock table's mutexes.
  std::map<Lsn, std::unique_ptr<WriteState>> retained_write_states_ GUARDED_BY(mutex_);
};

}  // namespace walshift::transaction
