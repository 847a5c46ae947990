#pragma once

#include "wal/term_history.h"

// A term that an operator has forced may lack commits of earlier terms. It exceeds the previous
// term of the log by kLossTermIncrement or more, which ordinary elections never do. Terms only
// increase, so the gap reaches the log even if the forced primary crashes and another is elected.
namespace walshift::consensus {

inline constexpr Term kLossTermIncrement = 1'000'000'000;

// `previous_term` and `term` are consecutive in one log.
constexpr bool is_loss_term(Term previous_term, Term term) {
  return term - previous_term >= kLossTermIncrement;
}

// Returns the start of the latest term that began with a possible loss, or kInvalidLsn. The LSNs
// from there on may have belonged to other commits before.
inline Lsn find_latest_loss_lsn(const wal::TermHistory& history) {
  Lsn loss_lsn = kInvalidLsn;
  Term previous_term = 0;
  for (const auto& [term, start_lsn] : history.get_entries()) {
    if (is_loss_term(previous_term, term)) {
      loss_lsn = start_lsn;
    }
    previous_term = term;
  }
  return loss_lsn;
}

}  // namespace walshift::consensus
