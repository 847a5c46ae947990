#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/clock.h"
#include "common/identifiers.h"
#include "storage/batch.h"
#include "wal/record.h"

// The payload of a transaction's WAL record is a sequence of entries, preceded in a rich record
// by a CommitHeader. A lean record has the net effect per key; a rich one has statement order.
namespace walshift::transaction {

struct CommitHeader {
  Xid xid = 0;
  WallTime commit_time = 0;
};

// A lean record can start with its time (commit_time.h), so each EntryType must be below 0x80.
inline constexpr size_t kTimeOffsetSize = 3;

inline bool has_time_offset(std::string_view lean_payload) {
  return !lean_payload.empty() && static_cast<uint8_t>(lean_payload.front()) >= 0x80;
}

// Each comment lists the fields of Entry that the type uses.
enum class EntryType : uint8_t {
  // In both kinds of record. In a rich one, the first three are not row changes to decode.
  kPut,            // key, value
  kPatch,          // key, value (a row patch)
  kErase,          // key
  kCatalogChange,  // value (catalog::encode_changes); in effect for the entries after it

  // In rich records only. Rows are in the encoding of types/row_codec.h.
  kInsert,     // table_oid, key, value (the row)
  kUpdate,     // table_oid, key, value (a patch of old_row), old_row
  kKeyUpdate,  // table_oid, key, value (the whole new row), old_row; follows a kErase
  kDelete,     // table_oid, key, old_row
  kTruncate,   // value (see decode_truncation)
  kMessage,    // value (see decode_message)

  // From format 2. The value (catalog::encode_changes) has all publications for the entries after
  // it. The first kind directly follows the header. Without it the second kind has no effect, and
  // the publications of the commit apply.
  kFirstPublications,
  kLaterPublications,

  // From format 2, in both kinds of record, before all other entries. Its value is opaque here, and
  // CommitRecordReader::read_entry omits it.
  kSessionTag,

  // From format 3, in place of kFirstPublications.
  kWritePublications,  // value (see decode_write_publications)

  // From format 4, in both kinds of record. See apply/value_reclaimer.h.
  kPutValue,     // key, value (an external value); precedes the row that references it
  kRetireValue,  // key, value (the external value's size, a varint)

  // From format 4, in rich records only: the replication origin of the changes after it.
  kOrigin,  // value (see decode_origin)

  // From format 4, in both kinds of record.
  kNotification,  // value (see notification.h)

  // From format 4, in chunks that have no other type of entry. The value is a sorted block
  // (storage/sorted_block.h) of absent keys of one storage: rows, or index entries if table_oid is
  // 0. An empty block precedes and follows those of a transaction. See apply/block_inserter.h.
  kInsertBlock,  // table_oid, value
};

// Returns nullopt for an entry that changes no row, index entry or counter.
std::optional<storage::MutationType> get_mutation_type(EntryType type);

// A chunk of a large transaction ends at either limit, so that its apply takes about a millisecond.
inline constexpr size_t kMaxChunkEntryCount = 512;
inline constexpr size_t kMaxChunkSize = size_t{64} << 10;

struct Entry {
  EntryType type = EntryType::kPut;
  Oid table_oid = kInvalidOid;
  std::string_view key;
  std::string_view value;
  std::string_view old_row;
};

struct Truncation {
  std::vector<Oid> table_oids;
  bool is_cascade = false;
  bool restarts_identity = false;
};

struct LogicalMessage {
  // A message that is not transactional is the only entry of its record, whose xid is 0.
  bool is_transactional = true;
  std::string_view prefix;
  std::string_view content;
};

struct Origin {
  uint32_t id = 0;  // Zero for a local change.
  std::string name;
};

// The publications at a transaction's first write (journal/publications-of-open-writes.md).
struct WritePublications {
  Lsn write_lsn = kInvalidLsn;  // The end of the committed WAL at that write.
  // Before cluster version 4, a slot has started since the change, possibly to copy a table.
  bool has_later_slot = false;
  std::string_view encoded_changes;  // From catalog::encode_changes.
};

// Returns zeros unless `record` commits a rich transaction.
CommitHeader read_commit_header(const wal::Record& record);

void encode_header(const CommitHeader& header, std::string& output);
void encode_entry(const Entry& entry, std::string& output);
std::string encode_truncation(const Truncation& truncation);
Truncation decode_truncation(std::string_view value);
std::string encode_message(const LogicalMessage& message);
LogicalMessage decode_message(std::string_view value);
std::string encode_origin(const Origin& origin);
Origin decode_origin(std::string_view value);
std::string encode_write_publications(const WritePublications& publications);
WritePublications decode_write_publications(std::string_view value);

// Parses a payload without allocating. Views point into `payload`. Throws XX001 if it is malformed.
// A copy continues from the same entry.
class CommitRecordReader {
 public:
  CommitRecordReader(std::string_view payload, bool is_rich);

  // All zero for a lean record.
  const CommitHeader& get_header() const { return header_; }

  // Empty if the record has no such entry.
  std::string_view get_session_tag() const { return session_tag_; }

  // Returns nullopt after the last entry.
  std::optional<Entry> read_entry();
  bool is_at_end() const { return reader_.is_at_end(); }

 private:
  ByteReader reader_;
  CommitHeader header_;
  std::string_view session_tag_;
};

}  // namespace walshift::transaction
