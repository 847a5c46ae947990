#include "transaction/spill.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "transaction/keys.h"

namespace walshift::transaction {
namespace {

bool contains_index(const std::map<size_t, size_t>& ranges, size_t index) {
  const auto next = ranges.upper_bound(index);
  return next != ranges.begin() && index < std::prev(next)->second;
}

// `end_index` is at least the end of every range.
void add_last_range(std::map<size_t, size_t>& ranges, size_t begin_index, size_t end_index) {
  ranges.erase(ranges.lower_bound(begin_index), ranges.end());
  ranges.emplace(begin_index, end_index);
}

// A write or a lock of a batch.
struct KeyUse {
  std::string_view key;
  size_t position;  // Among the writes followed by the locks.

  auto operator<=>(const KeyUse&) const = default;
};

// Takes linear time if `writes` and `locks` are each in key order.
std::vector<KeyUse> sort_key_uses(std::span<const Write* const> writes,
                                  std::span<const SpilledLock> locks) {
  std::vector<KeyUse> uses;
  uses.reserve(writes.size() + locks.size());
  for (const Write* write : writes) {
    uses.push_back({write->key, uses.size()});
  }
  for (const SpilledLock& lock : locks) {
    uses.push_back({lock.key, uses.size()});
  }
  const auto first_lock = uses.begin() + std::ssize(writes);
  for (const std::span<KeyUse> part :
       {std::span(uses.begin(), first_lock), {first_lock, uses.end()}}) {
    if (!std::ranges::is_sorted(part)) {
      std::ranges::sort(part);
    }
  }
  std::vector<KeyUse> sorted_uses(uses.size());
  std::merge(uses.begin(), first_lock, first_lock, uses.end(), sorted_uses.begin());
  return sorted_uses;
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
    bytes += locks;
    return bytes;
  }

  void add_lock(const SpilledLock& lock) {
    ByteWriter writer(locks);
    writer.write_fixed(lock.mode);
    writer.write_varint(lock.index);
    writer.write_varint(lock.write_count);
  }

  // The result has no key.
  static SpilledLock read_lock(ByteReader& reader) {
    return {{}, reader.read_fixed<LockMode>(), reader.read_varint(), reader.read_varint()};
  }

  std::vector<LockMode> list_lock_modes() const {
    std::vector<LockMode> modes;
    for (ByteReader reader(locks); !reader.is_at_end();) {
      modes.push_back(read_lock(reader).mode);
    }
    return modes;
  }

  uint64_t last_offset = kNoSpillOffset;
  std::string locks;  // From add_lock.
};

// The result has no cancelled locks.
Spill::KeyState Spill::read_key_state(std::string_view key) const {
  std::string value;
  if (!index_.read_value(key, value)) {
    return {};
  }
  KeyState state = KeyState::decode(value);
  const std::string locks = std::exchange(state.locks, {});
  const LockGuard guard(mutex_);
  for (ByteReader reader(locks); !reader.is_at_end();) {
    if (const SpilledLock lock = KeyState::read_lock(reader);
        !contains_index(cancelled_locks_, lock.index)) {
      state.add_lock(lock);
    }
  }
  return state;
}

uint64_t Spill::add_batch(std::span<const Write* const> writes, std::vector<SpilledLock> locks) {
  for (const AppendedLock& lock : read_as_only_writer(appended_locks_)) {
    locks.push_back({lock.key, LockMode::kExclusive, lock.index});
  }
  const uint64_t start_offset = file_.get_size();
  absl::Cleanup undo_appends = [&] { file_.truncate(start_offset); };
  std::vector<SpillIndex::Item> items;
  std::vector<KeyState> states;  // Of `items`.
  std::vector<size_t> state_indexes(writes.size());
  items.reserve(writes.size());
  states.reserve(writes.size());
  for (const auto& [key, position] : sort_key_uses(writes, locks)) {
    if (key.empty()) {
      continue;
    }
    if (items.empty() || items.back().first != key) {
      items.emplace_back(key, std::string());
      states.push_back(read_key_state(key));
    }
    if (position < writes.size()) {
      state_indexes[position] = states.size() - 1;
    } else if (const SpilledLock& lock = locks[position - writes.size()];
               std::ranges::count(states.back().list_lock_modes(), lock.mode) == 0) {
      states.back().add_lock(lock);
      has_update_locks_ |= lock.mode == static_cast<LockMode>(RowLockMode::kUpdate);
    }
  }
  std::string record;
  for (size_t position = 0; position < writes.size(); ++position) {
    const Write* write = writes[position];
    const uint64_t previous_offset =
        write->key.empty()
            ? kNoSpillOffset
            : std::exchange(states[state_indexes[position]].last_offset, file_.get_size());
    has_key_updates_ |= write->type == EntryType::kKeyUpdate || write->type == EntryType::kDelete;
    encode_spilled_write(*write, previous_offset, record);
    file_.append_record(record);
    constexpr size_t kFlushSize = size_t{512} << 10;
    if (file_.get_buffered_size() >= kFlushSize) {
      file_.flush();
    }
  }
  file_.flush();
  uint64_t added_size = file_.get_size() - start_offset;
  for (size_t index = 0; index < items.size(); ++index) {
    auto& [key, value] = items[index];
    value = states[index].encode();
    added_size += key.size() + value.size();
  }
  index_.put_items(items);
  std::move(undo_appends).Cancel();
  const LockGuard guard(mutex_);
  ascending_keys_.clear();
  unordered_keys_ = absl::flat_hash_set<std::string_view>(unordered_keys_.capacity());
  appended_locks_.clear();
  return added_size;
}

bool Spill::try_append_lock(std::string_view key, size_t index) {
  const LockGuard guard(mutex_);
  key = appended_locks_.emplace_back(std::string(key), index).key;
  if (ascending_keys_.empty() || key > ascending_keys_.back()) {
    ascending_keys_.push_back(key);
  } else if (!unordered_keys_.insert(key).second) {
    appended_locks_.pop_back();
    return false;
  }
  return true;
}

bool Spill::remove_appended_locks(size_t begin_index) {
  const LockGuard guard(mutex_);
  const size_t initial_count = appended_locks_.size();
  for (; !appended_locks_.empty() && appended_locks_.back().index >= begin_index;
       appended_locks_.pop_back()) {
    const std::string_view key = appended_locks_.back().key;
    if (ascending_keys_.back().data() == key.data()) {
      ascending_keys_.pop_back();
    } else {
      unordered_keys_.erase(key);
    }
  }
  return appended_locks_.size() < initial_count;
}

bool Spill::has_appended_lock(std::string_view key) const {
  const LockGuard guard(mutex_);
  return unordered_keys_.contains(key) || std::ranges::binary_search(ascending_keys_, key);
}

void Spill::cancel_writes(size_t begin_index, size_t end_index) {
  add_last_range(cancelled_writes_, begin_index, end_index);
  blocks_.remove_blocks(begin_index);
}

void Spill::cancel_locks(size_t begin_index, size_t end_index) {
  const LockGuard guard(mutex_);
  add_last_range(cancelled_locks_, begin_index, end_index);
}

std::vector<LockMode> Spill::get_lock_modes(std::string_view key) const {
  // In this order, because a concurrent batch moves the appended locks to the index.
  const bool is_appended = has_appended_lock(key);
  std::vector<LockMode> modes = read_key_state(key).list_lock_modes();
  if (is_appended || SpillBlocks::Finder(blocks_).find_write(key) != nullptr) {
    modes.push_back(LockMode::kExclusive);
  }
  return modes;
}

bool Spill::has_any_key(const BlockRun& run) const {
  const storage::KeyRange range = run.get_range();
  std::vector<std::string> appended_keys;
  {
    const LockGuard guard(mutex_);
    for (const AppendedLock& lock : appended_locks_) {
      if (lock.key >= range.begin && lock.key < range.end) {
        appended_keys.push_back(lock.key);
      }
    }
  }
  // In this order, as in get_lock_modes.
  if (run.has_any_key(std::move(appended_keys))) {
    return true;
  }
  std::string value;
  const auto keys = index_.create_iterator(range, storage::Direction::kForward);
  return (keys != nullptr &&
          run.has_any_key(*keys, [&](auto key) { return index_.read_value(key, value); })) ||
         blocks_.has_any_key(run);
}

bool Spill::Reader::load_write(uint64_t offset) {
  next_offset_ = offset;
  write_ = decode_spilled_write(records_.read_record(next_offset_), previous_offset_);
  return !contains_index(spill_.cancelled_writes_, write_.index);
}

const Write* Spill::Reader::find_linked_write(uint64_t offset, size_t write_count) {
  for (; offset != kNoSpillOffset; offset = previous_offset_) {
    if (load_write(offset) && write_.index < write_count) {
      return &write_;
    }
  }
  return nullptr;
}

const Write* Spill::Reader::find_write(std::string_view key, size_t write_count) {
  const Write* write = find_linked_write(spill_.read_key_state(key).last_offset, write_count);
  if (write == nullptr) {
    write = blocks_.find_write(key);
  }
  return write != nullptr && write->index < write_count ? write : nullptr;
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

std::optional<std::string> Spill::Reader::read_next_candidate_key(KeyUpdateKind kind) {
  std::string previous_key;  // A kKeyUpdate follows the removal of the old key.
  while (const Write* write = read_next_write()) {
    if (kind == KeyUpdateKind::kRelocation && write->type == EntryType::kKeyUpdate) {
      return previous_key;
    }
    if (kind == KeyUpdateKind::kRelocation
            ? write->type == EntryType::kDelete
            : write->table_oid != kInvalidOid && write->value && !write->key.empty()) {
      return std::string(write->key);
    }
    previous_key = write->key;
  }
  return std::nullopt;
}

bool Spill::Reader::has_exclusive_update(std::string_view key) {
  const KeyState state = spill_.read_key_state(key);
  const Write* write = find_linked_write(state.last_offset, SIZE_MAX);
  for (ByteReader reader(state.locks); write != nullptr && !reader.is_at_end();) {
    if (const SpilledLock lock = KeyState::read_lock(reader);
        write->is_exclusive_update(lock.mode, lock.write_count)) {
      return true;
    }
  }
  return false;
}

std::optional<std::string> Spill::Reader::find_updated_key(std::string_view key,
                                                           KeyUpdateKind kind) {
  if (blocks_.find_write(key) != nullptr) {
    return std::nullopt;  // No row had the key.
  }
  if (kind == KeyUpdateKind::kExclusiveUpdate) {
    return has_exclusive_update(key) ? std::optional<std::string>(key) : std::nullopt;
  }
  std::optional<std::string> new_key;
  for (size_t first_index = 0;; first_index = write_.index + 1) {
    // The row leaves its key with the first write that is not a kUpdate.
    uint64_t key_update_offset = kNoSpillOffset;
    std::optional<EntryType> first_type;
    bool is_move = false;
    for (const Write* write = find_linked_write(
             spill_.read_key_state(new_key ? *new_key : key).last_offset, SIZE_MAX);
         write != nullptr && write->index >= first_index;
         write = find_linked_write(previous_offset_, SIZE_MAX)) {
      if (write->type != EntryType::kUpdate) {
        first_type = write->type;
        is_move = write->is_move;
        key_update_offset = next_offset_;
      }
    }
    if (first_type != EntryType::kErase) {
      return first_type == EntryType::kDelete ? std::string(is_move ? kMovedRowKey : "") : new_key;
    }
    load_write(key_update_offset);
    new_key = write_.key;
  }
}

Spill::Cursor::Cursor(const Spill& spill, size_t write_count, const storage::KeyRange& range,
                      storage::Direction direction)
    : reader_(spill),
      write_count_(write_count),
      is_forward_(direction == storage::Direction::kForward),
      keys_(spill.index_.create_iterator(range, direction)),
      runs_(spill.blocks_.create_iterators(range, direction, write_count)) {}

const Write* Spill::Cursor::read_write() {
  for (const auto& run : runs_) {
    if (run->is_valid() && write_ != nullptr && run->get_key() == write_->key) {
      run->advance();
      break;  // No two runs share a key.
    }
  }
  if (write_ == linked_write_) {
    linked_write_ = read_linked_write();
  }
  write_ = linked_write_;  // It follows the block with its key, if there is one.
  for (const auto& run : runs_) {
    if (run->is_valid() && (write_ == nullptr || (is_forward_ ? run->get_key() < write_->key
                                                              : run->get_key() > write_->key))) {
      write_ = &run->get_write();
    }
  }
  return write_;
}

const Write* Spill::Cursor::read_linked_write() {
  const Write* write = nullptr;
  for (; write == nullptr && keys_ != nullptr && keys_->is_valid(); keys_->advance()) {
    runtime::yield_if_due();
    write = reader_.find_linked_write(KeyState::decode(keys_->get_value().bytes).last_offset,
                                      write_count_);
  }
  return write;
}

}  // namespace walshift::transaction
