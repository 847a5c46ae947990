#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "transaction/record/commit_record.h"

namespace walshift::transaction {

// One step of a transaction. A catalog change, a truncation and a message have no key.
struct Write {
  EntryType type;  // Of its entry in a rich record.
  Oid table_oid = kInvalidOid;
  std::string_view key;
  std::optional<std::string_view> value;      // The whole new value, or nullopt for a deletion.
  std::optional<std::string_view> old_value;  // For kKeyUpdate, the row under its old key.
  size_t index = 0;                           // The number of earlier writes. Set by WriteSet.

  // Returns what `key` had before this write.
  std::optional<std::string_view> get_replaced_value() const {
    return type == EntryType::kKeyUpdate ? std::nullopt : old_value;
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
