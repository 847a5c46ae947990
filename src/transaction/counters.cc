#include "transaction/counters.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/mutex.h"
#include "transaction/keys.h"
#include "transaction/record/commit_record.h"
#include "transaction/term_log.h"

namespace walshift::transaction {
namespace {

constexpr Oid kXidCounterId = 1;
constexpr Oid kOidCounterId = 2;
constexpr Oid kRowIdCounterId = 3;

// A failover skips the rest of the range, so it starts small and grows only under load.
constexpr int64_t kMinRangeSize = 32;
constexpr int64_t kMaxRangeSize = 32768;
constexpr Duration kRangeGrowthInterval = 1s;

}  // namespace

int64_t get_next_value(const catalog::Sequence& sequence, CounterPosition position) {
  const __int128 value = __int128{position.value} + (position.is_called ? sequence.increment : 0);
  const bool is_above_maximum = value > sequence.maximum_value;
  if (is_above_maximum || value < sequence.minimum_value) {
    throw Error(sql_state::kSequenceGeneratorLimitExceeded,
                "nextval: reached {} value of sequence \"{}\" ({})",
                is_above_maximum ? "maximum" : "minimum", sequence.name,
                is_above_maximum ? sequence.maximum_value : sequence.minimum_value);
  }
  return static_cast<int64_t>(value);
}

const catalog::Sequence& get_xid_sequence() {
  static const catalog::Sequence sequence{.name = "xid", .counter_id = kXidCounterId};
  return sequence;
}

const catalog::Sequence& get_oid_sequence() {
  static const catalog::Sequence sequence{.name = "oid",
                                          .counter_id = kOidCounterId,
                                          .first_value = catalog::kFirstUserOid,
                                          .maximum_value = UINT32_MAX};
  return sequence;
}

const catalog::Sequence& get_row_id_sequence() {
  static const catalog::Sequence sequence{.name = "row_id", .counter_id = kRowIdCounterId};
  return sequence;
}

void encode_xid_end(Xid xid, std::string& payload) {
  std::string value;
  ByteWriter(value).write_varint(xid);
  encode_entry(
      {.type = EntryType::kPut, .key = make_system_key(SystemKey::kEndedXid), .value = value},
      payload);
}

CounterPosition decode_position(std::string_view value) {
  ByteReader reader(value);
  return {reader.read_fixed<int64_t>(), reader.read_fixed<bool>()};
}

CounterPosition read_stored_position(const storage::Store& store,
                                     const catalog::Sequence& sequence) {
  std::string value;
  if (!store.read_value(nullptr, make_system_key(SystemKey::kCounter, sequence.counter_id),
                        value)) {
    return {sequence.first_value, false};
  }
  return decode_position(value);
}

Lsn Counters::log_position(const catalog::Sequence& sequence, CounterPosition position) {
  std::string value;
  ByteWriter writer(value);
  writer.write_fixed(position.value);
  writer.write_fixed(position.is_called);
  std::string payload;
  encode_entry({.type = EntryType::kPut,
                .key = make_system_key(SystemKey::kCounter, sequence.counter_id),
                .value = value},
               payload);
  return *log_.append_record(wal::RecordType::kSequence, payload);
}

Counters::Counter& Counters::load_counter(const catalog::Sequence& sequence) {
  if (const auto found = counters_.find(sequence.counter_id); found != counters_.end()) {
    return found->second;
  }
  // The analysis cannot follow the lock through the destructor.
  const CounterPosition position = [&]() NO_THREAD_SAFETY_ANALYSIS {
    mutex_.unlock();
    const absl::Cleanup relock = [this]() NO_THREAD_SAFETY_ANALYSIS { mutex_.lock(); };
    return read_stored_position(store_, sequence);
  }();
  return counters_.try_emplace(sequence.counter_id, Counter{position}).first->second;
}

void Counters::reserve_range(const catalog::Sequence& sequence, Counter& counter) {
  const TimePoint now = get_monotonic_time();
  const bool is_busy = now - counter.range_time < kRangeGrowthInterval;
  // Every writer starts to need xids at the moment when rich mode is turned on.
  const int64_t range_size =
      sequence.counter_id == kXidCounterId
          ? kMaxRangeSize
          : std::clamp(is_busy ? counter.range_size * 2 : counter.range_size / 2, kMinRangeSize,
                       kMaxRangeSize);
  const __int128 end_value =
      counter.position.value + __int128{sequence.increment} * (counter.reserved_count + range_size);
  const Lsn lsn = log_position(
      sequence,
      {static_cast<int64_t>(std::clamp<__int128>(end_value, INT64_MIN, INT64_MAX)), true});
  counter.reserved_count += range_size;
  counter.range_size = range_size;
  counter.previous_range_lsn = std::exchange(counter.range_lsn, lsn);
  counter.range_time = now;
}

std::pair<int64_t, Lsn> Counters::take_value(const catalog::Sequence& sequence) {
  Counter& counter = load_counter(sequence);
  const int64_t value = get_next_value(sequence, counter.position);
  if (counter.increment != sequence.increment) {
    counter = {counter.position, sequence.increment};
  }
  if (counter.reserved_count <= counter.range_size / 2) {
    reserve_range(sequence, counter);
  }
  const Lsn reservation_lsn =
      counter.reserved_count > counter.range_size ? counter.previous_range_lsn : counter.range_lsn;
  --counter.reserved_count;
  counter.position = {value, true};
  return {value, reservation_lsn};
}

int64_t Counters::allocate_value(const catalog::Sequence& sequence) {
  UniqueLock guard(mutex_);
  const auto [value, reservation_lsn] = take_value(sequence);
  guard.unlock();
  log_.wait_until_visible(reservation_lsn);
  return value;
}

Xid Counters::allocate_xid() {
  UniqueLock guard(mutex_);
  flush_xid_ends();
  Xid xid = 0;
  Lsn reservation_lsn = kInvalidLsn;
  while (!is_normal_xid(xid)) {
    std::tie(xid, reservation_lsn) = take_value(get_xid_sequence());
  }
  guard.unlock();
  absl::Cleanup end_unused_xid = [&] { log_xid_end(xid); };
  log_.wait_until_visible(reservation_lsn);
  std::move(end_unused_xid).Cancel();
  return xid;
}

Lsn Counters::flush_xid_ends() {
  Lsn end_lsn = kInvalidLsn;
  for (; !unlogged_xid_ends_.empty(); unlogged_xid_ends_.pop_back()) {
    std::string payload;
    encode_xid_end(unlogged_xid_ends_.back(), payload);
    end_lsn = *log_.append_record(wal::RecordType::kSequence, payload);
  }
  return end_lsn;
}

Lsn Counters::log_xid_end(Xid xid) noexcept {
  const LockGuard guard(mutex_);
  unlogged_xid_ends_.push_back(xid);
  try {
    return flush_xid_ends();
  } catch (const Error&) {
    return kInvalidLsn;
  }
}

CounterPosition Counters::get_position(const catalog::Sequence& sequence) {
  const LockGuard guard(mutex_);
  return load_counter(sequence).position;
}

void Counters::set_position(const catalog::Sequence& sequence, CounterPosition position) {
  UniqueLock guard(mutex_);
  const Lsn lsn = log_position(sequence, position);
  counters_[sequence.counter_id] = {position};
  guard.unlock();
  log_.wait_until_visible(lsn);
}

}  // namespace walshift::transaction
