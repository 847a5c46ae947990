#pragma once

#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "common/duration_histogram.h"
#include "slot/state_machine.h"

namespace walshift::node {

// Logs each mode switch and invalidation with its cause, and times the switches that this node
// leads. Not thread-safe, except for the histograms. `state_machine` must outlive it.
class SlotEventLog {
 public:
  explicit SlotEventLog(const slot::StateMachine& state_machine) : state_machine_(state_machine) {}

  // Logs the invalid slots that the previous call did not see. Linear in the number of slots.
  void log_invalidations();

  // Logs `slot` if it is invalid and was not logged yet.
  void log_invalidation(const slot::Slot& slot);

  // Call it after slots may have been added or removed.
  void track_valid_slot();

  // The primary begins a switch, and a new term abandons it.
  void start_switch_timer() { switch_start_time_ = get_monotonic_time(); }
  void cancel_switch_timer() { switch_start_time_.reset(); }

  // Call it before the state machine applies the status record that ends at `end_lsn`.
  void log_switch(bool is_rich, Lsn end_lsn);

  const DurationHistogram& get_switch_durations(bool is_rich) const {
    return switch_durations_[is_rich];
  }

 private:
  const slot::StateMachine& state_machine_;
  std::set<std::tuple<slot::Scope, std::string, Lsn>> logged_invalidations_;
  std::optional<slot::Slot> valid_slot_;  // Any one; rich mode cannot end while it is valid.
  std::string removal_cause_;             // What happened to the previous valid_slot_.
  std::optional<TimePoint> switch_start_time_;
  std::array<DurationHistogram, 2> switch_durations_;
};

}  // namespace walshift::node
