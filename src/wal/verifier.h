#pragma once

#include <functional>
#include <optional>

#include "common/file.h"
#include "wal/open_transactions.h"

namespace walshift::wal {

// Calls `visit` for each record in `directory`, whose node may be running. Throws XX001 for a gap,
// and for an invalid record that had been synced.
void scan_log(const Path& directory, const std::function<void(const Record&)>& visit);

// Checks, for consecutive records, that terms increase, that status records alternate, that
// chunks belong to open transactions, and that no lean transaction lies between an on record and
// the next off record (I3).
class Verifier {
 public:
  // Throws XX001 for a violation.
  void check_record(const Record& record);

  // States the level after the records so far, which they do not show if the last status record has
  // been removed. Throws XX001 if they contradict it.
  void check_level(bool is_rich, Lsn lsn);

 private:
  // Returns whether the transaction of a kChunk, kCommit or kAbort record is known to be lean.
  bool check_chunked_record(const Record& record) const;

  Lsn first_known_lsn_ = kMaxLsn;  // A transaction that began earlier may be open.
  OpenTransactions open_transactions_;
  OpenTransactions lean_transactions_;
  std::optional<bool> is_rich_;
  Lsn last_lean_lsn_ = kInvalidLsn;  // Since the last status record.
  Term term_ = 0;
};

}  // namespace walshift::wal
