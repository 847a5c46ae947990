#pragma once

#include <deque>

#include "decoding/backfill_tracker.h"
#include "decoding/table_selection.h"
#include "node/slot_service.h"

namespace walshift::server {

// Has the primary log the requests that continue the copies of an acquired slot, a few ahead of its
// reader. A request that is outdated when it is logged has no effect, so correctness does not
// depend on this class. Only the session's task uses it. The constructor's references must outlive
// it.
class BackfillRequester {
 public:
  // `selection` and `role_oid` are those of the stream.
  BackfillRequester(const transaction::Database& database,
                    node::SlotService::Acquisition& acquisition,
                    const decoding::BackfillTracker& tracker, slot::SelectionOptions selection,
                    Oid role_oid)
      : database_(database),
        acquisition_(acquisition),
        tracker_(tracker),
        selection_(std::move(selection)),
        role_oid_(role_oid) {}

  // Submits the requests that are due when the tracker has the records up to `tracked_lsn`, and
  // does not wait for them. Returns false if there were none. Throws 42501 if the role may not read
  // the next chunk.
  bool submit_requests(Lsn tracked_lsn);

  // Throws 22023 if the slot has another selection than the stream.
  void check_selection() const;

 private:
  struct Request {
    slot::BackfillRequest contents;
    double fill_ratio = 0;  // 1 for a full chunk.
  };

  bool is_request_due();
  std::optional<Request> plan_request();
  double limit_chunk(slot::BackfillRequest& chunk, const transaction::Snapshot& snapshot,
                     const catalog::Table& table);

  const transaction::Database& database_;
  node::SlotService::Acquisition& acquisition_;
  const decoding::BackfillTracker& tracker_;
  const slot::SelectionOptions selection_;
  const Oid role_oid_;
  storage::CacheFillCounter fill_counter_ = 0;

  std::optional<Lsn> earlier_request_lsn_;  // The end of the last one that others have submitted.
  std::deque<double> unread_fill_ratios_;   // Of the submitted requests that the tracker lacks.
  // The tracker's counts before the first of those.
  uint64_t request_count_ = 0;
  uint64_t ignored_request_count_ = 0;
  Lsn submission_lsn_ = kInvalidLsn;  // The applied LSN at the last submission.

  // Where the submitted requests end. An empty key is the end of the table.
  Oid table_oid_ = kInvalidOid;
  std::string end_key_;
};

}  // namespace walshift::server
