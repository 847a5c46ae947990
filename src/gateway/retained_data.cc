#include "gateway/retained_data.h"

namespace walshift::gateway {
namespace {

constexpr size_t kMaxIdleBufferSize = size_t{8} << 10;

// A stored value needs about as much memory for its bookkeeping.
constexpr size_t kMinStoredValueSize = 256;

runtime::MemoryPool state_pool("the state of a relayed session", /*copy_count=*/2);

}  // namespace

std::string_view RetainedInput::read_bytes(uint64_t offset, std::string& buffer) const {
  if (offset >= tail_offset_) [[likely]] {
    return std::string_view(tail_).substr(offset - tail_offset_);
  }
  offset -= get_start_offset();
  buffer = blocks_[offset / kBlockSize]();
  return std::string_view(buffer).substr(offset % kBlockSize);
}

void RetainedInput::discard_bytes(uint64_t end_offset) {
  if (end_offset >= tail_offset_) {
    blocks_.clear();
    tail_.erase(0, end_offset - tail_offset_);
    tail_offset_ = end_offset;
  } else if (end_offset > get_start_offset()) {
    blocks_.erase(
        blocks_.begin(),
        blocks_.begin() + static_cast<ptrdiff_t>((end_offset - get_start_offset()) / kBlockSize));
  }
  if (tail_.empty() && tail_.capacity() > kMaxIdleBufferSize) {
    tail_.shrink_to_fit();
  }
}

void RetainedInput::store_bytes(uint64_t end_offset) {
  while (store_ && end_offset >= tail_offset_ + kBlockSize) {
    StoredBytes block = store_(std::string_view(tail_).substr(0, kBlockSize));
    if (!block) {
      return;
    }
    blocks_.push_back(std::move(block));
    tail_.erase(0, kBlockSize);
    tail_offset_ += kBlockSize;
  }
}

void RetainedState::set_value(const std::string& key, std::string value) {
  values_.erase(key);
  stored_values_.erase(key);
  if (StoredBytes bytes = store_ && value.size() >= kMinStoredValueSize ? store_(value) : nullptr) {
    stored_values_[key] = {std::move(bytes), value.size()};
  } else if (!value.empty()) {
    values_[key] = std::move(value);
  }
}

runtime::MemoryPool::GrantPtr RetainedState::reserve_memory() const {
  size_t size = 0;
  for (const auto& [key, value] : stored_values_) {
    size += value.size;
  }
  if (size <= runtime::MemoryPool::kMaxExemptSize) {
    return nullptr;
  }
  // A state that exceeds the pool moves alone.
  return state_pool.acquire_memory({.size = std::min(size, runtime::MemoryPool::get_capacity()),
                                    .interrupts = runtime::Interrupts::kFatalOnly});
}

SessionState RetainedState::read_state() const {
  SessionState state = values_;
  for (const auto& [key, value] : stored_values_) {
    state[key] = value.read_bytes();
  }
  return state;
}

}  // namespace walshift::gateway
