#pragma once

#include <optional>

#include "consensus/boot_scoped_state.h"
#include "consensus/environment.h"

namespace walshift::consensus {

// WAL that a node keeps although the primary lacks it.
struct HistoryConflict {
  enum class Kind {
    kCommitted,
    kPossiblyCommitted,
    kUnrelated,  // The logs differ within a term, so start_lsn is unknown.
  };

  Kind kind = Kind::kCommitted;
  Lsn start_lsn = kInvalidLsn;
  Lsn end_lsn = kInvalidLsn;
};

// Compares the local log with the primary's.
class HistoryChecker {
 public:
  // The arguments must outlive the checker.
  HistoryChecker(const Environment& environment, const BootScopedState& boot_state)
      : environment_(environment),
        boot_state_(boot_state),
        initial_log_end_(environment.get_flush_position()) {}

  const wal::TermHistory& get_primary_history() const { return primary_history_; }
  const std::optional<HistoryConflict>& get_conflict() const { return conflict_; }
  wal::LogPosition get_initial_log_end() const { return initial_log_end_; }
  bool is_in_conflicting_history(wal::LogPosition position) const;

  // Call it when this node has appended its term-start record.
  void begin_term();

  // Adopts the history of a new primary's `heartbeat`, and returns where the logs diverge.
  Lsn compare_logs(const Heartbeat& heartbeat);

  // Returns a conflict if the local log must not be truncated to the result of compare_logs.
  std::optional<HistoryConflict> find_conflict(Lsn common_end_lsn, Lsn commit_lsn) const;

  void set_conflict(std::optional<HistoryConflict> conflict) { conflict_ = conflict; }
  void set_mismatched_term(Term term) { mismatched_term_ = term; }

 private:
  const Environment& environment_;
  const BootScopedState& boot_state_;
  // While a primary is known, the local log is a prefix of the log with this history. During a
  // conflict, it is the history that the node refuses.
  wal::TermHistory primary_history_;
  std::optional<HistoryConflict> conflict_;
  Term mismatched_term_ = 0;  // The latest term whose primary had other records within a term.
  const wal::LogPosition initial_log_end_;
};

}  // namespace walshift::consensus
