#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "common/mutex.h"
#include "wal/wal.h"

namespace walshift::transaction {

class PublicationTracker;

// Tracks which open writers predate a change of the publications, and so must record those under
// which their rows were written (journal/publications-of-open-writes.md). Ids are those of
// Catalog::get_publications_id. Each event is announced before its record is appended. Thread-safe.
class PublicationEvents {
 public:
  struct FirstWrite {
    uint64_t publications_id = 0;
    Lsn lsn = kInvalidLsn;  // The end of the committed WAL at that write.
  };

  // These enclose the time from the first write until after the commit or rollback.
  void add_writer(const PublicationTracker* writer, FirstWrite first_write);
  void remove_writer(const PublicationTracker* writer);

  // Returns the lowest FirstWrite::lsn from `minimum_lsn` on of an open writer whose publications
  // are outdated, or kMaxLsn.
  Lsn find_outdated_write(Lsn minimum_lsn) const;

  // Announces a commit that replaces the publications up to `id`.
  void set_outdated_id(uint64_t id) {
    outdated_id_ = id;
    ++event_count_;
  }

  // Before cluster version 4, a snapshot does not wait for outdated writers. A consumer that copies
  // a newly published table from it needs their rows from the stream of an older slot.
  void announce_slot_creation() {
    unusable_id_ = outdated_id_.load();
    ++event_count_;
  }

  // Holds until the next event. Call it before the two functions below.
  wal::AppendCondition make_append_condition() const { return {&event_count_, event_count_}; }

  bool is_outdated(uint64_t id) const { return id <= outdated_id_; }
  bool has_later_slot(uint64_t id) const { return id <= unusable_id_; }

 private:
  struct alignas(kCacheLineSize) Shard {
    mutable AdaptiveMutex mutex;
    std::vector<std::pair<const PublicationTracker*, FirstWrite>> writers GUARDED_BY(mutex);
  };

  Shard& get_shard(const PublicationTracker* writer);

  std::array<Shard, 64> shards_;
  std::atomic<uint64_t> outdated_id_ = 0;
  std::atomic<uint64_t> unusable_id_ = 0;
  std::atomic<uint64_t> event_count_ = 0;
};

}  // namespace walshift::transaction
