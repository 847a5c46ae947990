#include "wal/record.h"

#include <cstring>

#include "common/bytes.h"
#include "common/checksum.h"

namespace walshift::wal {
namespace {

constexpr size_t kChecksumOffset = 4;
constexpr size_t kTypeOffset = 8;
constexpr const char* kNewerReleaseHint =
    "Run the Walshift release that wrote the WAL, or a later one.";

uint32_t compute_content_checksum(RecordType type, std::string_view payload) {
  return static_cast<uint32_t>(compute_checksum(payload, static_cast<uint64_t>(type)));
}

// Makes a record invalid at any LSN but its own (Fibonacci hashing).
uint32_t bind_checksum(uint32_t content_checksum, Lsn start_lsn) {
  return content_checksum ^ static_cast<uint32_t>((start_lsn * 0x9E3779B97F4A7C15) >> 32);
}

}  // namespace

std::string_view get_record_type_name(RecordType type) {
  switch (type) {
    case RecordType::kTermStart:
      return "term_start";
    case RecordType::kLeanTransaction:
      return "lean_transaction";
    case RecordType::kRichTransaction:
      return "rich_transaction";
    case RecordType::kStatistics:
      return "statistics";
    case RecordType::kLoad:
      return "load";
    case RecordType::kSequence:
      return "sequence";
    case RecordType::kStatus:
      return "status";
    case RecordType::kMembership:
      return "membership";
    case RecordType::kClusterVersion:
      return "cluster_version";
    case RecordType::kTime:
      return "time";
    case RecordType::kSlot:
      return "slot";
    case RecordType::kLeanBegin:
      return "lean_begin";
    case RecordType::kRichBegin:
      return "rich_begin";
    case RecordType::kChunk:
      return "chunk";
    case RecordType::kCommit:
      return "commit";
    case RecordType::kAbort:
      return "abort";
  }
  return {};
}

void check_record_type(const Record& record) {
  if (get_record_type_name(record.type).empty()) [[unlikely]] {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "WAL record at {} has unknown type {}",
                format_lsn(record.start_lsn), static_cast<int>(record.type))
        .with_hint(kNewerReleaseHint);
  }
}

uint64_t compute_record_checksum(const Record& record) {
  return compute_checksum(record.payload, static_cast<uint64_t>(record.type));
}

RecordEncoder::RecordEncoder(RecordType type, std::string_view payload)
    : type_(type), payload_(payload), content_checksum_(compute_content_checksum(type, payload)) {
  if (payload.size() > kMaxPayloadSize) {
    throw Error(sql_state::kProgramLimitExceeded,
                "WAL record of {} bytes exceeds the limit of {} bytes", payload.size(),
                kMaxPayloadSize);
  }
}

void RecordEncoder::write_header_to(char* output, Lsn start_lsn) const {
  const auto size = static_cast<uint32_t>(get_size());
  const uint32_t checksum = bind_checksum(content_checksum_, start_lsn);
  std::memcpy(output, &size, sizeof(size));
  std::memcpy(output + kChecksumOffset, &checksum, sizeof(checksum));
  output[kTypeOffset] = static_cast<char>(type_);
}

void RecordEncoder::write_to(char* output, Lsn start_lsn) const {
  write_header_to(output, start_lsn);
  payload_.copy(output + kRecordHeaderSize, payload_.size());
}

size_t peek_record_size(std::string_view bytes) {
  return bytes.size() < kRecordHeaderSize ? 0 : ByteReader(bytes).read_fixed<uint32_t>();
}

size_t measure_valid_records(std::string_view bytes, Lsn start_lsn) {
  size_t offset = 0;
  while (true) {
    const std::string_view remaining = bytes.substr(offset);
    const size_t size = peek_record_size(remaining);
    if (size < kRecordHeaderSize || size > remaining.size()) {
      return offset;
    }
    const Record record = *RecordIterator(remaining, start_lsn + offset).read_record();
    if (ByteReader(remaining.substr(kChecksumOffset)).read_fixed<uint32_t>() !=
        bind_checksum(compute_content_checksum(record.type, record.payload), record.start_lsn)) {
      return offset;
    }
    offset += size;
  }
}

std::optional<Record> RecordIterator::read_record() {
  if (bytes_.empty()) {
    return std::nullopt;
  }
  const size_t size = peek_record_size(bytes_);
  // A reader's limit can be a commit LSN that a peer has sent.
  if (size < kRecordHeaderSize || size > bytes_.size()) [[unlikely]] {
    throw Error(sql_state::kDataCorrupted, "a read of the WAL ends {} bytes into a record",
                bytes_.size());
  }
  const Record record{lsn_, lsn_ + size, static_cast<RecordType>(bytes_[kTypeOffset]),
                      bytes_.substr(kRecordHeaderSize, size - kRecordHeaderSize)};
  bytes_.remove_prefix(size);
  lsn_ += size;
  return record;
}

std::string_view limit_records(std::string_view bytes, size_t max_size) {
  if (bytes.size() <= max_size) {
    return bytes;
  }
  RecordIterator records(bytes, 0);
  size_t size = records.read_record()->end_lsn;
  for (auto record = records.read_record(); record && record->end_lsn <= max_size;
       record = records.read_record()) {
    size = record->end_lsn;
  }
  return bytes.substr(0, size);
}

std::string encode_term_start(Term term) {
  std::string payload;
  ByteWriter(payload).write_fixed(term);
  return payload;
}

Term decode_term_start(std::string_view payload) { return ByteReader(payload).read_fixed<Term>(); }

uint64_t decode_lsn_offset(std::string_view term_start_payload) {
  constexpr size_t kPrefixSize = sizeof(Term) + sizeof(uint64_t);
  return term_start_payload.size() < kPrefixSize + sizeof(uint64_t)
             ? 0
             : ByteReader(term_start_payload.substr(kPrefixSize)).read_fixed<uint64_t>();
}

std::string encode_cluster_version(FormatVersion version) {
  std::string payload;
  ByteWriter(payload).write_fixed(version);
  return payload;
}

FormatVersion decode_cluster_version(std::string_view payload) {
  const auto version = ByteReader(payload).read_fixed<FormatVersion>();
  if (version > kNewestFormatVersion) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "the WAL has cluster version {}, but this binary supports versions up to {}",
                version, kNewestFormatVersion)
        .with_hint(kNewerReleaseHint);
  }
  return version;
}

std::string encode_time(WallTime time) {
  std::string payload;
  ByteWriter(payload).write_fixed(time);
  return payload;
}

WallTime decode_time(std::string_view payload) {
  return ByteReader(payload).read_fixed<WallTime>();
}

std::string encode_status(bool is_on) { return std::string(1, is_on ? 1 : 0); }

bool decode_status(std::string_view payload) {
  const auto value = ByteReader(payload).read_fixed<uint8_t>();
  if (value > 1) {
    throw Error(sql_state::kDataCorrupted, "status record has unknown value {}", value);
  }
  return value == 1;
}

std::string start_chunked_payload(Lsn begin_lsn) {
  std::string payload;
  ByteWriter(payload).write_fixed(begin_lsn);
  return payload;
}

ChunkedPayload split_chunked_payload(std::string_view payload) {
  ByteReader reader(payload);
  return {reader.read_fixed<Lsn>(), reader.get_remaining()};
}

}  // namespace walshift::wal
