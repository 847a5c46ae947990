#pragma once

#include <limits>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "node/slot_service.h"

namespace walshift::server {

class Portal;
class Session;

// The slots that a session has consumed with SQL functions and whose rows its client may not have
// yet. They stay acquired, and advance only once the client's kernel has acknowledged
// ReadyForQuery, so a fault can repeat rows but not lose them. Destruction releases the slots
// without an advance. Only the session's task uses it.
class DeferredAdvances {
 public:
  using AcquisitionPtr = std::shared_ptr<node::SlotService::Acquisition>;

  explicit DeferredAdvances(Session& session) : session_(session) {}
  DeferredAdvances(const DeferredAdvances&) = delete;
  DeferredAdvances& operator=(const DeferredAdvances&) = delete;
  ~DeferredAdvances();

  // Acquires the slot `name`, or continues at its deferred position.
  AcquisitionPtr acquire_slot(const std::string& name);

  // Advances the slot to the position of `acquisition`: at once, unless `has_rows` or the slot has
  // a deferred advance.
  void advance_slot(const AcquisitionPtr& acquisition, bool has_rows);

  void discard_advance(const std::string& name) { acquisitions_.erase(name); }

  // Returns `slot` as it will be after commit_advances.
  slot::Slot preview_slot(slot::Slot slot) const;

  // Call it before ReadyForQuery is written. Returns true if the response completes the rows; other
  // sessions then wait for the advances.
  bool prepare_advances();

  // Call it after that ReadyForQuery is flushed.
  void commit_advances();

 private:
  bool has_undelivered_rows() const;

  Session& session_;
  std::map<std::string, AcquisitionPtr> acquisitions_;
  std::vector<std::weak_ptr<Portal>> portals_;  // Those that have received rows.
  // The lowest write count that the transaction had at a deferral.
  uint64_t initial_write_count_ = std::numeric_limits<uint64_t>::max();
};

}  // namespace walshift::server
