#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "node/slot_service.h"

namespace walshift::server {

class Session;

// The slots that a session has consumed with SQL functions and whose rows its client may not have
// yet. They stay acquired, and advance only once the client's kernel has acknowledged
// ReadyForQuery, so a fault can repeat rows but not lose them. Destruction releases the slots
// without an advance. Only the session's task uses it.
class DeferredAdvances {
 public:
  using AcquisitionPtr = std::shared_ptr<node::SlotService::Acquisition>;

  // A portal or a function scan that returns the rows of a call. If `owner` expires before
  // `is_at_end` is set, the call is undone.
  struct Receiver {
    std::weak_ptr<const void> owner;
    std::shared_ptr<const bool> is_at_end;
  };

  explicit DeferredAdvances(Session& session) : session_(session) {}
  DeferredAdvances(const DeferredAdvances&) = delete;
  DeferredAdvances& operator=(const DeferredAdvances&) = delete;
  ~DeferredAdvances();

  // Acquires the slot `name`, or continues at its deferred position.
  AcquisitionPtr acquire_slot(const std::string& name);

  // Advances the slot to `position`: at once, unless `has_rows` or the slot has a deferred advance.
  // For `is_caught_up`, see slot::Command. `backfill` is the state at `position`.
  void advance_slot(const AcquisitionPtr& acquisition, slot::SlotPosition position,
                    const slot::BackfillState& backfill, bool is_caught_up, bool has_rows,
                    std::optional<Receiver> scan = std::nullopt);

  // Gives the new slot `copy` the deferred advances of its source, which are then committed or
  // undone for both. Returns its deferred confirmed_lsn.
  Lsn copy_advances(const std::string& source_name, const slot::Slot& copy);

  void discard_advance(const std::string& name);

  // Returns `slot` as it will be after commit_advances.
  slot::Slot preview_slot(slot::Slot slot);

  // Undoes the calls whose rows can be in the current response, which its client will discard.
  void on_error();

  // Call it before the transaction is rolled back to `write_count` writes. Undoes the calls whose
  // rows the other writes may have stored.
  void on_rollback(uint64_t write_count);
  void on_commit();

  // Call it before ReadyForQuery is written. Returns true if the response completes the rows; other
  // sessions then wait for the advances.
  bool prepare_advances();

  // Call it after that ReadyForQuery is flushed.
  void commit_advances();

 private:
  // A function call that has returned rows.
  struct Call {
    slot::Slot previous_slot;
    std::vector<Receiver> receivers;
    bool is_in_current_request = true;
    bool had_unfetched_rows = false;  // At the start of the current request.
    // While the transaction may have stored the rows: its write count before the call's statement,
    // and after the call's request.
    std::optional<uint64_t> initial_write_count;
    uint64_t final_write_count = 0;

    bool has_unfetched_rows() const;
  };

  std::vector<Call> list_calls(const std::string& name) const;
  void update_write_counts();
  void undo_calls(const auto& is_lost);
  void undo_abandoned_calls();
  bool has_undelivered_rows() const;

  Session& session_;
  std::map<std::string, AcquisitionPtr> acquisitions_;
  std::vector<Call> calls_;  // Oldest first.
};

}  // namespace walshift::server
