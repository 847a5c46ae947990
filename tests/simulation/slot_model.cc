#include "tests/simulation/slot_model.h"

#include <algorithm>
#include <stdexcept>

namespace walshift::simulation {

void check_invariant(bool condition, const char* description) {
  if (!condition) {
    throw std::logic_error(description);
  }
}

void CommittedLog::add_record(Record record) {
  const bool is_rich = status_lsns_.size() % 2 == 1;
  check_invariant(!is_rich || record.kind != RecordKind::kLean,
                  "a lean transaction follows an on record");
  if (record.kind == RecordKind::kOn || record.kind == RecordKind::kOff) {
    check_invariant(is_rich == (record.kind == RecordKind::kOff),
                    "status records do not alternate");
    status_lsns_.push_back(get_end_lsn() + 1);
  }
  if (record.kind == RecordKind::kTermStart) {
    open_transaction_lsns_.clear();
  } else if (record.kind == RecordKind::kBegin) {
    open_transaction_lsns_.push_back(get_end_lsn());
  }
  std::erase(open_transaction_lsns_, record.begin_lsn);
  const bool is_backfill =
      record.kind == RecordKind::kSlot && slot::is_backfill_command(record.payload);
  if (is_backfill) {
    backfill_lsns_.push_back(get_end_lsn() + 1);
  }
  last_commit_lsns_.push_back(record.kind == RecordKind::kRich || is_backfill
                                  ? get_end_lsn() + 1
                                  : last_commit_lsns_.back());
  records_.push_back(std::move(record));
  restart_lsns_.push_back(open_transaction_lsns_.empty() ? get_end_lsn()
                                                         : open_transaction_lsns_.front());
}

slot::BackfillState CommittedLog::make_backfill_state(const slot::Slot& slot, Lsn lsn) const {
  const auto next = std::ranges::upper_bound(backfill_lsns_, lsn);
  if (slot.scope == slot::Scope::kLocal || next == backfill_lsns_.begin() ||
      next[-1] <= slot.start_lsn) {
    return {};
  }
  return {.mode = slot::BackfillMode::kManual, .tables = {{1, {std::to_string(next[-1])}}}};
}

void CommittedLog::apply_record(slot::StateMachine& machine, Lsn end_lsn) const {
  const Record& record = get_record(end_lsn);
  const slot::SlotSet& slots = machine.get_slot_set(slot::Scope::kCluster);
  if (record.kind == RecordKind::kTermStart) {
    machine.apply_term_start(record.term, end_lsn);
    for (const auto& [name, slot] : slots.get_slots()) {
      check_invariant(slot.state == slot::State::kReady,
                      "an unfinished slot survived a term change");
    }
  } else if (record.kind == RecordKind::kOn || record.kind == RecordKind::kOff) {
    check_invariant(record.kind == RecordKind::kOn || !slots.has_valid_slot(),
                    "an off record follows a valid cluster slot");
    machine.apply_status_record(record.kind == RecordKind::kOn, end_lsn);
  } else if (record.kind == RecordKind::kSlot) {
    machine.apply_slot_record(record.payload, end_lsn - 1, end_lsn);
  } else if (record.kind == RecordKind::kClusterVersion) {
    machine.apply_cluster_version(kNewestFormatVersion);
  } else if (record.kind == RecordKind::kBegin) {
    machine.begin_chunked_transaction(end_lsn - 1);
  } else if (record.begin_lsn != kInvalidLsn) {
    machine.end_chunked_transaction(record.begin_lsn);
  }
}

void CommittedLog::check_slots(const slot::StateMachine& machine, Lsn applied_lsn,
                               Lsn oldest_wal_lsn) const {
  for (const slot::Scope scope : kScopes) {
    for (const auto& [name, slot] : machine.get_slot_set(scope).get_slots()) {
      if (!slot.is_valid() || slot.state == slot::State::kRequested) {
        continue;
      }
      check_invariant(slot.restart_lsn >= oldest_wal_lsn, "a valid slot lost its WAL");
      check_invariant(slot.backfill == make_backfill_state(slot, slot.confirmed_lsn),
                      "the backfill state of a slot is not that of its position");
      check_invariant(slot.restart_lsn <= get_restart_lsn(slot.confirmed_lsn),
                      "a valid slot restarts after a chunk that it needs");
      const auto next_status = std::ranges::upper_bound(status_lsns_, slot.confirmed_lsn);
      check_invariant((next_status - status_lsns_.begin()) % 2 == 1,
                      "a valid slot starts in lean WAL");
      check_invariant(next_status == status_lsns_.end() || *next_status > applied_lsn,
                      "a valid slot spans an off record");
    }
  }
}

}  // namespace walshift::simulation
