#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/identifiers.h"
#include "common/mutex.h"
#include "runtime/wait.h"
#include "transaction/write.h"

namespace walshift::transaction {

class Spill;
class SpillDirectory;

struct KeyUpdate {
  std::string_view old_key;
  std::string_view new_key;  // Empty if the row was deleted.
};

// The key of a row as of `lsn`, or an empty key if the row has been deleted.
struct RowLocation {
  std::string key;
  Lsn lsn = kInvalidLsn;

  auto operator<=>(const RowLocation&) const = default;
};

// The recent commits that changed a primary key or deleted a row. Rows are clustered by that key,
// so without this log a READ COMMITTED writer would take a moved row for a deleted one, and a new
// row with the same key for an updated one. A second log has the updates of the kind
// kExclusiveUpdate. Thread-safe.
class KeyUpdateLog {
 public:
  // A long statement retains any number of updates. Those beyond this size move to disk.
  static constexpr size_t kMaxMemorySize = size_t{8} << 20;

  explicit KeyUpdateLog(SpillDirectory& directory, KeyUpdateKind kind = KeyUpdateKind::kRelocation)
      : directory_(directory), kind_(kind) {}

  // May wait for the disk, without interruption.
  void add_update(const KeyUpdate& update, Lsn commit_lsn);
  // Adds all key updates of a chunked transaction, which stay on disk.
  void add_spill(std::shared_ptr<const Spill> spill, Lsn commit_lsn);
  bool has_spill(Lsn commit_lsn) const;
  // If a reader retains the spill of the visible commit at `commit_lsn`, replaces it with its keys,
  // which need no file of their own. Ends early, without an exception, after an error or interrupt.
  void compact_spill(Lsn commit_lsn);

  // Returns the result of the first later commit that changed the row's key or deleted it, if there
  // is one.
  std::optional<RowLocation> find_next_location(const RowLocation& location) const;

  // Retains the updates after the current snapshot, until remove_reader gets the result.
  Lsn add_reader();
  void remove_reader(Lsn lsn);

  // Discards the updates up to `snapshot_lsn`, that of the current snapshot, when no reader needs
  // them.
  void discard_updates(Lsn snapshot_lsn);

  size_t get_memory_size() const;

 private:
  class Run;

  using UpdateMap = std::map<RowLocation, std::string>;  // (old key, commit LSN) to new key.

  void move_oldest_updates_to_disk() REQUIRES(mutex_);
  void copy_spilled_updates(const Spill& spill, Lsn commit_lsn, Run& run);
  std::shared_ptr<Run> find_open_run() const REQUIRES(mutex_);
  void erase_oldest_update() REQUIRES(mutex_);
  void discard_unneeded_updates() REQUIRES(mutex_);

  SpillDirectory& directory_;
  const KeyUpdateKind kind_;
  mutable Mutex mutex_;
  UpdateMap updates_ GUARDED_BY(mutex_);
  std::deque<UpdateMap::iterator> insertion_order_ GUARDED_BY(mutex_);
  size_t memory_size_ GUARDED_BY(mutex_) = 0;
  bool is_moving_ GUARDED_BY(mutex_) = false;  // The oldest updates are being written to a run.
  runtime::WaitQueue move_finished_ GUARDED_BY(mutex_);
  std::vector<std::shared_ptr<Run>> runs_ GUARDED_BY(mutex_);
  Lsn discard_lsn_ GUARDED_BY(mutex_) = kInvalidLsn;
  TimePoint retry_time_ GUARDED_BY(mutex_);                                // After a failed move.
  std::map<Lsn, std::shared_ptr<const Spill>> spills_ GUARDED_BY(mutex_);  // By commit LSN.

  // Every UPDATE and DELETE is a reader, and usually locks only this. It follows mutex_.
  alignas(kCacheLineSize) AdaptiveMutex reader_mutex_;
  Lsn snapshot_lsn_ GUARDED_BY(reader_mutex_) = kInvalidLsn;
  // By snapshot_lsn_ at their start, in ascending order.
  std::vector<std::pair<Lsn, size_t>> reader_counts_ GUARDED_BY(reader_mutex_);
};

}  // namespace walshift::transaction
