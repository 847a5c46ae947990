#pragma once

#include <atomic>
#include <cstdint>

#include "wal/wal.h"

namespace walshift::transaction {

// Decides whether a commit must record the publications under which its rows were written
// (journal/publications-of-open-writes.md). Ids are those of Catalog::get_publications_id. Each
// event is announced before its record is appended. Thread-safe.
class PublicationEvents {
 public:
  // Announces a commit that replaces the publications up to `id`.
  void set_outdated_id(uint64_t id) {
    outdated_id_ = id;
    ++event_count_;
  }

  // The new slot's snapshot lacks the rows of the open transactions, so a consumer that copies a
  // newly published table needs those rows from a stream.
  void announce_slot_creation() {
    unusable_id_ = outdated_id_.load();
    ++event_count_;
  }

  // Holds until the next event. Call it before the two functions below.
  wal::AppendCondition make_append_condition() const { return {&event_count_, event_count_}; }

  bool is_outdated(uint64_t id) const { return id <= outdated_id_; }
  bool has_later_slot(uint64_t id) const { return id <= unusable_id_; }

 private:
  std::atomic<uint64_t> outdated_id_ = 0;
  std::atomic<uint64_t> unusable_id_ = 0;
  std::atomic<uint64_t> event_count_ = 0;
};

}  // namespace walshift::transaction
