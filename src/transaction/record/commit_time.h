#pragma once

#include <optional>
#include <string>

#include "storage/store.h"
#include "wal/record.h"

// While a member archives, a lean record starts with its commit time: a set bit, which no entry
// type has, and 23 bits of microseconds since the last time record (journal/commit-times.md).
namespace walshift::transaction {

class TermLog;

// Reads the times of consecutive records. Not thread-safe.
class TimeReader {
 public:
  // Returns nullopt unless `record` is a time record, or a commit whose time is known.
  std::optional<WallTime> read_time(const wal::Record& record);

 private:
  std::optional<WallTime> base_time_;  // Of the term's last time record.
};

// Without archiving, one lean commit per 100 ms stores its time. Returns the last one, or 0.
WallTime read_sampled_commit_time(const storage::Store& store);

// Both are like TermLog::append_record, and add the commit time. The first may change
// `payload`. The second ends a chunked transaction.
std::optional<Lsn> append_lean_transaction(TermLog& log, std::string& payload);
Lsn append_lean_commit(TermLog& log, std::string_view payload);

}  // namespace walshift::transaction
