#include "transaction/lock/spilled_locks.h"

#include "common/checksum.h"
#include "common/mutex.h"
#include "transaction/keys.h"

namespace walshift::transaction {

SpilledLocks::Group::Group(size_t word_count) : words(word_count) {
  memory.force_add_bytes(word_count * sizeof(uint64_t));
}

std::array<size_t, 4> SpilledLocks::Group::select_words(uint64_t key_hash) const {
  std::array<size_t, 4> indexes;
  for (const uint64_t step = key_hash >> 32 | 1; size_t& index : indexes) {
    index = (key_hash += step) & (words.size() - 1);
  }
  return indexes;
}

size_t SpilledLocks::find_or_add_slot(const Spill* spill) {
  constexpr size_t kMaxWordCount = size_t{1} << 19;
  const size_t slot_count = groups_.size() * kGroupSize;
  size_t free_index = slot_count;
  for (size_t index = 0; index < slot_count; ++index) {
    if (get_slot(index).spill.get() == spill) {
      return index;
    }
    if (get_slot(index).registration_count == 0) {
      free_index = std::min(free_index, index);
    }
  }
  if (free_index == slot_count) {
    groups_.push_back(std::make_unique<Group>(
        std::min(std::bit_floor(get_work_memory_limit() / 1024), kMaxWordCount)));
  }
  ++used_slot_count_;
  return free_index;
}

// Ends the last registration of a slot.
void SpilledLocks::release_slot(size_t index) {
  constexpr size_t kWordsPerLock = 4096;
  const std::span<uint64_t> words = groups_[index / kGroupSize]->words;
  for (size_t offset = 0; offset < words.size() && used_slot_count_ > 1; offset += kWordsPerLock) {
    for (uint64_t& word : words.subspan(offset, kWordsPerLock)) {
      word &= ~(uint64_t{1} << index % kGroupSize);
    }
    const UnlockGuard unlock(mutex_);
    runtime::yield_if_due(runtime::Interrupts::kNone);
  }
  groups_[index / kGroupSize]->unfiltered_slots &= ~(uint64_t{1} << index % kGroupSize);
  get_slot(index).registration_count = 0;
  if (--used_slot_count_ == 0) {
    groups_.clear();
    is_empty_ = true;
  }
}

SpilledLocks::Registration::Registration(SpilledLocks& locks, std::shared_ptr<const Spill> spill,
                                         LockOwner& owner)
    : locks_(locks),
      wait_key_(make_system_key(SystemKey::kSpillLock, ++locks.registration_count_)),
      request_{&owner, LockMode::kExclusive} {
  locks_.lock_table_.acquire_lock(wait_key_, request_, {});
  const LockGuard guard(locks_.mutex_);
  slot_index_ = locks_.find_or_add_slot(spill.get());
  Slot& slot = locks_.get_slot(slot_index_);
  slot = {std::move(spill), wait_key_, slot.registration_count + 1};
  locks_.is_empty_ = false;
}

SpilledLocks::Registration::~Registration() {
  std::shared_ptr<const Spill> spill;  // Must not be destroyed under the mutex.
  UniqueLock lock(locks_.mutex_);
  if (Slot& slot = locks_.get_slot(slot_index_); slot.registration_count > 1) {
    --slot.registration_count;
  } else {
    spill = std::move(slot.spill);
    locks_.release_slot(slot_index_);
  }
  lock.unlock();
  locks_.lock_table_.release_lock(request_);
}

void SpilledLocks::Registration::add_key(std::string_view key) {
  const uint64_t key_hash = compute_checksum(key);
  const LockGuard guard(locks_.mutex_);
  Group& group = *locks_.groups_[slot_index_ / kGroupSize];
  for (const size_t index : group.select_words(key_hash)) {
    group.words[index] |= uint64_t{1} << slot_index_ % kGroupSize;
  }
}

void SpilledLocks::Registration::add_all_keys() {
  const LockGuard guard(locks_.mutex_);
  locks_.groups_[slot_index_ / kGroupSize]->unfiltered_slots |= uint64_t{1}
                                                                << slot_index_ % kGroupSize;
}

bool SpilledLocks::has_any_key(const BlockRun& run, const Spill* own_spill) const {
  std::vector<std::shared_ptr<const Spill>> others;
  UniqueLock lock(mutex_);
  for (const auto& group : groups_) {
    for (const Slot& slot : group->slots) {
      if (slot.spill != nullptr && slot.spill.get() != own_spill) {
        others.push_back(slot.spill);
      }
    }
  }
  lock.unlock();
  return std::ranges::any_of(others, [&](const auto& spill) { return spill->has_any_key(run); });
}

SpilledLocks::Candidates SpilledLocks::list_candidates(std::string_view key,
                                                       const Spill* own_spill) const {
  const uint64_t key_hash = compute_checksum(key);
  Candidates others;
  const LockGuard guard(mutex_);
  for (const auto& group : groups_) {
    uint64_t candidates = UINT64_MAX;
    for (const size_t index : group->select_words(key_hash)) {
      candidates &= group->words[index];
    }
    for (candidates |= group->unfiltered_slots; candidates != 0; candidates &= candidates - 1) {
      const Slot& slot = group->slots[std::countr_zero(candidates)];
      if (slot.spill != nullptr && slot.spill.get() != own_spill) {
        others.emplace_back(slot.wait_key, slot.spill);
      }
    }
  }
  return others;
}

std::optional<std::string> SpilledLocks::find_conflict(std::string_view key, LockMode mode,
                                                       const Spill* own_spill) const {
  for (const auto& [wait_key, spill] : list_candidates(key, own_spill)) {
    for (const LockMode held_mode : spill->get_lock_modes(key)) {
      if (LockTable::are_modes_conflicting(mode, held_mode)) {
        return wait_key;
      }
    }
  }
  return std::nullopt;
}

}  // namespace walshift::transaction
