#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "transaction/lock_mode.h"
#include "transaction/record/commit_record.h"

namespace walshift::transaction {

enum class KeyUpdateKind {
  kRelocation,  // A row gets another primary key, or is deleted.
  // A row is written under a kUpdate lock. For kKeyShare, as in PostgreSQL, that counts as a change
  // of its keys, even if their values stay.
  kExclusiveUpdate,
};

// The new key of a kRelocation whose row has moved to another partition. No row has this key.
inline constexpr std::string_view kMovedRowKey{"\0", 1};

// One step of a transaction. A catalog change, a truncation and a message have no key.
struct Write {
  EntryType type;  // Of its entry in a rich record.
  Oid table_oid = kInvalidOid;
  std::string_view key;
  std::optional<std::string_view> value;      // The whole new value, or nullopt for a deletion.
  std::optional<std::string_view> old_value;  // For kKeyUpdate, the row under its old key.
  size_t index = 0;                           // The number of earlier writes. Set by WriteSet.
  bool is_move = false;  // For kDelete: an UPDATE moves the row to another partition.

  // A marker gives a reservation its position among the writes, for savepoints and statement views.
  // It has no entry in the WAL.
  static Write make_reservation_marker() { return {.type = EntryType::kUpdate}; }
  bool is_reservation_marker() const { return type == EntryType::kUpdate && key.empty(); }

  // Returns what `key` had before this write.
  std::optional<std::string_view> get_replaced_value() const {
    return type == EntryType::kKeyUpdate ? std::nullopt : old_value;
  }

  // The arguments describe a lock of `key`, taken after `lock_write_count` writes.
  bool is_exclusive_update(LockMode lock_mode, size_t lock_write_count) const {
    return value && lock_mode == static_cast<LockMode>(RowLockMode::kUpdate) &&
           index >= lock_write_count;
  }
};

// Encodes the entries of WAL records.
class WriteEncoder {
 public:
  // Appends the effect of `write` on a key that has `stored_value`, if there is an effect.
  void append_lean_entry(const Write& write, std::optional<std::string_view> stored_value,
                         std::string& output);
  void append_rich_entry(const Write& write, std::string& output);

 private:
  std::string_view make_patch(std::string_view old_row, std::string_view new_row);

  std::string patch_;
};

}  // namespace walshift::transaction
