#pragma once

#include <array>
#include <map>
#include <string_view>

#include "common/clock.h"
#include "common/identifiers.h"

namespace walshift::disk {

inline constexpr uint64_t kUnlimitedSize = uint64_t{1} << 60;

// Slots, archives and seeds may retain this much WAL on any disk. Less would free next to nothing.
inline constexpr uint64_t kMinRetainedSize = uint64_t{32} << 20;

// Even a full disk retains the WAL of members that keep up.
inline constexpr uint64_t kMinPeerKeepSize = uint64_t{16} << 20;

struct Space {
  // A tenth of the capacity, and at most 1 GiB.
  uint64_t get_reserve_size() const;

  uint64_t available_size = kUnlimitedSize;
  uint64_t capacity = kUnlimitedSize;
};

// What a node has stored, and what it has yet to write.
struct Usage {
  Lsn oldest_lsn = kInvalidLsn;
  Lsn oldest_segment_end_lsn = kMaxLsn;  // kMaxLsn for the last segment, as in the next pair.
  Lsn redo_lsn = kInvalidLsn;
  Lsn redo_segment_end_lsn = kMaxLsn;
  Lsn applied_lsn = kInvalidLsn;
  Lsn replayable_lsn = kInvalidLsn;  // Replay and a checkpoint can reach it without more WAL.
  Lsn flush_lsn = kInvalidLsn;
  Lsn follower_lsn = kMaxLsn;  // The flush LSN of the slowest standby that makes progress.
  Lsn limit_lsn = kMaxLsn;     // Up to where the standbys and the archive accept bulk WAL.
  uint64_t table_size = 0;
  uint64_t memtable_size = 0;
  uint64_t next_compaction_size = 0;                  // What the next compaction of level 0 writes.
  uint64_t routine_compaction_size = kUnlimitedSize;  // The same, while compactions keep up.
  bool is_primary = false;
  bool is_compaction_overdue = false;  // Replay and checkpoints are about to wait for it.
  bool retains_values = false;         // For slots, so a flush drops no replaced value.
  bool has_failed_write = false;       // The kernel has refused WAL, whatever space it reports.
  bool has_exceeded_quota = false;     // It did so because of a quota, which it may not report.
  bool is_reseeding = false;  // The disk has a seed and the files that it replaces, or soon will.
};

enum class Use : uint8_t {
  kWal,          // Of an admitted bulk write, until its append.
  kTransaction,  // The copy that replay makes of a large transaction's staged rows.
  kCompaction,
  kSeed,  // The download of a reseed, or of a repair by key range.
};
inline constexpr size_t kUseCount = 4;

enum class WalClass : uint8_t {
  kBulk,    // Bulk writes, and a standby's backlog for which no commit waits.
  kCommit,  // What a current standby receives.
};

struct Credit {
  Lsn end_lsn = kInvalidLsn;        // WAL up to here needs no new measurement.
  bool is_space_returning = false;  // Otherwise waiting is useless, and further WAL is written too.
};

// The policy's result for one measurement.
struct Decision {
  const Credit& get_credit(WalClass wal_class) const {
    return wal_class == WalClass::kBulk ? bulk_credit : commit_credit;
  }

  Space space;
  Usage usage;
  std::array<uint64_t, kUseCount> reserved_sizes{};  // Yet to be written, by Use.
  uint64_t checkpoint_size = 0;                      // Likewise, by the next checkpoint.

  bool should_remove_wal = false;  // Without waiting for the next checkpoint.
  bool needs_checkpoint = false;
  bool should_pause_replay = false;  // Of a standby, until its compactions have caught up.
  uint64_t peer_keep_size = 0;       // Of WAL, as is the next.
  uint64_t archive_keep_size = 0;
  Credit bulk_credit;
  Lsn bulk_limit_lsn = kMaxLsn;        // For the sake of the standbys and the archive.
  Lsn granted_lsn = kMaxLsn;           // What a standby reports as its credit for bulk WAL.
  uint64_t usable_size = 0;            // For spills and large transactions.
  uint64_t shortage_size = 0;          // What the holders of WAL and values must release.
  Duration shortage_duration{};        // For which shortage_size has been above zero.
  Lsn min_retained_lsn = kInvalidLsn;  // Slots lose the WAL before it.
  Lsn min_seed_lsn = kInvalidLsn;      // Likewise, the seeds and backups that this node sends.
  Credit commit_credit;
  bool refuses_writes = false;
  bool can_take_checkpoint = true;
};

struct Account {
  std::string_view name;
  uint64_t reserved_size;
};

// For operators: what each use has reserved.
std::array<Account, kUseCount + 1> list_accounts(const Decision& decision);

// Accounts for a node's disk space, and decides what yields when it runs short. The order is that
// of the last fields of Decision (docs/disk-space.md). Does no I/O and reads no clock. Not
// thread-safe.
class Policy {
 public:
  using ReservationId = uint64_t;

  // Holders of WAL count as releasing it for this long after their last progress.
  static constexpr Duration kReleaseTimeout = 5s;
  // A backup or seed can be hours of work, which a shorter shortage does not discard.
  static constexpr Duration kRevocationDelay = 1500ms;

  // `demanded_lsn` is the end of the bulk or commit WAL that waits for credit, if any.
  const Decision& update_decision(Space space, const Usage& usage, TimePoint now,
                                  Lsn demanded_lsn = kInvalidLsn);
  const Decision& get_decision() const { return decision_; }

  // Returns what `use` can reserve, after the reservations and releases since the last decision.
  uint64_t get_usable_size(Use use = Use::kTransaction) const;

  // Returns whether the WAL from `start_lsn`, which excludes reserved WAL, may grow by `size`.
  // `is_measured` says that the decision is new, so that the write may exceed its credit.
  bool can_write_wal(WalClass wal_class, Lsn start_lsn, uint64_t size, bool is_measured) const;

  // Compactions start in the order of their reservations. The first waits only while WAL returns
  // space: the store stops all writes without it, and it may write far less than it reserves.
  bool try_start_compaction(ReservationId id);

  // Reserves unconditionally; get_usable_size and can_write_wal say whether that fits.
  ReservationId add_reservation(Use use, uint64_t size);
  void record_write(ReservationId id, uint64_t size);
  void remove_reservation(ReservationId id, TimePoint now);

 private:
  struct Entry {
    Use use;
    uint64_t size;
    uint64_t written_size = 0;
    bool is_started = true;
  };

  uint64_t sum_unwritten_sizes(Use use) const;
  uint64_t sum_unwritten_copies() const;
  uint64_t sum_admitted_writes() const;
  uint64_t sum_compaction_outputs() const;
  uint64_t sum_replaced_inputs() const;
  bool update_wal_release(const Decision& previous, TimePoint now);
  // `settled_size` is what will be available once the compactions have returned their space.
  void decide_shortage(uint64_t settled_size);
  void decide_peer_retention(uint64_t settled_size);
  void decide_replay_pause();
  void decide_credits(bool is_wal_released, Lsn demanded_lsn);

  Decision decision_;
  uint64_t spare_size_ =
      0;  // Above the reserve, at the last measurement, less what was written since.
  std::map<ReservationId, Entry> entries_;
  ReservationId last_id_ = 0;
  ReservationId measured_id_ = 0;  // The last one that the decision includes.
  // The sizes of finished compactions' inputs, by the time until which their deletion may last.
  std::multimap<TimePoint, uint64_t> replaced_inputs_;
  TimePoint release_deadline_;
  TimePoint shortage_start_time_;
};

}  // namespace walshift::disk
