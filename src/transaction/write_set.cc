#include "transaction/write_set.h"

#include <absl/hash/hash.h>

#include "common/cache_line.h"
#include "runtime/task.h"
#include "storage/batch.h"

namespace walshift::transaction {
namespace {

// Its seed differs between processes, so a client cannot choose keys that collide.
uint32_t hash_key(std::string_view key) {
  return static_cast<uint32_t>(absl::Hash<std::string_view>()(key));
}

}  // namespace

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

// Returns the slot that has `key`, or else the empty one that it would get.
size_t WriteSet::find_slot(std::string_view key, uint32_t key_hash) const {
  for (size_t slot = key_hash;; ++slot) {
    slot &= slots_.size() - 1;
    const uint32_t index = slots_[slot];
    if (index == kNoIndex || (writes_[index].key_hash == key_hash && writes_[index].key == key)) {
      return slot;
    }
  }
}

// In the order of the writes, so that removing the last one never interrupts a probe sequence.
void WriteSet::grow_slots() {
  slots_.assign(2 * slots_.size(), kNoIndex);
  for (uint32_t index = 0; index < writes_.size(); ++index) {
    if (const LinkedWrite& write = writes_[index]; !write.key.empty()) {
      slots_[find_slot(write.key, write.key_hash)] = index;
    }
  }
}

void WriteSet::add_write(const Write& write) {
  constexpr size_t kKeyMapNodeSize = 56;
  constexpr size_t kInitialCapacity = 8;
  memory_size_ += sizeof(LinkedWrite) + kKeyMapNodeSize + 2 * sizeof(uint32_t);
  if (2 * writes_.size() >= slots_.size()) {
    grow_slots();
  }
  writes_.reserve(kInitialCapacity);
  LinkedWrite& added = writes_.emplace_back(write);
  added.index = get_write_count() - 1;
  if (!added.key.empty()) {
    added.key_hash = hash_key(added.key);
    added.previous_index = std::exchange(slots_[find_slot(added.key, added.key_hash)],
                                         static_cast<uint32_t>(writes_.size() - 1));
  }
  if (added.previous_index != kNoIndex) {
    writes_[added.previous_index].is_overwritten = true;
  }
}

const WriteSet::KeyMap& WriteSet::sort_keys(size_t write_count) const {
  while (sorted_count_ < writes_.size() && writes_[sorted_count_].index < write_count) {
    if (const std::string_view key = writes_[sorted_count_].key; !key.empty()) {
      sorted_keys_.insert_or_assign(sorted_keys_.end(), key, static_cast<uint32_t>(sorted_count_));
    }
    ++sorted_count_;
    runtime::yield_if_due();
  }
  return sorted_keys_;
}

void WriteSet::truncate_writes(size_t write_count) {
  for (; !writes_.empty() && get_write_count() > write_count; writes_.pop_back()) {
    const LinkedWrite& write = writes_.back();
    if (!write.key.empty()) {
      slots_[find_slot(write.key, write.key_hash)] = write.previous_index;
      if (sorted_count_ == writes_.size()) {
        sorted_keys_[write.key] = write.previous_index;
      }
    }
    sorted_count_ = std::min(sorted_count_, writes_.size() - 1);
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
  const Write* write = writes_.empty()
                           ? nullptr
                           : find_visible_write(slots_[find_slot(key, hash_key(key))], write_count);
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
        updates.push_back({*original_key, write.is_move ? kMovedRowKey : std::string_view()});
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
      position_(
          write_set_->sort_keys(write_count).lower_bound(is_forward_ ? range_.begin : range_.end)),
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
  const KeyMap& keys = write_set_->sorted_keys_;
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
