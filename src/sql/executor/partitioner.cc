#include "sql/executor/partitioner.h"

#include <algorithm>

#include "runtime/task.h"

namespace walshift::sql {

Partitioner::Partition& Partitioner::select_output(uint64_t hash) {
  constexpr size_t kMinPartitionCount = 8;
  constexpr size_t kMaxPartitionCount = 32;
  if (outputs_.empty()) {
    outputs_.resize(std::clamp(execution_.get_memory_size() / 4 / SpillQueue::kBlockSize,
                               kMinPartitionCount, kMaxPartitionCount),
                    {.depth = input_.depth + 1});
    memory_.force_add_bytes(outputs_.size() * SpillQueue::kBlockSize);
  }
  const std::string_view hash_bytes(reinterpret_cast<const char*>(&hash), sizeof(hash));
  return outputs_[compute_checksum(hash_bytes, input_.depth) % outputs_.size()];
}

void Partitioner::add_left_row(PackedRow row) {
  select_output(compute_checksum(row.get_key())).left_rows.add_row(row, execution_);
}

void Partitioner::add_right_row(PackedRow row) {
  const uint64_t hash = compute_checksum(row.get_key());
  Partition& output = select_output(hash);
  output.min_right_hash = std::min(output.min_right_hash, hash);
  output.max_right_hash = std::max(output.max_right_hash, hash);
  output.right_rows.add_row(row, execution_);
}

void Partitioner::add_unread_right_rows() {
  // Partitioning cannot divide the rows of one key, so they are not written again.
  if (input_.right_rows.has_rows() &&
      (is_merged_ || input_.min_right_hash == input_.max_right_hash)) {
    outputs_.push_back({.depth = input_.depth + 1,
                        .right_rows = std::exchange(input_.right_rows, {}),
                        .min_right_hash = input_.min_right_hash,
                        .max_right_hash = input_.max_right_hash});
  }
  while (input_.right_rows.has_rows()) {
    add_right_row(input_.right_rows.read_row());
    runtime::yield_if_due();
  }
}

bool Partitioner::may_have_right_key(std::string_view key) {
  if (!has_spilled()) {
    return false;
  }
  const uint64_t hash = compute_checksum(key);
  const Partition& output = select_output(hash);
  return hash >= output.min_right_hash && hash <= output.max_right_hash;
}

void Partitioner::merge_partitions() {
  if (!has_spilled() || std::exchange(is_merged_, true)) {
    return;
  }
  const auto move_rows = [&](SpillQueue& source, SpillQueue& target) {
    while (source.has_rows()) {
      runtime::yield_if_due();
      target.add_row(source.read_row(), execution_);
    }
  };
  Partition merged{.min_right_hash = 0, .max_right_hash = UINT64_MAX};
  for (Partition& output : std::exchange(outputs_, {})) {
    move_rows(output.left_rows, merged.left_rows);
    move_rows(output.right_rows, merged.right_rows);
  }
  outputs_.push_back(std::move(merged));
}

bool Partitioner::start_next_pass() {
  for (Partition& output : std::exchange(outputs_, {})) {
    if (output.left_rows.has_rows() || output.right_rows.has_rows()) {
      output.left_rows.release_memory(execution_);
      output.right_rows.release_memory(execution_);
      pending_partitions_.push_back(std::move(output));
    }
  }
  memory_.release_all();
  if (pending_partitions_.empty()) {
    return false;
  }
  input_ = std::move(pending_partitions_.back());
  pending_partitions_.pop_back();
  return true;
}

}  // namespace walshift::sql
