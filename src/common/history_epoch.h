#pragma once

#include "common/identifiers.h"

// Terms are divided into history epochs. Within one epoch no committed record is lost. An operator
// command that accepts a possible loss moves the term into the next epoch, so that fact is as
// durable as the term, and every later primary's term-start record carries it.
namespace walshift {

inline constexpr Term kTermsPerHistoryEpoch = 1'000'000'000;

constexpr uint64_t get_history_epoch(Term term) { return term / kTermsPerHistoryEpoch; }

// Returns the first term of the epoch that follows the epoch of `term`.
constexpr Term get_next_epoch_term(Term term) {
  return (get_history_epoch(term) + 1) * kTermsPerHistoryEpoch;
}

}  // namespace walshift
