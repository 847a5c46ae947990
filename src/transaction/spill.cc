#include "transaction/spill.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>

#include "storage/temporary_store.h"
#include "transaction/keys.h"

namespace walshift::transaction {
namespace {

void write_optional(ByteWriter& writer, std::optional<std::string_view> bytes) {
  writer.write_varint(bytes ? bytes->size() + 1 : 0);
  writer.write_bytes(bytes.value_or(""));
}

std::optional<std::string_view> read_optional(ByteReader& reader) {
  const size_t size = reader.read_varint();
  return size == 0 ? std::nullopt : std::optional(reader.read_bytes(size - 1));
}

bool contains_index(const std::map<size_t, size_t>& ranges, size_t index) {
  const auto next = ranges.upper_bound(index);
  return next != ranges.begin() && index < std::prev(next)->second;
}

// `end_index` is at least the end of every range.
void add_last_range(std::map<size_t, size_t>& ranges, size_t begin_index, size_t end_index) {
  ranges.erase(ranges.lower_bound(begin_index), ranges.end());
  ranges.emplace(begin_index, end_index);
}

}  // namespace

// A value of the index.
struct Spill::KeyState {
  static KeyState decode(std::string_view bytes) {
    ByteReader reader(bytes);
    return {reader.read_varint() - 1, std::string(reader.get_remaining())};
  }

  std::string encode() const {
    std::string bytes;
    ByteWriter(bytes).write_varint(last_offset + 1);
    return bytes + locks;
  }

  void add_lock(LockMode mode, size_t index) {
    ByteWriter writer(locks);
    writer.write_fixed(mode);
    writer.write_varint(index);
  }

  std::vector<LockMode> list_lock_modes() const {
    std::vector<LockMode> modes;
    for (ByteReader reader(locks); !reader.is_at_end(); reader.read_varint()) {
      modes.push_back(reader.read_fixed<LockMode>());
    }
    return modes;
  }

  uint64_t last_offset = kNoOffset;
  std::string locks;  // The mode and the index of each.
};

Spill::Spill(SpillDirectory& directory)
    : directory_(directory),
      file_(directory),
      prefix_([&] {
        std::string prefix;
        ByteWriter(prefix).write_varint(directory.allocate_id());
        return prefix;
      }()),
      index_(directory.acquire_index()) {}

Spill::~Spill() { directory_.release_index(storage::make_prefix_range(prefix_)); }

bool Spill::may_contain(std::string_view first_key, std::string_view last_key) const {
  const std::lock_guard guard(mutex_);
  const auto found = bounds_.find(get_storage_id(first_key));
  return found != bounds_.end() && last_key >= found->second.first &&
         first_key <= found->second.second;
}

void Spill::extend_bounds(std::string_view key) {
  const std::lock_guard guard(mutex_);
  auto& [first_key, last_key] = bounds_.try_emplace(get_storage_id(key), key, key).first->second;
  if (key > last_key) {
    last_key = key;
  } else if (key < first_key) {
    first_key = key;
  }
}

// The result has no cancelled locks.
Spill::KeyState Spill::read_key_state(std::string_view key) const {
  std::string value;
  if (!may_contain(key, key) || !index_.read_value(std::string(prefix_).append(key), value)) {
    return {};
  }
  KeyState state = KeyState::decode(value);
  const std::string locks = std::exchange(state.locks, {});
  const std::lock_guard guard(mutex_);
  for (ByteReader reader(locks); !reader.is_at_end();) {
    const auto mode = reader.read_fixed<LockMode>();
    if (const size_t index = reader.read_varint(); !contains_index(cancelled_locks_, index)) {
      state.add_lock(mode, index);
    }
  }
  return state;
}

uint64_t Spill::add_batch(std::span<const Write* const> writes,
                          std::span<const SpilledLock> locks) {
  const uint64_t start_offset = file_.get_size();
  absl::Cleanup undo_appends = [&] { file_.truncate(start_offset); };
  absl::btree_map<std::string_view, KeyState> states;
  auto position = states.end();  // Of the previous key, which usually precedes the next.
  const auto get_state = [&](std::string_view key) -> KeyState& {
    const size_t key_count = states.size();
    position = states.try_emplace(position == states.end() ? position : std::next(position), key);
    if (states.size() > key_count) {
      position->second = read_key_state(key);
    }
    return position->second;
  };
  std::string record;
  for (const Write* write : writes) {
    const uint64_t previous_offset =
        write->key.empty() ? kNoOffset
                           : std::exchange(get_state(write->key).last_offset, file_.get_size());
    has_key_updates_ |= write->type == EntryType::kKeyUpdate;
    record.clear();
    ByteWriter writer(record);
    writer.write_varint(previous_offset + 1);
    writer.write_fixed(write->type);
    writer.write_varint(write->table_oid);
    writer.write_string(write->key);
    write_optional(writer, write->value);
    write_optional(writer, write->old_value);
    writer.write_varint(write->index);
    file_.append_record(record);
    constexpr size_t kFlushSize = size_t{512} << 10;
    if (file_.get_buffered_size() >= kFlushSize) {
      file_.flush();
    }
  }
  file_.flush();
  for (const SpilledLock& lock : locks) {
    KeyState& state = get_state(lock.key);
    if (std::ranges::count(state.list_lock_modes(), lock.mode) == 0) {
      state.add_lock(lock.mode, lock.index);
    }
  }
  std::vector<storage::TemporaryStore::Item> items;
  uint64_t added_size = file_.get_size() - start_offset;
  items.reserve(states.size());
  for (const auto& [key, state] : states) {
    const auto& item = items.emplace_back(std::string(prefix_).append(key), state.encode());
    added_size += item.first.size() + item.second.size();
    extend_bounds(key);
  }
  index_.put_items(items);
  std::move(undo_appends).Cancel();
  return added_size;
}

void Spill::cancel_writes(size_t begin_index, size_t end_index) {
  add_last_range(cancelled_writes_, begin_index, end_index);
}

void Spill::cancel_locks(size_t begin_index, size_t end_index) {
  const std::lock_guard guard(mutex_);
  add_last_range(cancelled_locks_, begin_index, end_index);
}

std::vector<LockMode> Spill::get_lock_modes(std::string_view key) const {
  return read_key_state(key).list_lock_modes();
}

bool Spill::Reader::load_write(uint64_t offset) {
  next_offset_ = offset;
  ByteReader reader(records_.read_record(next_offset_));
  previous_offset_ = reader.read_varint() - 1;
  write_ = {reader.read_fixed<EntryType>(), static_cast<Oid>(reader.read_varint()),
            reader.read_string(),           read_optional(reader),
            read_optional(reader),          reader.read_varint()};
  return !contains_index(spill_.cancelled_writes_, write_.index);
}

const Write* Spill::Reader::find_linked_write(uint64_t offset, size_t write_count) {
  for (; offset != kNoOffset; offset = previous_offset_) {
    if (load_write(offset) && write_.index < write_count) {
      return &write_;
    }
  }
  return nullptr;
}

const Write* Spill::Reader::find_write(std::string_view key, size_t write_count) {
  return find_linked_write(spill_.read_key_state(key).last_offset, write_count);
}

const Write* Spill::Reader::read_next_write() {
  while (next_offset_ < spill_.file_.get_size()) {
    runtime::yield_if_due();
    if (load_write(next_offset_)) {
      return &write_;
    }
  }
  return nullptr;
}

std::optional<std::string> Spill::Reader::find_updated_key(std::string_view key) {
  std::optional<std::string> new_key;
  for (size_t first_index = 0;; first_index = write_.index + 1) {
    // The row leaves its key with the first write that is not a kUpdate.
    uint64_t key_update_offset = kNoOffset;
    bool is_removed = false;
    for (const Write* write = find_write(new_key ? *new_key : key, SIZE_MAX);
         write != nullptr && write->index >= first_index;
         write = find_linked_write(previous_offset_, SIZE_MAX)) {
      if (write->type != EntryType::kUpdate) {
        is_removed = write->type != EntryType::kErase;
        key_update_offset = next_offset_;
      }
    }
    if (is_removed || key_update_offset == kNoOffset) {
      return is_removed ? std::nullopt : new_key;
    }
    load_write(key_update_offset);
    new_key = write_.key;
  }
}

Spill::Cursor::Cursor(const Spill& spill, size_t write_count, const storage::KeyRange& range,
                      storage::Direction direction)
    : reader_(spill), write_count_(write_count) {
  if (range.begin < range.end && spill.may_contain(range.begin, range.end)) {
    keys_ = spill.index_.create_iterator({spill.prefix_ + range.begin, spill.prefix_ + range.end},
                                         direction);
  }
}

const Write* Spill::Cursor::read_write() {
  const Write* write = nullptr;
  for (; write == nullptr && keys_ != nullptr && keys_->is_valid(); keys_->advance()) {
    runtime::yield_if_due();
    write = reader_.find_linked_write(KeyState::decode(keys_->get_value().bytes).last_offset,
                                      write_count_);
  }
  return write;
}

}  // namespace walshift::transaction
