#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/identifiers.h"

namespace walshift::wal {

enum class HolderKind { kCheckpoint, kPeer, kSlot, kReader, kBaseBackup };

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

 private:
  friend class RetentionRegistry;

  RetentionHold(RetentionRegistry& registry, HolderKind kind, std::string name, Lsn lsn)
      : registry_(registry), kind_(kind), name_(std::move(name)), lsn_(lsn) {}

  RetentionRegistry& registry_;
  const HolderKind kind_;
  const std::string name_;
  std::atomic<Lsn> lsn_;
};

// Lists every holder of WAL. Acquisition is serialized with removal, so a hold that was granted
// always has its WAL. Thread-safe.
class RetentionRegistry {
 public:
  struct Holder {
    HolderKind kind;
    std::string name;
    Lsn lsn;
  };

  explicit RetentionRegistry(Lsn oldest_lsn) : oldest_lsn_(oldest_lsn) {}

  // Returns nullptr if the WAL at `lsn` has been removed.
  std::unique_ptr<RetentionHold> acquire_hold(HolderKind kind, std::string name, Lsn lsn);

  // Gives up the WAL before `lsn`. Returns false, with no effect, if a holder needs it.
  bool try_release_before(Lsn lsn);

  // The start of the oldest record that is still available.
  Lsn get_oldest_lsn() const;
  std::vector<Holder> list_holders() const;

 private:
  friend class RetentionHold;

  mutable std::mutex mutex_;
  Lsn oldest_lsn_;
  std::vector<const RetentionHold*> holds_;
};

}  // namespace walshift::wal
