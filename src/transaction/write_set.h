#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <map>
#include <memory>
#include <memory_resource>
#include <optional>
#include <vector>

#include "common/prefetch_list.h"
#include "transaction/key_update_log.h"
#include "transaction/spill.h"

namespace walshift::transaction {

// The writes of one transaction, in order: the latest in memory, and any earlier ones in a Spill. A
// reader passes a `write_count` and sees only that many, which isolates a statement from its own
// writes. Each spill replaces the write set, and rows and cursors keep the old one alive. Not
// thread-safe.
class WriteSet {
 public:
  class Cursor;

  WriteSet();
  WriteSet(std::shared_ptr<Spill> spill, size_t spilled_count);

  // These results live as long as the write set.
  std::string_view copy_bytes(std::string_view bytes);
  std::pmr::memory_resource& get_arena() { return arena_; }

  // The bytes of `write` must come from copy_bytes.
  void add_write(const Write& write);

  size_t get_memory_size() const { return memory_size_; }
  void list_hot_memory(PrefetchList& list) const;

  // The count does not go below that of the spilled writes, which are only cancelled.
  size_t get_write_count() const { return spilled_count_ + writes_.size(); }
  void truncate_writes(size_t write_count);

  // Returns the last write to `key` among the first `write_count`, valid until the next call.
  const Write* find_write(std::string_view key, size_t write_count = SIZE_MAX) const;
  bool is_spilled(const Write& write) const { return write.index < spilled_count_; }

  // These cover only the writes in memory.
  std::vector<const Write*> list_writes() const;
  // Returns what the key of `write` had before the transaction.
  std::optional<std::string_view> get_original_value(const Write& write) const;
  void encode_lean_entries(std::string& output) const;
  void encode_rich_entries(std::string& output) const;
  // Returns the net change of key, or the deletion, of each row that existed before the
  // transaction.
  std::vector<KeyUpdate> list_key_updates() const;

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;
  static constexpr size_t kInitialSlotCount = 16;

  struct LinkedWrite : Write {
    uint32_t previous_index = kNoIndex;  // In writes_, of the preceding write to the key.
    uint32_t key_hash = 0;
    bool is_overwritten = false;
  };
  using KeyMap = std::pmr::map<std::string_view, uint32_t>;

  size_t find_slot(std::string_view key, uint32_t key_hash) const;
  void grow_slots();
  const KeyMap& sort_keys(size_t write_count) const;
  const Write* find_visible_write(uint32_t last_index, size_t write_count) const;

  std::array<std::byte, 1280> initial_buffer_;  // Holds a typical transaction.
  mutable std::pmr::monotonic_buffer_resource arena_{initial_buffer_.data(),
                                                     initial_buffer_.size()};
  std::vector<LinkedWrite> writes_;
  // A hash table with linear probing, of the index of each key's last write.
  absl::InlinedVector<uint32_t, kInitialSlotCount> slots_ =
      decltype(slots_)(kInitialSlotCount, kNoIndex);
  // The same indexes in key order, for the first sorted_count_ writes. Only cursors need them, and
  // most transactions have none. It never shrinks, so that cursors stay valid.
  mutable KeyMap sorted_keys_{&arena_};
  mutable size_t sorted_count_ = 0;
  size_t memory_size_ = 0;

  const std::shared_ptr<Spill> spill_;
  const size_t spilled_count_ = 0;
  const std::unique_ptr<Spill::Reader> spill_reader_;
};

// Visits the last visible write to each key of a range. Later writes do not affect it. The first
// cursor with its `write_count` modifies the write set, and can yield.
class WriteSet::Cursor {
 public:
  Cursor(std::shared_ptr<const WriteSet> write_set, size_t write_count, storage::KeyRange range,
         storage::Direction direction);

  // Returns null at the end. The result is valid until advance.
  const Write* get_write() const { return is_in_memory_ ? &*memory_write_ : spilled_write_; }
  void advance();

 private:
  std::optional<Write> read_memory_write();
  void select_source();

  const std::shared_ptr<const WriteSet> write_set_;
  const size_t write_count_;
  const storage::KeyRange range_;
  const bool is_forward_;
  KeyMap::const_iterator position_;  // The next key, or when going backward, its successor.
  std::optional<Write> memory_write_;
  std::unique_ptr<Spill::Cursor> spill_cursor_;
  const Write* spilled_write_ = nullptr;
  bool is_in_memory_ = false;
};

}  // namespace walshift::transaction
