#include "disk/policy.h"

#include <algorithm>
#include <utility>

#include "common/arithmetic.h"

namespace walshift::disk {
namespace {

constexpr uint64_t kMaxReserveSize = uint64_t{1} << 30;
// WAL beyond the credit is written one segment per measurement, after which a checkpoint can help.
constexpr uint64_t kOverdraftSize = uint64_t{16} << 20;
// The store frees a compaction's inputs gradually, and after their last reader.
constexpr Duration kDeletionDelay = 1s;
constexpr uint64_t kDeletedSizePerMillisecond = uint64_t{512} << 10;

bool has_releasable_segment(const Decision& decision) {
  const Usage& usage = decision.usage;
  return usage.oldest_segment_end_lsn <=
         std::min(subtract_saturating(usage.replayable_lsn, kMinRetainedSize),
                  decision.can_take_checkpoint ? kMaxLsn : usage.redo_lsn);
}

// Replay writes the WAL once more before a checkpoint removes it. A checkpoint frees only whole
// segments, so a disk with a smaller reserve must be able to receive four of them nevertheless.
uint64_t estimate_checkpoint_size(const Usage& usage, uint64_t reserve_size) {
  const uint64_t unapplied_size = subtract_saturating(usage.flush_lsn, usage.applied_lsn);
  const uint64_t exempt_size =
      usage.retains_values ? 0 : subtract_saturating(2 * kMinRetainedSize, reserve_size);
  return usage.memtable_size + std::max(std::min(unapplied_size, reserve_size),
                                        subtract_saturating(unapplied_size, exempt_size));
}

// WAL takes more space than its LSNs span: replay copies it, and each segment allocates ahead.
uint64_t convert_to_wal_size(uint64_t disk_size) { return disk_size / 5 * 2; }

Lsn convert_to_credit(const Usage& usage, uint64_t free_size) {
  return usage.flush_lsn + convert_to_wal_size(free_size);
}

}  // namespace

uint64_t Space::get_reserve_size() const { return std::min(kMaxReserveSize, capacity / 10); }

std::array<Account, kUseCount + 1> list_accounts(const Decision& decision) {
  const auto& [wal_size, transaction_size, compaction_size, seed_size] = decision.reserved_sizes;
  return {{{"wal", wal_size},
           {"checkpoint", decision.checkpoint_size},
           {"compaction", compaction_size},
           {"transaction", transaction_size},
           {"seed", seed_size}}};
}

const Decision& Policy::update_decision(Space space, const Usage& usage, TimePoint now,
                                        Lsn demanded_lsn) {
  const Decision previous = std::exchange(decision_, {space, usage});
  const uint64_t reserve_size = space.get_reserve_size();
  measured_id_ = last_id_;
  replaced_inputs_.erase(replaced_inputs_.begin(), replaced_inputs_.upper_bound(now));
  for (size_t index = 0; index < kUseCount; ++index) {
    decision_.reserved_sizes[index] = sum_unwritten_sizes(static_cast<Use>(index));
  }
  decision_.checkpoint_size = estimate_checkpoint_size(usage, reserve_size);
  // The last quarter of the reserve is for the checkpoints and slot records that free space. A
  // flush that runs out of space waits for it, and cannot be cancelled.
  decision_.refuses_writes = space.available_size < reserve_size / 4;
  decision_.can_take_checkpoint = space.available_size > reserve_size / 8;
  // A compaction returns what it writes, so it may borrow the reserve's upper half.
  const uint64_t borrowed_size =
      std::min(sum_compaction_outputs() + sum_replaced_inputs(), reserve_size / 2);
  // ENOSPC beside free space is not caused by this node's usage, so nothing yields to it.
  const uint64_t settled_size = usage.has_exceeded_quota ? 0 : space.available_size + borrowed_size;
  decide_shortage(settled_size);
  if (previous.shortage_size == 0 || decision_.shortage_size == 0) {
    shortage_start_time_ = now;
  }
  decision_.shortage_duration = now - shortage_start_time_;
  if (decision_.shortage_duration >= kRevocationDelay) {
    decision_.min_seed_lsn = decision_.min_retained_lsn;
  }
  decide_peer_retention(settled_size);
  decide_replay_pause();
  decide_credits(update_wal_release(previous, now), demanded_lsn);
  return decision_;
}

void Policy::decide_shortage(uint64_t settled_size) {
  const Usage& usage = decision_.usage;
  const uint64_t available_size = decision_.space.available_size;
  const uint64_t reserve_size = decision_.space.get_reserve_size();
  const uint64_t peak_size = sum_unwritten_sizes(Use::kCompaction) + (reserve_size / 2);
  spare_size_ = std::min(subtract_saturating(settled_size, reserve_size),
                         subtract_saturating(available_size, sum_admitted_writes() + peak_size));
  decision_.usable_size = get_usable_size();
  // A seed may use the reserve, and returns that space when it has replaced the old files.
  if (usage.is_reseeding && !decision_.refuses_writes && !usage.has_exceeded_quota) {
    return;
  }

  // After a compaction has run out of space, RocksDB starts none whose inputs exceed what is left.
  // So the holders yield to one, if that can make it fit.
  const bool is_running = std::ranges::any_of(entries_, [](const auto& pair) {
    return pair.second.use == Use::kCompaction && pair.second.is_started;
  });
  const uint64_t missing_size =
      subtract_saturating(peak_size, available_size + (is_running ? 0 : sum_replaced_inputs()));
  const Lsn max_release_lsn = subtract_saturating(usage.applied_lsn, kMinRetainedSize);
  decision_.shortage_size =
      std::max(subtract_saturating(reserve_size, settled_size),
               usage.oldest_lsn + missing_size < max_release_lsn ? missing_size : 0);
  if (decision_.shortage_size > 0) {
    decision_.min_retained_lsn =
        std::min(std::max(usage.oldest_lsn + decision_.shortage_size, usage.oldest_segment_end_lsn),
                 max_release_lsn);
  }
}

void Policy::decide_peer_retention(uint64_t settled_size) {
  const Usage& usage = decision_.usage;
  const uint64_t reserve_size = decision_.space.get_reserve_size();
  // The present WAL counts as free, so the limit does not oscillate. The remaining quarter is for
  // compactions and large transactions.
  const uint64_t free_size = usage.flush_lsn - usage.oldest_lsn + settled_size;
  const uint64_t keep_size = subtract_saturating(free_size, 2 * reserve_size) / 4 * 3;
  // A member that loses its WAL can reseed, but an archive cannot, so it yields only gradually.
  decision_.archive_keep_size = std::max(keep_size, kMinRetainedSize);
  decision_.peer_keep_size =
      std::max(decision_.shortage_size == 0 ? keep_size : 0, kMinPeerKeepSize);
  decision_.bulk_limit_lsn = usage.limit_lsn;
  if (usage.follower_lsn == kMaxLsn) {
    return;
  }
  // Bulk writes wait instead of outrunning a follower, which keeps its WAL longer than slots do.
  decision_.bulk_limit_lsn =
      std::min(usage.limit_lsn, usage.follower_lsn + std::max(keep_size / 2, kMinRetainedSize));
  if (settled_size >= reserve_size / 2) {
    const uint64_t lag_size = subtract_saturating(usage.flush_lsn, usage.follower_lsn);
    decision_.peer_keep_size = std::max(decision_.peer_keep_size, lag_size + 2 * kMinRetainedSize);
  }
}

// While writes outrun compactions, level 0 keeps the base level from being compacted, and each of
// its own compactions rewrites all of that level. On the primary, bulk writers slow down instead.
// A compaction that has yet to start may be waiting for replay and a checkpoint.
void Policy::decide_replay_pause() {
  const Usage& usage = decision_.usage;
  const uint64_t compacted_size = sum_compaction_outputs() + sum_replaced_inputs();
  const uint64_t free_size = subtract_saturating(decision_.space.available_size + compacted_size,
                                                 decision_.space.get_reserve_size());
  decision_.should_pause_replay =
      !usage.is_primary && compacted_size > 0 &&
      usage.next_compaction_size > std::max(2 * usage.routine_compaction_size, free_size / 4);
}

void Policy::decide_credits(bool is_wal_released, Lsn demanded_lsn) {
  const Usage& usage = decision_.usage;
  const uint64_t reserve_size = decision_.space.get_reserve_size();
  const uint64_t output_size = sum_compaction_outputs();
  const uint64_t unwritten_size = sum_unwritten_sizes(Use::kCompaction);
  const uint64_t compaction_size =
      std::max(subtract_saturating(usage.next_compaction_size, output_size), unwritten_size);
  const uint64_t free_size =
      subtract_saturating(decision_.space.available_size,
                          decision_.checkpoint_size + compaction_size + sum_unwritten_copies());
  const uint64_t bulk_size = subtract_saturating(free_size, reserve_size);
  const bool can_checkpoint_release =
      decision_.can_take_checkpoint && usage.redo_segment_end_lsn <= usage.replayable_lsn;
  const bool is_wal_returning = is_wal_released || can_checkpoint_release;
  const bool is_compacting = output_size + unwritten_size + sum_replaced_inputs() > 0;

  decision_.bulk_credit = {convert_to_credit(usage, bulk_size), is_wal_returning || is_compacting};
  // A compaction can take minutes, which no commit waits for.
  decision_.commit_credit = {
      convert_to_credit(usage, subtract_saturating(free_size, reserve_size / 2)), is_wal_returning};
  const Credit& credit = decision_.bulk_credit;
  decision_.granted_lsn = std::max(
      credit.end_lsn, credit.is_space_returning ? kInvalidLsn : usage.flush_lsn + kOverdraftSize);
  decision_.should_remove_wal =
      usage.flush_lsn - usage.oldest_lsn > std::min(bulk_size, decision_.peer_keep_size);
  // It starts while as much WAL again still fits, so that it usually ends before anything waits.
  decision_.needs_checkpoint =
      can_checkpoint_release && usage.redo_segment_end_lsn <= usage.applied_lsn &&
      (usage.applied_lsn - usage.redo_lsn >= bulk_size || demanded_lsn > credit.end_lsn);
}

// Returns whether the holders of old WAL have just been told to yield, or advance by themselves. A
// standby's slots advance only through its stream.
bool Policy::update_wal_release(const Decision& previous, TimePoint now) {
  const bool is_short = decision_.shortage_size > 0;
  const bool was_short = previous.shortage_size > 0;
  const bool has_advanced = decision_.usage.oldest_lsn > previous.usage.oldest_lsn;
  if (!has_releasable_segment(decision_) || (was_short && !is_short)) {
    release_deadline_ = now;
  } else if (is_short ? has_advanced || !was_short || !has_releasable_segment(previous)
                      : has_advanced && decision_.usage.is_primary) {
    release_deadline_ = now + kReleaseTimeout;
  }
  return now < release_deadline_;
}

uint64_t Policy::get_usable_size(Use use) const {
  if (use != Use::kSeed) {
    return subtract_saturating(spare_size_, sum_unwritten_copies());
  }
  // A damaged node has no other way to recover, so it may use the reserve, except the quarter that
  // the WAL needs. Compactions do not count: they return their space, and new ones wait.
  const Space& space = decision_.space;
  return subtract_saturating(space.available_size,
                             (space.get_reserve_size() / 4) + sum_unwritten_copies());
}

bool Policy::can_write_wal(WalClass wal_class, Lsn start_lsn, uint64_t size,
                           bool is_measured) const {
  start_lsn += sum_unwritten_sizes(Use::kWal);
  const Credit& credit = decision_.get_credit(wal_class);
  return (wal_class == WalClass::kCommit || start_lsn < decision_.bulk_limit_lsn) &&
         (start_lsn + size <= credit.end_lsn ||
          (is_measured && !credit.is_space_returning &&
           start_lsn < decision_.usage.flush_lsn + kOverdraftSize));
}

bool Policy::try_start_compaction(ReservationId id) {
  Entry& entry = entries_.at(id);
  uint64_t earlier_size = 0;
  bool is_first = true;
  for (const auto& [other_id, other] : entries_) {
    if (other.use == Use::kCompaction && other_id < id) {
      if (!other.is_started) {
        return false;
      }
      earlier_size += other.size;
      is_first = false;
    }
  }
  const uint64_t reserve_size = decision_.space.get_reserve_size();
  const uint64_t free_size =
      subtract_saturating(decision_.space.available_size + sum_compaction_outputs(),
                          sum_admitted_writes() + sum_unwritten_copies());
  if (is_first) {
    // A seed ends with a reopening, which cancels the compaction.
    const bool is_space_returning = decision_.commit_credit.is_space_returning ||
                                    !replaced_inputs_.empty() ||
                                    sum_unwritten_sizes(Use::kSeed) > 0;
    entry.is_started = entry.size + (reserve_size / 2) <= free_size ||
                       (id <= measured_id_ && !is_space_returning) ||
                       decision_.usage.is_compaction_overdue;
  } else {
    // Concurrent compactions leave half of the space to the WAL and the tables.
    entry.is_started = (2 * (earlier_size + entry.size)) + reserve_size <= free_size;
  }
  return entry.is_started;
}

Policy::ReservationId Policy::add_reservation(Use use, uint64_t size) {
  // Until the next measurement, the credit for WAL would promise the same space.
  if (use == Use::kTransaction || use == Use::kSeed) {
    for (Credit* credit : {&decision_.bulk_credit, &decision_.commit_credit}) {
      credit->end_lsn = subtract_saturating(credit->end_lsn, convert_to_wal_size(size));
    }
  }
  entries_.emplace(++last_id_,
                   Entry{.use = use, .size = size, .is_started = use != Use::kCompaction});
  return last_id_;
}

void Policy::record_write(ReservationId id, uint64_t size) {
  Entry& entry = entries_.at(id);
  entry.written_size += size;
  spare_size_ = subtract_saturating(spare_size_, entry.use == Use::kCompaction ? 0 : size);
}

void Policy::remove_reservation(ReservationId id, TimePoint now) {
  const Entry entry = entries_.extract(id).mapped();
  if (const uint64_t size = std::min(entry.size, entry.written_size);
      entry.use == Use::kCompaction && size > 0) {
    replaced_inputs_.emplace(
        now + kDeletionDelay + static_cast<int64_t>(entry.size / kDeletedSizePerMillisecond) * 1ms,
        size);
  }
}

// Of the compactions that wait, only one with no other before it counts.
uint64_t Policy::sum_unwritten_sizes(Use use) const {
  uint64_t size = 0;
  bool is_first = true;
  for (const auto& [id, entry] : entries_) {
    if (entry.use == use && (std::exchange(is_first, false) || entry.is_started)) {
      size += subtract_saturating(entry.size, entry.written_size);
    }
  }
  return size;
}

uint64_t Policy::sum_unwritten_copies() const {
  return sum_unwritten_sizes(Use::kTransaction) + sum_unwritten_sizes(Use::kSeed);
}

// Admitted WAL is written twice, like the WAL that replay has yet to apply.
uint64_t Policy::sum_admitted_writes() const {
  return decision_.checkpoint_size + (2 * sum_unwritten_sizes(Use::kWal));
}

uint64_t Policy::sum_compaction_outputs() const {
  uint64_t size = 0;
  for (const auto& [id, entry] : entries_) {
    size += entry.use == Use::kCompaction ? std::min(entry.size, entry.written_size) : 0;
  }
  return size;
}

uint64_t Policy::sum_replaced_inputs() const {
  uint64_t size = 0;
  for (const auto& [deadline, input_size] : replaced_inputs_) {
    size += input_size;
  }
  return size;
}

}  // namespace walshift::disk
