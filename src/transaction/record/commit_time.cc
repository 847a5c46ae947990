#include "transaction/record/commit_time.h"

#include "transaction/keys.h"
#include "transaction/record/commit_record.h"
#include "transaction/term_log.h"

namespace walshift::transaction {
namespace {

constexpr uint64_t kOffsetFlag = uint64_t{1} << (8 * kTimeOffsetSize - 1);

// A put inside the record, unlike a time record before it, cannot outlive the commit.
void sample_commit_time(std::string& payload) {
  constexpr uint64_t kIntervalMicroseconds = 100'000;
  alignas(64) static std::atomic<uint64_t> last_time = 0;
  const WallTime now = get_wall_time();
  if (now - last_time.load(std::memory_order_relaxed) < kIntervalMicroseconds) [[likely]] {
    return;
  }
  last_time.store(now, std::memory_order_relaxed);
  encode_entry({.type = EntryType::kPut,
                .key = make_system_key(SystemKey::kSampledCommitTime),
                .value = wal::encode_time(now)},
               payload);
}

void append_time_record(TermLog& log) {
  log.append_record(wal::RecordType::kTime, wal::encode_time(get_wall_time()));
}

std::optional<WallTime> find_time_offset(std::string_view lean_payload) {
  if (!has_time_offset(lean_payload)) {
    return std::nullopt;
  }
  uint64_t value = 0;
  for (const char byte : ByteReader(lean_payload).read_bytes(kTimeOffsetSize)) {
    value = value << 8 | static_cast<uint8_t>(byte);
  }
  return value - kOffsetFlag;
}

}  // namespace

std::optional<WallTime> TimeReader::read_time(const wal::Record& record) {
  using enum wal::RecordType;
  switch (record.type) {
    case kTermStart:
      return base_time_ = std::nullopt;
    case kTime:
      return base_time_ = wal::decode_time(record.payload);
    case kLeanTransaction: {
      const std::optional<WallTime> offset = find_time_offset(record.payload);
      return offset && base_time_ ? std::optional(*base_time_ + *offset) : std::nullopt;
    }
    case kRichTransaction:
    case kCommit: {
      const WallTime time = read_commit_header(record).commit_time;
      return time != 0 ? time : base_time_;  // See append_lean_commit.
    }
    default:
      return std::nullopt;
  }
}

WallTime read_sampled_commit_time(const storage::Store& store) {
  std::string value;
  return store.read_value(nullptr, make_system_key(SystemKey::kSampledCommitTime), value)
             ? wal::decode_time(value)
             : 0;
}

std::optional<Lsn> append_lean_transaction(TermLog& log, std::string& payload) {
  const wal::Wal& wal = log.get_wal();
  if (!wal.needs_commit_times()) {
    if (wal.get_cluster_version() >= kFormatVersion4) {
      sample_commit_time(payload);
    }
    return log.append_record(wal::RecordType::kLeanTransaction, payload);
  }
  payload.insert(0, kTimeOffsetSize, '\0');
  const std::atomic<uint64_t>& base_time = wal.get_base_time();
  while (true) {
    const wal::AppendCondition condition{&base_time, base_time};
    // The difference wraps around if the clock has been set back.
    const uint64_t offset = get_wall_time() - condition.expected_count;
    if (offset >= kOffsetFlag) {
      append_time_record(log);
      continue;
    }
    for (size_t index = 0; index < kTimeOffsetSize; ++index) {
      payload[kTimeOffsetSize - 1 - index] = static_cast<char>((kOffsetFlag | offset) >> 8 * index);
    }
    const std::optional<Lsn> end_lsn =
        log.append_record(wal::RecordType::kLeanTransaction, payload, condition);
    if (end_lsn || base_time == condition.expected_count) {
      return end_lsn;
    }
  }
}

Lsn append_lean_commit(TermLog& log, std::string_view payload) {
  if (log.get_wal().get_cluster_version() >= kFormatVersion4) {
    append_time_record(log);
  }
  return *log.append_record(wal::RecordType::kCommit, payload);
}

}  // namespace walshift::transaction
