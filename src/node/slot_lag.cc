#include "node/slot_lag.h"

#include "runtime/task.h"
#include "transaction/record/commit_record.h"

namespace walshift::node {
namespace {

constexpr size_t kReadSize = size_t{64} << 10;
// Per search and call. Only the chunks of a large transaction separate two commits by this much.
constexpr size_t kMaxScanSize = size_t{64} << 20;
// From this distance, locating confirmed_lsn in its segment is faster than reading up to it.
constexpr size_t kMaxRestartDistance = size_t{16} << 20;

}  // namespace

Lsn SlotLagMeter::find_start_lsn(const slot::Slot& slot, Lsn applied_lsn) const {
  // A consumer can confirm a position inside a record.
  Lsn start_lsn = slot.restart_lsn;
  if (const Lsn lsn = std::min(slot.confirmed_lsn, applied_lsn);
      lsn > start_lsn + kMaxRestartDistance) {
    runtime::run_blocking([&] {
      wal_.visit_record_before(lsn,
                               [&](const wal::Record& record) { start_lsn = record.start_lsn; });
    });
  }
  return start_lsn;
}

void SlotLagMeter::continue_search(const slot::Slot& slot, Lsn applied_lsn, Search& search) const {
  if (search.next_lsn == kInvalidLsn) {
    search.next_lsn = find_start_lsn(slot, applied_lsn);
  }
  const Lsn stop_lsn = std::min(applied_lsn, search.next_lsn + kMaxScanSize);
  while (!search.commit_time && search.next_lsn < stop_lsn) {
    runtime::yield_if_due();
    const wal::Batch batch = wal_.read_batch(search.next_lsn, applied_lsn, kReadSize);
    if (batch.bytes.empty()) {
      return;
    }
    for (auto records = batch.iterate_records(); const auto record = records.read_record();) {
      search.next_lsn = record->end_lsn;
      // The time is 0 for all but rich commits.
      if (const WallTime time = transaction::read_commit_header(*record).commit_time;
          time != 0 && record->end_lsn > slot.confirmed_lsn) {
        search.commit_time = time;
        return;
      }
    }
  }
}

std::vector<std::optional<double>> SlotLagMeter::measure_lag_seconds(
    std::span<const slot::Slot> slots, Lsn applied_lsn) {
  UniqueLock lock(mutex_);
  std::map<Lsn, Search> previous_searches = searches_;
  lock.unlock();

  std::map<Lsn, Search> searches;
  std::vector<std::optional<double>> lags;
  for (const slot::Slot& slot : slots) {
    std::optional<double>& lag = lags.emplace_back();
    if (!slot.needs_wal()) {
      continue;
    }
    const auto [entry, is_new] =
        searches.try_emplace(slot.confirmed_lsn, previous_searches[slot.confirmed_lsn]);
    Search& search = entry->second;
    try {
      if (is_new) {
        continue_search(slot, applied_lsn, search);
      }
    } catch (const Error& error) {
      // The slot has advanced or is gone, or the node reports the damage as a problem.
      if (!error.get_state().starts_with("58") && error.get_state() != sql_state::kDataCorrupted) {
        throw;
      }
    }
    if (search.commit_time) {
      lag = static_cast<double>(std::max<WallTime>(get_wall_time() - *search.commit_time, 0)) / 1e6;
    } else if (search.next_lsn >= applied_lsn) {
      lag = 0;
    }
  }

  lock.lock();
  searches_ = std::move(searches);
  return lags;
}

}  // namespace walshift::node
