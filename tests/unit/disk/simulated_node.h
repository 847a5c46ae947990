#pragma once

#include <deque>
#include <list>
#include <optional>
#include <random>
#include <string>

#include "disk/policy.h"

namespace walshift::disk {

// A way in which the simulated node misuses the policy.
enum class Fault {
  kNone,
  kIgnoredCredit,
  kUnreservedWal,
  kUnreservedCompaction,
  kUnreservedTransaction,
  kUnreportedFollower,
  kIgnoredCheckpointRequest,
  kUnyieldingSlot,
};

// One node's disk during a load, with sizes, rates and delays that a seed chooses. The load fits,
// so no write may fail, and no holder of WAL that advances may lose it.
class SimulatedNode {
 public:
  SimulatedNode(uint64_t seed, Fault fault);

  // Returns the first violation, or nullopt once the load has completed.
  std::optional<std::string> run_load();

 private:
  // Writes `size` bytes, and returns its own or as many other bytes at `release_time`.
  struct Job {
    Policy::ReservationId id = 0;
    uint64_t size = 0;
    uint64_t written_size = 0;
    bool is_started = false;
    TimePoint release_time = kNoDeadline;
  };

  struct Writer {
    Policy::ReservationId id = 0;
    TimePoint append_time;
  };

  uint64_t draw_number(uint64_t min, uint64_t max);
  uint64_t get_used_size() const;
  const Decision& measure_disk(Lsn demanded_lsn = kInvalidLsn);
  void apply_decision();
  void write_wal();
  void advance_holders();
  void replay_wal();
  void run_checkpoint();
  void run_compactions();
  void run_large_transaction();
  void remove_wal();
  std::optional<std::string> find_violation() const;

  std::mt19937_64 random_;
  const Fault fault_;
  Policy policy_;
  TimePoint now_;
  TimePoint next_check_time_;

  const uint64_t capacity_;
  const uint64_t memtable_limit_;
  const uint64_t load_size_;
  const uint64_t write_size_;
  const size_t writer_count_;
  const WalClass wal_class_;  // kCommit for a standby.
  // In bytes per step.
  const uint64_t wal_rate_;
  const uint64_t replay_rate_;
  const uint64_t table_rate_;
  const uint64_t follower_rate_;  // 0 without a follower.
  const size_t slot_lag_steps_;
  const bool is_slot_abandoned_;

  uint64_t wal_allowance_ = 0;
  std::deque<Writer> writers_;
  Lsn oldest_lsn_ = 0;
  Lsn redo_lsn_ = 0;
  Lsn stored_lsn_ = 0;  // In table files, which have as many bytes as the WAL.
  Lsn applied_lsn_ = 0;
  Lsn flush_lsn_ = 0;
  Lsn follower_lsn_ = 0;
  Lsn peer_hold_lsn_ = 0;
  Lsn slot_lsn_ = 0;  // kMaxLsn after its invalidation.
  std::deque<Lsn> applied_lsns_;
  std::optional<Lsn> checkpoint_lsn_;
  TimePoint checkpoint_end_time_;
  Lsn compacted_lsn_ = 0;
  std::list<Job> compactions_;
  std::optional<Job> transaction_;
};

}  // namespace walshift::disk
