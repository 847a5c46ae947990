#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/mutex.h"

namespace walshift::wal {

class RetentionRegistry;

// Keeps the WAL from an LSN onward until it is destroyed, which must precede the destruction of
// its registry. The holder enforces its own cap. Thread-safe.
class RetentionHold {
 public:
  RetentionHold(const RetentionHold&) = delete;
  RetentionHold& operator=(const RetentionHold&) = delete;
  ~RetentionHold();

  // A lower `lsn` has no effect; to move back, acquire another hold.
  void advance_to(Lsn lsn);
  Lsn get_lsn() const { return lsn_; }

  // Lets RetentionRegistry::revoke_holds end this hold. Reading its WAL can then throw 58P01.
  void allow_revocation() { is_revocable_ = true; }
  bool is_revoked() const { return is_revoked_; }

 private:
  friend class RetentionRegistry;

  RetentionHold(RetentionRegistry& registry, std::string holder_name, Lsn lsn)
      : registry_(registry), holder_name_(std::move(holder_name)), lsn_(lsn) {}

  RetentionRegistry& registry_;
  const std::string holder_name_;
  std::atomic<Lsn> lsn_;
  std::atomic<bool> is_revocable_ = false;
  std::atomic<bool> is_revoked_ = false;
};

// Lists every holder of WAL. Acquisition is serialized with removal, so a hold that was granted
// has its WAL unless it is revoked. Thread-safe.
class RetentionRegistry {
 public:
  explicit RetentionRegistry(Lsn oldest_lsn) : oldest_lsn_(oldest_lsn) {}

  // Returns nullptr if the WAL at `lsn` has been removed.
  std::unique_ptr<RetentionHold> acquire_hold(std::string holder_name, Lsn lsn);

  // Holds all WAL that is still available.
  std::unique_ptr<RetentionHold> acquire_oldest_hold(std::string holder_name);

  // Gives up the WAL before `lsn`. Returns false, with no effect, if a holder needs it.
  bool try_release_before(Lsn lsn);

  // Ends the revocable holds that need WAL before `lsn`, and returns their number.
  size_t revoke_holds(Lsn lsn);

  // The start of the oldest record that is still available.
  Lsn get_oldest_lsn() const;

  // Returns text such as "the checkpoint from 0/2000000, the slots from 0/1000000".
  std::string describe_holds() const;

 private:
  friend class RetentionHold;

  std::unique_ptr<RetentionHold> add_hold_unlocked(std::string holder_name, Lsn lsn)
      REQUIRES(mutex_);

  mutable Mutex mutex_;
  Lsn oldest_lsn_ GUARDED_BY(mutex_);
  std::vector<RetentionHold*> holds_ GUARDED_BY(mutex_);
};

}  // namespace walshift::wal
