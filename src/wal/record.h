#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/clock.h"
#include "common/format_version.h"
#include "common/identifiers.h"

// Record framing: size (4 bytes, header included), checksum (4), type (1), payload. The checksum
// covers the type, the payload and the record's LSN.
namespace walshift::wal {

inline constexpr size_t kRecordHeaderSize = 9;
inline constexpr size_t kMaxPayloadSize = size_t{1} << 30;

// Where the log of a new cluster begins. Clients treat 0/0 as "no position".
inline constexpr Lsn kFirstLsn = 0x1000000;

enum class RecordType : uint8_t {
  kTermStart = 1,        // The first record of a primary: its term, 8 bytes.
  kLeanTransaction = 2,  // transaction/record/commit_record.h
  kRichTransaction = 3,
  kSequence = 4,  // Reserves a range of a sequence, of xids or of OIDs.
  kStatus = 5,    // One byte: 1 turns rich mode on, 0 turns it off.
  kSlot = 6,      // A change to a cluster slot.

  kMembership = 16,      // consensus/membership.h
  kClusterVersion = 17,  // The FormatVersion that later records may use, 4 bytes.
  kTime = 18,            // From version 4: the primary's WallTime, 8 bytes.
  kStatistics = 19,      // From version 4: those of one table (catalog/statistics.h).
  kLoad = 20,            // From version 4: transaction/record/load_record.h

  // A chunked transaction: a begin record, chunks, and a commit or abort record, interleaved with
  // other records. A term-start record aborts the open ones. A begin record has no payload; the
  // others start with its start LSN (see split_chunked_payload).
  kLeanBegin = 7,
  kRichBegin = 8,
  kChunk = 9,    // Whole entries of transaction/record/commit_record.h.
  kCommit = 10,  // The CommitHeader of a rich transaction; nothing for a lean one.
  kAbort = 11,
};

// Returns an empty name for an unknown type.
std::string_view get_record_type_name(RecordType type);

// Returns whether the record is about the cluster rather than the tables.
inline bool is_control_record(RecordType type) {
  return type == RecordType::kTermStart || type == RecordType::kStatus ||
         type == RecordType::kSlot || type == RecordType::kMembership ||
         type == RecordType::kClusterVersion;
}

inline bool is_chunked_begin(RecordType type) {
  return type == RecordType::kLeanBegin || type == RecordType::kRichBegin;
}

inline bool is_chunked_end(RecordType type) {
  return type == RecordType::kCommit || type == RecordType::kAbort;
}

struct Record {
  Lsn start_lsn = kInvalidLsn;
  Lsn end_lsn = kInvalidLsn;  // The start_lsn of the next record.
  RecordType type = RecordType::kTermStart;
  std::string_view payload;
};

// Throws 55000 unless this binary knows the type of `record`. Its checksum is valid, so it is not
// corrupt, and a copy from a peer would not help.
void check_record_type(const Record& record);

// Returns a hash of the type and the payload, by which two logs compare a record.
uint64_t compute_record_checksum(const Record& record);

// Frames a payload, which must outlive it. The constructor does the hashing, so that it need not
// happen under the lock that assigns the LSN.
class RecordEncoder {
 public:
  // Throws 54000 if `payload` exceeds kMaxPayloadSize.
  RecordEncoder(RecordType type, std::string_view payload);

  size_t get_size() const { return kRecordHeaderSize + payload_.size(); }

  // Writes get_size() bytes.
  void write_to(char* output, Lsn start_lsn) const;
  void write_header_to(char* output, Lsn start_lsn) const;

 private:
  RecordType type_;
  std::string_view payload_;
  uint32_t content_checksum_;
};

// Returns the size that the header at the start of `bytes` declares, or 0 if it is incomplete.
size_t peek_record_size(std::string_view bytes);

// Returns the size of the longest prefix of `bytes` that is whole records with valid checksums.
size_t measure_valid_records(std::string_view bytes, Lsn start_lsn);

// Returns the longest prefix of the whole records `bytes` that has at most `max_size` bytes, or
// else the first record.
std::string_view limit_records(std::string_view bytes, size_t max_size);

// Iterates over whole records whose checksums have been verified.
class RecordIterator {
 public:
  RecordIterator(std::string_view bytes, Lsn start_lsn) : bytes_(bytes), lsn_(start_lsn) {}

  std::optional<Record> read_record();

 private:
  std::string_view bytes_;
  Lsn lsn_;
};

std::string encode_term_start(Term term);
Term decode_term_start(std::string_view payload);
// Returns the offset that follows the term and the nonce (lsn_jumps.h), or 0 without a jump.
uint64_t decode_lsn_offset(std::string_view term_start_payload);

std::string encode_cluster_version(FormatVersion version);
// Throws 55000 for a version above kNewestFormatVersion.
FormatVersion decode_cluster_version(std::string_view payload);

std::string encode_time(WallTime time);
WallTime decode_time(std::string_view payload);

std::string encode_status(bool is_on);
// Returns true for an on record.
bool decode_status(std::string_view payload);

// The payload of a kChunk, kCommit or kAbort record.
struct ChunkedPayload {
  Lsn begin_lsn = kInvalidLsn;  // The start of the transaction's begin record.
  std::string_view body;
};

// Returns a payload to which the caller appends the body.
std::string start_chunked_payload(Lsn begin_lsn);
ChunkedPayload split_chunked_payload(std::string_view payload);

}  // namespace walshift::wal
