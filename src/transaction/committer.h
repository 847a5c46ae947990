#pragma once

#include <string>

#include "transaction/publication_tracker.h"
#include "wal/record.h"

namespace walshift::transaction {

class BulkPacer;

// Appends the writes of one transaction to the WAL, and waits for the outcome. See Transaction.
class Committer {
 public:
  Committer(TransactionContext& context, Visibility& visibility, PublicationTracker& publications)
      : context_(context), visibility_(visibility), publications_(publications) {}

  bool try_set_session_tag(std::string_view tag);
  Lsn commit_writes();
  TimePoint get_append_time() const { return append_time_; }

 private:
  Lsn admit_and_append_commit();
  Lsn append_commit();
  Lsn announce_and_append_commit();
  Lsn append_commit_record();
  Lsn append_rich_record(wal::RecordType type, std::string_view prefix = {});
  void release_locks_early(Lsn end_lsn) noexcept;
  void wait_for_xid_end(Lsn end_lsn);
  void wait_for_commit(Lsn end_lsn);
  void report_commit_wait(BulkPacer& pacer);

  TransactionContext& context_;
  Visibility& visibility_;
  PublicationTracker& publications_;
  std::string session_tag_entry_;
  TimePoint append_time_;
};

}  // namespace walshift::transaction
