#pragma once

#include <string>
#include <vector>

#include "slot/state_machine.h"

// The records and invariants that the random and the exhaustive simulation share.
namespace walshift::simulation {

inline constexpr slot::Scope kScopes[] = {slot::Scope::kCluster, slot::Scope::kLocal};

// Throws std::logic_error unless `condition` holds.
void check_invariant(bool condition, const char* description);

// A chunked transaction is its kBegin and a kLean, kRich or kAbort record with `begin_lsn`.
enum class RecordKind : uint8_t {
  kOther,
  kTermStart,
  kLean,
  kRich,
  kOn,
  kOff,
  kSlot,
  kBegin,
  kAbort,
  kClusterVersion,
};

struct Record {
  RecordKind kind = RecordKind::kOther;
  Term term = 0;
  std::string payload;
  Lsn begin_lsn = kInvalidLsn;
};

// The record at index i ends at LSN i + 1.
class CommittedLog {
 public:
  // Checks that status records alternate and that no lean transaction follows an on record.
  void add_record(Record record);

  Lsn get_end_lsn() const { return records_.size(); }
  const Record& get_record(Lsn end_lsn) const { return records_[end_lsn - 1]; }

  // Returns the oldest LSN that the transactions that end after `lsn` can need.
  Lsn get_restart_lsn(Lsn lsn) const { return restart_lsns_[lsn]; }

  // Returns the end of the last rich transaction or backfill request at or before `lsn`, or 0.
  Lsn get_last_commit_lsn(Lsn lsn) const { return last_commit_lsns_[lsn]; }

  // The ends of the backfill requests, ascending.
  const std::vector<Lsn>& get_backfill_lsns() const { return backfill_lsns_; }

  // Stands for the state that a reader of `slot` computes at `lsn`. Each request changes it.
  slot::BackfillState make_backfill_state(const slot::Slot& slot, Lsn lsn) const;

  // Dispatches a record as the replayer does, and checks its effect on the cluster slots.
  void apply_record(slot::StateMachine& machine, Lsn end_lsn) const;

  // Checks that each valid slot of `machine` can decode the log up to `applied_lsn`.
  void check_slots(const slot::StateMachine& machine, Lsn applied_lsn, Lsn oldest_wal_lsn) const;

 private:
  std::vector<Record> records_;
  std::vector<Lsn> status_lsns_;            // The on records are at the even indexes.
  std::vector<Lsn> open_transaction_lsns_;  // Ascending.
  std::vector<Lsn> backfill_lsns_;
  std::vector<Lsn> restart_lsns_ = {0};
  std::vector<Lsn> last_commit_lsns_ = {0};
};

}  // namespace walshift::simulation
