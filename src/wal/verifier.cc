#include "wal/verifier.h"

#include "common/error.h"
#include "wal/segment.h"
#include "wal/sync_marker.h"

namespace walshift::wal {

void scan_log(const Path& directory, const std::function<void(const Record&)>& visit) {
  const Lsn marked_lsn = SyncMarker::read_contents(directory).synced_lsn;
  const std::vector<Lsn> start_lsns = Segment::list_segments(directory);
  if (start_lsns.empty()) {
    throw Error(sql_state::kDataCorrupted, "\"{}\" contains no WAL segment", directory.native());
  }
  // An open segment stays readable when a checkpoint removes it.
  std::vector<Segment> segments;
  for (const Lsn start_lsn : start_lsns) {
    try {
      segments.emplace_back(directory, start_lsn, File::Mode::kRead);
    } catch (const Error& error) {
      if (error.get_state() != sql_state::kUndefinedFile) {
        throw;
      }
      segments.clear();
    }
  }
  for (size_t index = 0; index < segments.size(); ++index) {
    const Lsn synced_lsn = index + 1 < segments.size()
                               ? segments[index + 1].get_start_lsn()
                               : std::max(segments[index].find_synced_lsn(), marked_lsn);
    if (const Lsn end_lsn = segments[index].scan_records(visit); end_lsn < synced_lsn) {
      throw Error(sql_state::kDataCorrupted, "WAL from {} to {} is corrupt or missing",
                  format_lsn(end_lsn), format_lsn(synced_lsn));
    }
  }
}

bool Verifier::check_chunked_record(const Record& record) const {
  const auto [begin_lsn, body] = split_chunked_payload(record.payload);
  if (!open_transactions_.contains(begin_lsn)) {
    if (begin_lsn >= first_known_lsn_) {
      throw Error(sql_state::kDataCorrupted,
                  "{} record at {} has begin_lsn {}, where no open transaction begins",
                  get_record_type_name(record.type), format_lsn(record.start_lsn),
                  format_lsn(begin_lsn));
    }
    return record.type == RecordType::kCommit && body.empty();
  }
  return lean_transactions_.contains(begin_lsn);
}

void Verifier::check_record(const Record& record) {
  check_record_type(record);
  first_known_lsn_ = std::min(first_known_lsn_, record.start_lsn);
  bool is_lean =
      record.type == RecordType::kLeanTransaction || record.type == RecordType::kLeanBegin;
  if (record.type == RecordType::kChunk || is_chunked_end(record.type)) {
    is_lean = check_chunked_record(record);
  }
  open_transactions_.track_record(record);
  if (record.type != RecordType::kRichBegin) {
    lean_transactions_.track_record(record);
  }
  if (record.type == RecordType::kTermStart) {
    const Term term = decode_term_start(record.payload);
    if (term <= term_) {
      throw Error(sql_state::kDataCorrupted, "term {} at {} follows term {}", term,
                  format_lsn(record.start_lsn), term_);
    }
    term_ = term;
    first_known_lsn_ = kInvalidLsn;
  } else if (record.type == RecordType::kStatus) {
    const bool is_on = decode_status(record.payload);
    check_level(!is_on, record.start_lsn);
    is_rich_ = is_on;
    last_lean_lsn_ = kInvalidLsn;
  } else if (is_lean) {
    last_lean_lsn_ = record.start_lsn;
    if (is_rich_) {
      check_level(*is_rich_, record.start_lsn);
    }
  }
}

void Verifier::check_level(bool is_rich, Lsn lsn) {
  if (is_rich_.value_or(is_rich) != is_rich) {
    throw Error(sql_state::kDataCorrupted,
                "I3 is violated: expected {} mode at {}, but the last status record is {}",
                is_rich ? "rich" : "lean", format_lsn(lsn), is_rich ? "off" : "on");
  }
  if (is_rich && last_lean_lsn_ != kInvalidLsn) {
    throw Error(sql_state::kDataCorrupted, "I3 is violated: lean transaction at {} in rich mode",
                format_lsn(last_lean_lsn_));
  }
  is_rich_ = is_rich;
}

}  // namespace walshift::wal
