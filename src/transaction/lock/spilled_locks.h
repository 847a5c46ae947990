#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <atomic>
#include <memory>

#include "common/mutex.h"
#include "transaction/lock/lock_table.h"
#include "transaction/spill.h"

namespace walshift::transaction {

// The transactions that have moved key locks from the lock table to a Spill. Whoever acquires a key
// in the lock table looks for a conflict here next. If there is one, it releases the key and waits
// for the one lock table entry that stands for all locks of that spill, so deadlock detection
// covers the wait. Thread-safe.
//
// Each spill has a Bloom filter of its keys. The filters of 64 spills are interleaved bit by bit,
// so that a few word reads exclude all of them.
class SpilledLocks {
 public:
  // Makes the locks of a spill effective while it lives. Its destruction wakes their waiters.
  class Registration {
   public:
    Registration(SpilledLocks& locks, std::shared_ptr<const Spill> spill, LockOwner& owner);
    ~Registration();

    // Must precede the moment from which only the spill has a lock on `key`. The effect lasts as
    // long as the spill has any registration.
    void add_key(std::string_view key);
    // The same for any number of keys, which then pass the filter of this spill unhashed.
    void add_all_keys();

   private:
    SpilledLocks& locks_;
    const std::string wait_key_;
    LockRequest request_;
    size_t slot_index_;
  };

  explicit SpilledLocks(LockTable& lock_table) : lock_table_(lock_table) {}

  bool is_empty() const { return is_empty_.load(std::memory_order_acquire); }

  // If a spill other than `own_spill` has a lock on `key` that conflicts with `mode`, returns the
  // key to wait for, in the mode kShare.
  std::optional<std::string> find_conflict(std::string_view key, LockMode mode,
                                           const Spill* own_spill) const;

  // Returns true if a spill other than `own_spill` may have a lock on a key of `run`.
  bool has_any_key(const BlockRun& run, const Spill* own_spill) const;

  // Returns the wait keys and the spills that find_conflict has to look up.
  using Candidates = absl::InlinedVector<std::pair<std::string, std::shared_ptr<const Spill>>, 2>;
  Candidates list_candidates(std::string_view key, const Spill* own_spill) const;

 private:
  static constexpr size_t kGroupSize = 64;

  struct Slot {
    std::shared_ptr<const Spill> spill;  // Null once its last registration is ending.
    std::string wait_key;
    size_t registration_count = 0;
  };

  struct Group {
    explicit Group(size_t word_count);

    // Returns the indexes in `words` that stand for `key_hash`.
    std::array<size_t, 4> select_words(uint64_t key_hash) const;

    std::array<Slot, kGroupSize> slots;
    std::vector<uint64_t> words;    // Bit i of each belongs to slots[i].
    uint64_t unfiltered_slots = 0;  // Like a word.
    MemoryReservation memory;
  };

  Slot& get_slot(size_t index) REQUIRES(mutex_) {
    return groups_[index / kGroupSize]->slots[index % kGroupSize];
  }
  size_t find_or_add_slot(const Spill* spill) REQUIRES(mutex_);
  void release_slot(size_t index) REQUIRES(mutex_);

  LockTable& lock_table_;
  std::atomic<bool> is_empty_ = true;
  std::atomic<uint64_t> registration_count_ = 0;
  mutable Mutex mutex_;
  std::vector<std::unique_ptr<Group>> groups_ GUARDED_BY(mutex_);
  size_t used_slot_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace walshift::transaction
