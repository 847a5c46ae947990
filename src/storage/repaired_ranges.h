#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "storage/store.h"

namespace walshift::storage {

// The ranges that a store has taken from other nodes, each with the LSN of that node's snapshot.
// They are ahead of the other keys until replay has passed those LSNs. Entries stay for good,
// because an overlay is drained with its commit's LSN at any later time.
class RepairedRanges {
 public:
  // Follows the key of RangeReclaimer, and precedes those of the store's users.
  static constexpr std::string_view kKey{"\0\1", 2};

  struct Entry {
    KeyRange range;
    Lsn lsn = kInvalidLsn;
  };

  void add_entry(Entry entry) {
    max_lsn_ = std::max(max_lsn_, entry.lsn);
    entries_.push_back(std::move(entry));
  }

  const std::vector<Entry>& get_entries() const { return entries_; }
  Lsn get_max_lsn() const { return max_lsn_; }

  // Returns true if the store has the state of `key` after the record that ends at `lsn`.
  bool includes_change(std::string_view key, Lsn lsn) const {
    return lsn <= max_lsn_ && std::ranges::any_of(entries_, [&](const Entry& entry) {
             return lsn <= entry.lsn && key >= entry.range.begin && key < entry.range.end;
           });
  }

  // Encodings can be concatenated.
  void encode_entries(ByteWriter& writer) const {
    for (const auto& [range, lsn] : entries_) {
      writer.write_string(range.begin);
      writer.write_string(range.end);
      writer.write_varint(lsn);
    }
  }

  void decode_entries(ByteReader& reader) {
    while (!reader.is_at_end()) {
      add_entry({{std::string(reader.read_string()), std::string(reader.read_string())},
                 reader.read_varint()});
    }
  }

 private:
  std::vector<Entry> entries_;
  Lsn max_lsn_ = kInvalidLsn;
};

}  // namespace walshift::storage
