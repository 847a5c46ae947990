#pragma once

#include "transaction/record/commit_time.h"
#include "wal/batch.h"
#include "wal/lsn_jumps.h"

namespace walshift::archive {

// Selects a prefix of the log. At most one field is set; with none, the prefix is the whole log.
struct RecoveryTarget {
  std::optional<Lsn> lsn;        // The prefix has the records that end at or before it.
  std::optional<WallTime> time;  // The prefix ends before the first record with a later time.
};

// Returns `time` as a timestamptz literal.
std::string format_time(WallTime time);

// Finds where the WAL of a backup and an archive reaches a target. The methods throw 22023 if the
// WAL cannot give exactly the state at the target, or 55000 if a jump has passed over it. Not
// thread-safe.
class TargetFinder {
 public:
  // No commit in the backup's row store is later than `backup_time`, if that is known.
  TargetFinder(RecoveryTarget target, Lsn backup_end_lsn, std::optional<WallTime> backup_time,
               wal::LsnJumps backup_jumps = {});

  // Call it for each record of the backup, and then of the archive until has_reached_target.
  // Returns whether `record` belongs to the prefix.
  bool accept_record(const wal::Record& record);

  bool has_reached_target() const { return has_reached_target_; }

  // Call it if the archive ends first.
  void check_end_of_archive() const;

  // Returns the end of the prefix so far, such as "LSN 0/1000080 (2027-01-08 12:00:00+00)".
  std::string describe_end() const;

 private:
  [[noreturn]] void throw_target_before_backup() const;
  std::string describe_target() const;
  std::optional<Lsn> get_target_position() const;

  const RecoveryTarget target_;
  const Lsn backup_end_lsn_;
  wal::LsnJumps jumps_;
  transaction::TimeReader time_reader_;
  Lsn end_lsn_;
  std::optional<WallTime> end_time_;  // The latest time in the prefix.
  bool is_end_time_unknown_;          // A commit without a time follows the last known time.
  bool has_reached_target_;
};

}  // namespace walshift::archive
