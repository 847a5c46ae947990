#include "tests/unit/disk/simulated_node.h"

#include <algorithm>
#include <utility>

#include "common/arithmetic.h"

namespace walshift::disk {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20;
constexpr uint64_t kSegmentSize = 16 * kMiB;
constexpr uint64_t kMaxWalSize = 256 * kMiB;
constexpr Duration kStep = 20ms;
constexpr Duration kLoadTimeout = 3600s;

Lsn get_segment_start(Lsn lsn) { return lsn / kSegmentSize * kSegmentSize; }

}  // namespace

SimulatedNode::SimulatedNode(uint64_t seed, Fault fault)
    : random_(seed),
      fault_(fault),
      capacity_(draw_number(800, 1600) * kMiB << draw_number(0, 4)),
      memtable_limit_(std::min(capacity_ / 192, 128 * kMiB)),
      load_size_(capacity_ / 100 * draw_number(55, 75)),
      write_size_(draw_number(1, 8) * kMiB),
      writer_count_(draw_number(1, 64)),
      wal_class_(draw_number(0, 2) == 0 ? WalClass::kCommit : WalClass::kBulk),
      wal_rate_(capacity_ / draw_number(50, 1000)),
      replay_rate_(capacity_ / draw_number(200, 2000)),
      table_rate_(capacity_ / draw_number(200, 2000)),
      follower_rate_(wal_class_ == WalClass::kBulk ? draw_number(0, 1) * capacity_ / 3000 : 0),
      slot_lag_steps_(wal_class_ == WalClass::kBulk ? draw_number(1, 50) : 1),
      is_slot_abandoned_(draw_number(0, 3) == 0) {}

uint64_t SimulatedNode::draw_number(uint64_t min, uint64_t max) {
  return min + (random_() % (max - min + 1));
}

uint64_t SimulatedNode::get_used_size() const {
  uint64_t size = stored_lsn_ + ((flush_lsn_ - oldest_lsn_) / 16 * 17);
  for (const Job& compaction : compactions_) {
    size += compaction.written_size;
  }
  return size + (transaction_ ? transaction_->written_size : 0);
}

const Decision& SimulatedNode::measure_disk(Lsn demanded_lsn) {
  const auto find_segment_end = [&](Lsn lsn) {
    const Lsn end_lsn = get_segment_start(lsn) + kSegmentSize;
    return end_lsn < flush_lsn_ ? end_lsn : kMaxLsn;
  };
  const bool has_follower = follower_rate_ != 0 && fault_ != Fault::kUnreportedFollower;
  const Decision& decision =
      policy_.update_decision({subtract_saturating(capacity_, get_used_size()), capacity_},
                              {.oldest_lsn = oldest_lsn_,
                               .oldest_segment_end_lsn = find_segment_end(oldest_lsn_),
                               .redo_lsn = redo_lsn_,
                               .redo_segment_end_lsn = find_segment_end(redo_lsn_),
                               .applied_lsn = applied_lsn_,
                               .replayable_lsn = flush_lsn_,
                               .flush_lsn = flush_lsn_,
                               .follower_lsn = has_follower ? follower_lsn_ : kMaxLsn,
                               .memtable_size = applied_lsn_ - stored_lsn_,
                               .next_compaction_size = std::min(stored_lsn_, 8 * memtable_limit_),
                               .is_primary = wal_class_ == WalClass::kBulk},
                              now_, demanded_lsn);
  if (!checkpoint_lsn_ &&
      ((decision.needs_checkpoint && fault_ != Fault::kIgnoredCheckpointRequest) ||
       applied_lsn_ - redo_lsn_ >= kMaxWalSize)) {
    checkpoint_lsn_ = applied_lsn_;
    // A few outlast every timeout of the policy.
    checkpoint_end_time_ = now_ + kStep * draw_number(1, draw_number(0, 15) == 0 ? 1000 : 10);
  }
  return decision;
}

void SimulatedNode::apply_decision() {
  const Decision& decision = measure_disk();
  peer_hold_lsn_ =
      std::max(peer_hold_lsn_, std::max(follower_rate_ != 0 ? follower_lsn_ : flush_lsn_,
                                        subtract_saturating(flush_lsn_, decision.peer_keep_size)));
  if (slot_lsn_ < decision.min_retained_lsn && fault_ != Fault::kUnyieldingSlot) {
    slot_lsn_ = kMaxLsn;
  }
  if (decision.should_remove_wal) {
    remove_wal();
  }
}

void SimulatedNode::remove_wal() {
  oldest_lsn_ = get_segment_start(std::min({redo_lsn_, slot_lsn_, peer_hold_lsn_}));
}

void SimulatedNode::write_wal() {
  for (; !writers_.empty() && writers_.front().append_time <= now_; writers_.pop_front()) {
    flush_lsn_ += write_size_;
    policy_.remove_reservation(writers_.front().id, now_);
  }
  const auto has_credit = [&](bool is_measured) {
    return policy_.can_write_wal(wal_class_, flush_lsn_, write_size_, is_measured);
  };
  const size_t max_writer_count = wal_class_ == WalClass::kBulk ? writer_count_ : 1;
  wal_allowance_ = std::min(wal_allowance_ + wal_rate_, writer_count_ * write_size_);
  for (; wal_allowance_ >= write_size_ && writers_.size() < max_writer_count &&
         flush_lsn_ + writers_.size() * write_size_ < load_size_;
       wal_allowance_ -= write_size_) {
    if (fault_ != Fault::kIgnoredCredit && !has_credit(false)) {
      measure_disk(flush_lsn_ + write_size_);
      if (!has_credit(true)) {
        return;
      }
    }
    if (wal_class_ == WalClass::kCommit) {
      flush_lsn_ += write_size_;
    } else {
      const uint64_t reserved_size = fault_ == Fault::kUnreservedWal ? 0 : write_size_;
      writers_.push_back(
          {policy_.add_reservation(Use::kWal, reserved_size), now_ + kStep * draw_number(1, 10)});
    }
  }
}

void SimulatedNode::advance_holders() {
  follower_lsn_ = std::min(flush_lsn_, follower_lsn_ + follower_rate_);
  applied_lsns_.push_back(applied_lsn_);
  if (applied_lsns_.size() >= slot_lag_steps_) {
    slot_lsn_ = std::max(slot_lsn_, is_slot_abandoned_ ? 0 : applied_lsns_.front());
    applied_lsns_.pop_front();
  }
}

// The store holds replay at four memtables.
void SimulatedNode::replay_wal() {
  applied_lsn_ =
      std::min({flush_lsn_, applied_lsn_ + replay_rate_, stored_lsn_ + (4 * memtable_limit_)});
}

void SimulatedNode::run_checkpoint() {
  const Lsn target_lsn = std::max({stored_lsn_, checkpoint_lsn_.value_or(0),
                                   subtract_saturating(applied_lsn_, memtable_limit_)});
  stored_lsn_ = std::min(target_lsn, stored_lsn_ + table_rate_);
  if (checkpoint_lsn_ && stored_lsn_ >= *checkpoint_lsn_ && now_ >= checkpoint_end_time_) {
    redo_lsn_ = *std::exchange(checkpoint_lsn_, std::nullopt);
    remove_wal();
  }
}

void SimulatedNode::run_compactions() {
  if (stored_lsn_ >= compacted_lsn_ + (2 * memtable_limit_) && compactions_.size() < 12) {
    compacted_lsn_ += 2 * memtable_limit_;
    const uint64_t size = std::min(stored_lsn_, draw_number(1, 12) * memtable_limit_);
    compactions_.push_back(
        {policy_.add_reservation(Use::kCompaction,
                                 fault_ == Fault::kUnreservedCompaction ? 0 : size),
         size});
  }
  for (Job& job : compactions_) {
    if (!job.is_started) {
      measure_disk();
    }
    if (job.release_time != kNoDeadline ||
        !(job.is_started = job.is_started || policy_.try_start_compaction(job.id))) {
      continue;
    }
    const uint64_t size = std::min(table_rate_ / 2, job.size - job.written_size);
    job.written_size += size;
    policy_.record_write(job.id, size);
    if (job.written_size == job.size) {
      policy_.remove_reservation(job.id, now_);
      job.release_time = now_ + kStep * draw_number(0, 10);
    }
  }
  compactions_.remove_if([&](const Job& job) { return now_ >= job.release_time; });
}

// It takes the space that the load does not need, and returns it at its end.
void SimulatedNode::run_large_transaction() {
  if (!transaction_ && draw_number(0, 200) == 0) {
    const uint64_t size = capacity_ - load_size_ - capacity_ / 5;
    if (measure_disk().usable_size >= size || fault_ == Fault::kUnreservedTransaction) {
      transaction_ = {policy_.add_reservation(Use::kTransaction,
                                              fault_ == Fault::kUnreservedTransaction ? 0 : size),
                      size};
    }
  }
  if (transaction_) {
    const uint64_t size =
        std::min(8 * table_rate_, transaction_->size - transaction_->written_size);
    transaction_->written_size += size;
    policy_.record_write(transaction_->id, size);
    if (size == 0 && draw_number(0, 20) == 0) {
      policy_.remove_reservation(std::exchange(transaction_, std::nullopt)->id, now_);
    }
  }
}

std::optional<std::string> SimulatedNode::find_violation() const {
  if (get_used_size() > capacity_ || policy_.get_decision().refuses_writes) {
    return "the disk is full";
  }
  if (slot_lsn_ == kMaxLsn && !is_slot_abandoned_ && wal_class_ == WalClass::kBulk) {
    return "a slot that advances was invalidated";
  }
  if (follower_rate_ != 0 && follower_lsn_ < oldest_lsn_) {
    return "a follower has lost its WAL";
  }
  return std::nullopt;
}

std::optional<std::string> SimulatedNode::run_load() {
  for (; applied_lsn_ < load_size_; now_ += kStep) {
    if (now_ >= next_check_time_) {
      next_check_time_ = now_ + kStep * draw_number(2, 10);
      apply_decision();
    }
    write_wal();
    replay_wal();
    advance_holders();
    run_checkpoint();
    run_compactions();
    run_large_transaction();
    if (const auto violation = find_violation()) {
      return violation;
    }
    if (now_ > TimePoint(kLoadTimeout)) {
      return "the load does not complete";
    }
  }
  return std::nullopt;
}

}  // namespace walshift::disk
