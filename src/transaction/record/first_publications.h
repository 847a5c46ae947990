#pragma once

#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/identifiers.h"

namespace walshift::transaction {

// The value of an EntryType::kFirstPublications entry (journal/publications-of-open-writes.md).
struct FirstPublications {
  Lsn write_lsn = kInvalidLsn;  // The commit LSN at the transaction's first write.
  // A cluster slot was created after the publications changed, possibly to copy a table.
  bool has_later_slot = false;
  std::string_view encoded_changes;  // From catalog::encode_changes.
};

inline std::string encode_first_publications(const FirstPublications& publications) {
  std::string value;
  ByteWriter writer(value);
  writer.write_varint(publications.write_lsn);
  writer.write_fixed(publications.has_later_slot);
  writer.write_bytes(publications.encoded_changes);
  return value;
}

inline FirstPublications decode_first_publications(std::string_view value) {
  ByteReader reader(value);
  return {reader.read_varint(), reader.read_fixed<bool>(), reader.get_remaining()};
}

}  // namespace walshift::transaction
