#include "transaction/write_set.h"

#include "runtime/task.h"
#include "types/row_codec.h"
#include "wal/record.h"

namespace walshift::transaction {
namespace {

// Approximates the size of the write's rich entry, counting an update as two whole rows.
size_t get_byte_count(const Write& write) {
  constexpr size_t kEntryOverhead = 16;
  return kEntryOverhead + write.key.size() + write.value.value_or("").size() +
         write.old_value.value_or("").size();
}

std::string_view make_patch(std::string_view old_row, std::string_view new_row,
                            std::string& buffer) {
  buffer.clear();
  types::append_patch(buffer, old_row, new_row);
  return buffer;
}

}  // namespace

WriteSet::WriteSet(std::pmr::memory_resource& arena) : last_indexes_(&arena) {}

void WriteSet::add_write(const Write& write) {
  const size_t byte_count = byte_count_ + get_byte_count(write);
  if (byte_count > wal::kMaxPayloadSize) {
    throw Error(sql_state::kProgramLimitExceeded,
                "the changes of this transaction exceed the limit of {} bytes",
                wal::kMaxPayloadSize)
        .with_hint("Divide the changes among several transactions.");
  }
  byte_count_ = byte_count;
  uint32_t previous_index = kNoIndex;
  if (!write.key.empty()) {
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
}

void WriteSet::truncate_writes(size_t write_count) {
  for (; writes_.size() > write_count; writes_.pop_back()) {
    const LinkedWrite& write = writes_.back();
    byte_count_ -= get_byte_count(write);
    if (!write.key.empty()) {
      last_indexes_[write.key] = write.previous_index;
    }
    if (write.previous_index != kNoIndex) {
      writes_[write.previous_index].is_overwritten = false;
    }
  }
}

const Write* WriteSet::find_visible_write(uint32_t last_index, size_t write_count) const {
  for (uint32_t index = last_index; index != kNoIndex; index = writes_[index].previous_index) {
    if (index < write_count) {
      return &writes_[index];
    }
  }
  return nullptr;
}

const Write* WriteSet::find_write(std::string_view key, size_t write_count) const {
  // A load in key order needs no search.
  if (last_indexes_.empty() || key > last_indexes_.rbegin()->first) {
    return nullptr;
  }
  const auto found = last_indexes_.find(key);
  return found == last_indexes_.end() ? nullptr : find_visible_write(found->second, write_count);
}

void WriteSet::encode_lean_entries(std::string& output) const {
  output.reserve(byte_count_);
  std::string patch;
  for (const LinkedWrite& write : writes_) {
    runtime::yield_if_due();
    if (write.type == EntryType::kCatalogChange) {
      encode_entry({.type = write.type, .value = *write.value}, output);
    }
    if (write.key.empty() || write.is_overwritten) {
      continue;
    }
    const LinkedWrite* first = &write;
    while (first->previous_index != kNoIndex) {
      first = &writes_[first->previous_index];
    }
    if (write.value && first->old_value && write.type != EntryType::kPut) {
      encode_entry({.type = EntryType::kPatch,
                    .key = write.key,
                    .value = make_patch(*first->old_value, *write.value, patch)},
                   output);
    } else if (write.value) {
      encode_entry({.type = EntryType::kPut, .key = write.key, .value = *write.value}, output);
    } else if (first->old_value) {
      encode_entry({.type = EntryType::kErase, .key = write.key}, output);
    }
  }
}

void WriteSet::encode_rich_entries(std::string& output) const {
  output.reserve(output.size() + byte_count_);
  std::string patch;
  for (size_t index = 0; index < writes_.size(); ++index) {
    runtime::yield_if_due();
    const Write& write = writes_[index];
    Entry entry{write.type, write.table_oid, write.key, write.value.value_or(""),
                write.old_value.value_or("")};
    if (write.type == EntryType::kUpdate) {
      entry.value = make_patch(entry.old_row, entry.value, patch);
    } else if (write.type == EntryType::kKeyUpdate) {
      entry.old_row = *writes_[index - 1].old_value;
    }
    encode_entry(entry, output);
  }
}

std::vector<KeyUpdate> WriteSet::list_key_updates() const {
  std::map<std::string_view, std::string_view> original_keys;  // By current key.
  for (size_t index = 0; index < writes_.size(); ++index) {
    const Write& write = writes_[index];
    if (write.type == EntryType::kDelete) {
      original_keys.erase(write.key);
    } else if (write.type == EntryType::kKeyUpdate) {
      const LinkedWrite& erasure = writes_[index - 1];
      uint32_t creation_index = erasure.previous_index;
      while (creation_index != kNoIndex && writes_[creation_index].type == EntryType::kUpdate) {
        creation_index = writes_[creation_index].previous_index;
      }
      if (creation_index == kNoIndex) {
        original_keys[write.key] = erasure.key;
      } else if (const auto earlier_update = original_keys.extract(erasure.key)) {
        original_keys[write.key] = earlier_update.mapped();
      }
    }
  }
  std::vector<KeyUpdate> updates;
  for (const auto& [new_key, old_key] : original_keys) {
    updates.push_back({old_key, new_key});
  }
  return updates;
}

WriteSet::Cursor::Cursor(const WriteSet& write_set, size_t write_count, storage::KeyRange range,
                         storage::Direction direction)
    : write_set_(write_set),
      write_count_(write_count),
      range_(std::move(range)),
      is_forward_(direction == storage::Direction::kForward),
      position_(write_set.last_indexes_.lower_bound(is_forward_ ? range_.begin : range_.end)) {}

std::optional<Write> WriteSet::Cursor::read_write() {
  const KeyMap& keys = write_set_.last_indexes_;
  while (position_ != (is_forward_ ? keys.end() : keys.begin())) {
    const auto& [key, last_index] = is_forward_ ? *position_++ : *--position_;
    if (is_forward_ ? key >= range_.end : key < range_.begin) {
      break;
    }
    if (const Write* write = write_set_.find_visible_write(last_index, write_count_)) {
      return *write;
    }
  }
  return std::nullopt;
}

}  // namespace walshift::transaction
