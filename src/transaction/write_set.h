#pragma once

#include <map>
#include <memory>
#include <memory_resource>
#include <optional>
#include <vector>

#include "storage/store.h"
#include "transaction/commit_record.h"
#include "transaction/key_update_log.h"

namespace walshift::transaction {

// One step of a transaction. A catalog change, a truncation and a message have no key.
struct Write {
  EntryType type;  // Of its entry in a rich record.
  Oid table_oid = kInvalidOid;
  std::string_view key;
  std::optional<std::string_view> value;  // The whole new value, or nullopt for a deletion.
  std::optional<std::string_view> old_value;
};

// The writes of one transaction, in order. A reader passes a `write_count` and sees only that
// many, which isolates a statement from its own writes. Not thread-safe.
class WriteSet {
 public:
  class Cursor;

  explicit WriteSet(std::pmr::memory_resource& arena);

  // The bytes of `write` must outlive the write set. Throws 54000 if no WAL record could hold it.
  void add_write(const Write& write);

  size_t get_write_count() const { return writes_.size(); }
  void truncate_writes(size_t write_count);

  // Returns the last write to `key` among the first `write_count`, valid until the next change.
  const Write* find_write(std::string_view key, size_t write_count = SIZE_MAX) const;

  void encode_lean_entries(std::string& output) const;
  void encode_rich_entries(std::string& output) const;

  // Returns the net change of key of each row that existed before the transaction.
  std::vector<KeyUpdate> list_key_updates() const;

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;

  struct LinkedWrite : Write {
    uint32_t previous_index = kNoIndex;  // Of the preceding write to the key.
    bool is_overwritten = false;
  };
  using KeyMap = std::pmr::map<std::string_view, uint32_t>;

  const Write* find_visible_write(uint32_t last_index, size_t write_count) const;

  std::vector<LinkedWrite> writes_;
  KeyMap last_indexes_;  // Never shrinks, so that cursors stay valid.
  size_t byte_count_ = 0;
};

// Visits the last visible write to each key of a range. Later writes do not affect it.
class WriteSet::Cursor {
 public:
  Cursor(const WriteSet& write_set, size_t write_count, storage::KeyRange range,
         storage::Direction direction);

  // Returns nullopt at the end.
  std::optional<Write> read_write();

 private:
  const WriteSet& write_set_;
  const size_t write_count_;
  const storage::KeyRange range_;
  const bool is_forward_;
  KeyMap::const_iterator position_;  // The next key, or when going backward, its successor.
};

}  // namespace walshift::transaction
