#include "transaction/write_set.h"

#include "common/cache_line.h"
#include "common/checksum.h"
#include "runtime/task.h"
#include "storage/batch.h"

namespace walshift::transaction {

// Not inline, because value initialization would then clear initial_buffer_.
WriteSet::WriteSet() = default;

WriteSet::WriteSet(std::shared_ptr<Spill> spill, size_t spilled_count)
    : spill_(std::move(spill)),
      spilled_count_(spilled_count),
      spill_reader_(std::make_unique<Spill::Reader>(*spill_)) {}

void WriteSet::list_hot_memory(PrefetchList& list) const {
  list.add_object(this);
  if (!writes_.empty()) {
    list.add_range(&writes_.back(), 2 * sizeof(LinkedWrite));
  }
}

std::string_view WriteSet::copy_bytes(std::string_view bytes) {
  memory_size_ += bytes.size();
  return storage::copy_to_arena(arena_, bytes);
}

void WriteSet::add_write(const Write& write) {
  constexpr size_t kKeyMapNodeSize = 56;
  memory_size_ += sizeof(LinkedWrite) + kKeyMapNodeSize;
  uint32_t previous_index = kNoIndex;
  if (!write.key.empty()) {
    key_filter_.set(compute_checksum(write.key) % kFilterSize);
    uint32_t& last_index =
        last_indexes_.try_emplace(last_indexes_.end(), write.key, kNoIndex)->second;
    previous_index = std::exchange(last_index, static_cast<uint32_t>(writes_.size()));
  }
  if (previous_index != kNoIndex) {
    writes_[previous_index].is_overwritten = true;
  }
  constexpr size_t kInitialCapacity = 8;
  writes_.reserve(kInitialCapacity);
  writes_.push_back({write, previous_index});
  writes_.back().index = get_write_count() - 1;
}

void WriteSet::truncate_writes(size_t write_count) {
  for (; !writes_.empty() && get_write_count() > write_count; writes_.pop_back()) {
    const LinkedWrite& write = writes_.back();
    if (!write.key.empty()) {
      last_indexes_[write.key] = write.previous_index;
    }
    if (write.previous_index != kNoIndex) {
      writes_[write.previous_index].is_overwritten = false;
    }
  }
  if (write_count < spilled_count_) {
    spill_->cancel_writes(write_count, spilled_count_);
  }
}

const Write* WriteSet::find_visible_write(uint32_t last_index, size_t write_count) const {
  for (uint32_t index = last_index; index != kNoIndex; index = writes_[index].previous_index) {
    if (writes_[index].index < write_count) {
      return &writes_[index];
    }
  }
  return nullptr;
}

const Write* WriteSet::find_write(std::string_view key, size_t write_count) const {
  const Write* write = nullptr;
  // A load in key order needs no search.
  if (!last_indexes_.empty() && key_filter_[compute_checksum(key) % kFilterSize] &&
      key <= last_indexes_.rbegin()->first) {
    if (const auto found = last_indexes_.find(key); found != last_indexes_.end()) {
      write = find_visible_write(found->second, write_count);
    }
  }
  return write != nullptr || spill_ == nullptr ? write
                                               : spill_reader_->find_write(key, write_count);
}

std::vector<const Write*> WriteSet::list_writes() const {
  std::vector<const Write*> writes;
  writes.reserve(writes_.size());
  for (const Write& write : writes_) {
    writes.push_back(&write);
  }
  return writes;
}

std::optional<std::string_view> WriteSet::get_original_value(const Write& write) const {
  const LinkedWrite* first = &writes_[write.index - spilled_count_];
  while (first->previous_index != kNoIndex) {
    first = &writes_[first->previous_index];
  }
  return first->get_replaced_value();
}

void WriteSet::encode_lean_entries(std::string& output) const {
  output.reserve(memory_size_);
  WriteEncoder encoder;
  for (const LinkedWrite& write : writes_) {
    runtime::yield_if_due();
    if (!write.is_overwritten) {
      encoder.append_lean_entry(write, get_original_value(write), output);
    }
  }
}

void WriteSet::encode_rich_entries(std::string& output) const {
  output.reserve(output.size() + memory_size_);
  WriteEncoder encoder;
  for (const Write& write : writes_) {
    runtime::yield_if_due();
    encoder.append_rich_entry(write, output);
  }
}

std::vector<KeyUpdate> WriteSet::list_key_updates() const {
  std::vector<KeyUpdate> updates;
  std::map<std::string_view, std::string_view> original_keys;  // By current key.
  // Returns nullopt if the transaction has inserted the row whose key `removal` removes.
  const auto take_original_key =
      [&](const LinkedWrite& removal) -> std::optional<std::string_view> {
    uint32_t creation_index = removal.previous_index;
    while (creation_index != kNoIndex && writes_[creation_index].type == EntryType::kUpdate) {
      creation_index = writes_[creation_index].previous_index;
    }
    if (creation_index == kNoIndex) {
      return removal.key;
    }
    const auto earlier_update = original_keys.extract(removal.key);
    return earlier_update ? std::optional(earlier_update.mapped()) : std::nullopt;
  };
  for (size_t index = 0; index < writes_.size(); ++index) {
    const LinkedWrite& write = writes_[index];
    if (write.type == EntryType::kDelete) {
      if (const auto original_key = take_original_key(write)) {
        updates.push_back({*original_key, {}});
      }
    } else if (write.type == EntryType::kKeyUpdate) {
      if (const auto original_key = take_original_key(writes_[index - 1])) {
        original_keys[write.key] = *original_key;
      }
    }
  }
  for (const auto& [new_key, old_key] : original_keys) {
    updates.push_back({old_key, new_key});
  }
  return updates;
}

WriteSet::Cursor::Cursor(std::shared_ptr<const WriteSet> write_set, size_t write_count,
                         storage::KeyRange range, storage::Direction direction)
    : write_set_(std::move(write_set)),
      write_count_(write_count),
      range_(std::move(range)),
      is_forward_(direction == storage::Direction::kForward),
      position_(write_set_->last_indexes_.lower_bound(is_forward_ ? range_.begin : range_.end)),
      memory_write_(read_memory_write()) {
  if (write_set_->spill_ != nullptr) {
    spill_cursor_ =
        std::make_unique<Spill::Cursor>(*write_set_->spill_, write_count, range_, direction);
    spilled_write_ = spill_cursor_->read_write();
  }
  select_source();
}

void WriteSet::Cursor::select_source() {
  is_in_memory_ = memory_write_ && (spilled_write_ == nullptr ||
                                    (is_forward_ ? memory_write_->key <= spilled_write_->key
                                                 : memory_write_->key >= spilled_write_->key));
}

void WriteSet::Cursor::advance() {
  if (spilled_write_ != nullptr && spilled_write_->key == get_write()->key) {
    spilled_write_ = spill_cursor_->read_write();
  }
  if (is_in_memory_) {
    memory_write_ = read_memory_write();
  }
  select_source();
}

std::optional<Write> WriteSet::Cursor::read_memory_write() {
  const KeyMap& keys = write_set_->last_indexes_;
  while (position_ != (is_forward_ ? keys.end() : keys.begin())) {
    const auto& [key, last_index] = is_forward_ ? *position_++ : *--position_;
    if (is_forward_ ? key >= range_.end : key < range_.begin) {
      break;
    }
    if (const Write* write = write_set_->find_visible_write(last_index, write_count_)) {
      return *write;
    }
  }
  return std::nullopt;
}

}  // namespace walshift::transaction
