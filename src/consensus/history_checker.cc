#include "consensus/history_checker.h"

#include <algorithm>

#include "common/history_epoch.h"

namespace walshift::consensus {

void HistoryChecker::begin_term() {
  primary_history_ = environment_.get_term_history();
  primary_history_.clear_memberships();
}

Lsn HistoryChecker::compare_logs(const Heartbeat& heartbeat) {
  primary_history_ = heartbeat.history;
  const Lsn end_lsn = environment_.get_insert_position().lsn;
  // The heartbeat was sent after this node started, and a primary's log never shrinks.
  if (initial_log_end_.term == heartbeat.term && initial_log_end_.lsn > heartbeat.end_lsn) {
    mismatched_term_ = heartbeat.term;
  }
  // The primary's own term is still growing, so no record of that term diverges.
  const wal::TermHistory history = environment_.get_term_history();
  const Lsn common_end_lsn = history.find_common_end(end_lsn, primary_history_, kMaxLsn);
  // The stream would find that too, but only after this node has begun to serve its rows.
  if (history.has_different_nonce(primary_history_, common_end_lsn)) {
    mismatched_term_ = heartbeat.term;
  }
  return common_end_lsn;
}

std::optional<HistoryConflict> HistoryChecker::find_conflict(Lsn common_end_lsn,
                                                             Lsn commit_lsn) const {
  const wal::TermHistory& history = primary_history_;
  using enum HistoryConflict::Kind;
  const wal::LogPosition end = environment_.get_insert_position();
  if (history.get_entries().back().term == mismatched_term_) {
    return HistoryConflict{kUnrelated, kInvalidLsn, end.lsn};
  }
  if (common_end_lsn == end.lsn) {
    return std::nullopt;
  }
  if (common_end_lsn < commit_lsn) {
    return HistoryConflict{kCommitted, common_end_lsn, commit_lsn};
  }
  // An elected primary has every commit, but a forced one proves nothing about the tail, and after
  // a reboot commit_lsn can be lower than it was.
  const auto next_entry =
      std::ranges::upper_bound(history.get_entries(), end.term, {}, &wal::TermHistory::Entry::term);
  if (common_end_lsn < boot_state_.inherited_end_lsn && next_entry != history.get_entries().end() &&
      get_history_epoch(next_entry->term) >
          get_history_epoch(history.get_term_at(common_end_lsn))) {
    return HistoryConflict{kPossiblyCommitted, common_end_lsn, boot_state_.inherited_end_lsn};
  }
  if (environment_.is_inside_record(common_end_lsn)) {
    return HistoryConflict{kUnrelated, kInvalidLsn, end.lsn};
  }
  return std::nullopt;
}

bool HistoryChecker::is_in_conflicting_history(wal::LogPosition position) const {
  return conflict_ && position.term > environment_.get_insert_position().term &&
         primary_history_.get_term_at(position.lsn) == position.term;
}

}  // namespace walshift::consensus
