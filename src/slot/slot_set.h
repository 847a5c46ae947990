#pragma once

#include <map>
#include <string>
#include <string_view>

#include "slot/command.h"

namespace walshift::slot {

// An LSN, with what a slot needs in order to start there.
struct SlotPosition {
  Lsn lsn = kInvalidLsn;
  Lsn restart_lsn = kInvalidLsn;     // Of a slot that starts at `lsn`.
  Lsn activation_lsn = kInvalidLsn;  // kInvalidLsn while decoding is disabled.
  bool is_version_3 = false;         // Whether the slot can store its fields of that version.
  bool is_version_4 = false;         // Whether all nodes apply the rules of that version.
};

// The slots of one scope. Every transition is deterministic, so nodes that replay the same log
// have equal cluster slots and agree on each command's result. Not thread-safe.
class SlotSet {
 public:
  using Map = std::map<std::string, Slot, std::less<>>;

  explicit SlotSet(Scope scope) : scope_(scope) {}

  Result apply_command(const Command& command, SlotPosition position);

  // Starts the requested slots at the on record that ends at `position`.
  void apply_activation(SlotPosition position);

  // Invalidates the ready slots and removes the creating slots that depend on an on record before
  // the status record that ends at `lsn`.
  void apply_deactivation(Lsn lsn);

  // Invalidates each valid slot, as of `lsn`.
  void invalidate_slots(Invalidation invalidation, Lsn lsn);

  // Confirms the slot `name` over the slot records from `start_lsn` to `position`. Returns
  // false, with no effect, unless the slot is valid and has a holder.
  bool skip_to_position(std::string_view name, Lsn start_lsn, SlotPosition position);

  // Returns the permanent slots with only their names and plugins, invalidated with `invalidation`.
  SlotSet make_invalidated_copy(Invalidation invalidation) const;

  void remove_slots_in_state(State state);

  // Pointers and references are valid until the next change.
  const Slot* find_slot(std::string_view name) const;
  const Map& get_slots() const { return slots_; }

  // Unfinished slots count.
  const Slot* find_valid_slot() const;
  bool has_valid_slot() const { return find_valid_slot() != nullptr; }

  // These return kMaxLsn if no slot needs WAL.
  Lsn get_minimum_restart_lsn() const { return get_minimum_lsn(&Slot::restart_lsn); }
  Lsn get_minimum_confirmed_lsn() const { return get_minimum_lsn(&Slot::confirmed_lsn); }

  auto get_fields() { return std::tie(slots_); }

 private:
  Lsn get_minimum_lsn(Lsn Slot::* position) const;
  Result create_slot(const Command& command, SlotPosition position);
  Result update_slot(const Command& command, SlotPosition position);
  void end_sessions(const Command& command);

  Scope scope_;
  Map slots_;
};

}  // namespace walshift::slot
