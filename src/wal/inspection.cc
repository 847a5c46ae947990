#include "wal/inspection.h"

#include <algorithm>

#include "common/log.h"
#include "wal/segment.h"
#include "wal/sync_marker.h"

namespace walshift::wal {
namespace {

void ignore_record(const Record& /*record*/) {}

// Returns the end of the valid records of `segment`. Recovery needs none before `redo_lsn`, so a
// corrupt one there is an error only for its readers, like one in an earlier segment.
Lsn find_valid_end(const Segment& segment, Lsn redo_lsn) {
  const Lsn end_lsn = segment.scan_records(ignore_record);
  if (end_lsn >= redo_lsn || (segment.find_trailer().end_lsn < redo_lsn &&
                              segment.read_records(redo_lsn, 0).bytes.empty())) {
    return end_lsn;
  }
  log_warning("the WAL record at {} is corrupt, but precedes redo_lsn {}", format_lsn(end_lsn),
              format_lsn(redo_lsn));
  return segment.scan_records(ignore_record, redo_lsn);
}

}  // namespace

LogExtent inspect_log(const Path& directory, Lsn redo_lsn) {
  const std::vector<Lsn> start_lsns = Segment::list_segments(directory);
  if (start_lsns.empty()) {
    throw Error(sql_state::kDataCorrupted, "\"{}\" contains no WAL segment", directory.native());
  }
  const Lsn scan_lsn = redo_lsn == kInvalidLsn ? start_lsns.back() : redo_lsn;
  if (scan_lsn < start_lsns.front()) {
    throw Error(sql_state::kDataCorrupted, "the WAL in \"{}\" is missing from redo_lsn {} to {}",
                directory.native(), format_lsn(redo_lsn), format_lsn(start_lsns.front()));
  }
  auto current = std::prev(std::ranges::upper_bound(start_lsns, scan_lsn));
  auto oldest = current;
  while (oldest != start_lsns.begin() && Segment::can_reach(directory, oldest[-1], *oldest)) {
    --oldest;
  }

  // Whatever the scan finds counts as durable, and the previous process may not have synced it.
  sync_directory(directory);
  Segment last_segment(directory, start_lsns.back(), File::Mode::kRead);
  last_segment.sync_and_evict();
  Lsn end_lsn = *current;
  for (; current != start_lsns.end() && *current <= end_lsn; ++current) {
    end_lsn = find_valid_end(Segment(directory, *current, File::Mode::kRead), redo_lsn);
  }

  const Segment::Trailer trailer = last_segment.find_trailer();
  Lsn synced_lsn = std::max(
      {start_lsns.back(), trailer.synced_lsn, SyncMarker::read_contents(directory).synced_lsn});
  // Nothing may state that the last write was synced, although it was acknowledged.
  if (end_lsn < trailer.end_lsn && (end_lsn < synced_lsn || !last_segment.is_torn_at(end_lsn))) {
    synced_lsn = std::max(synced_lsn, trailer.end_lsn);
  }
  return {*oldest, end_lsn, std::max(synced_lsn, redo_lsn)};
}

TermHistory load_term_history(const Path& directory) {
  TermHistory history = TermHistory::load(directory);
  const SyncMarker::Contents marker = SyncMarker::read_contents(directory);
  if (history.count_entries_before(marker.synced_lsn) != marker.history_entry_count) {
    throw Error(sql_state::kDataCorrupted, "the term history in \"{}\" is older than the WAL",
                directory.native());
  }
  return history;
}

}  // namespace walshift::wal
