#include "archive/recovery_target.h"

#include "common/error.h"
#include "types/datetime.h"
#include "types/type.h"

namespace walshift::archive {

std::string format_time(WallTime time) {
  std::string text;
  types::append_datetime(text, time, types::kTimestamptz, {}, {});
  return text;
}

TargetFinder::TargetFinder(RecoveryTarget target, Lsn backup_end_lsn,
                           std::optional<WallTime> backup_time, wal::LsnJumps backup_jumps)
    : target_(target),
      backup_end_lsn_(backup_end_lsn),
      jumps_(std::move(backup_jumps)),
      end_lsn_(backup_end_lsn),
      end_time_(backup_time),
      is_end_time_unknown_(!backup_time),
      has_reached_target_(get_target_position() == backup_end_lsn) {
  if ((target.lsn && get_target_position() < backup_end_lsn) ||
      (target.time && target.time < backup_time)) {
    throw_target_before_backup();
  }
}

// A WAL position after a jump is refused, because it equals the client LSN of a lost commit.
std::optional<Lsn> TargetFinder::get_target_position() const try {
  return target_.lsn ? std::optional(jumps_.get_wal_position(*target_.lsn)) : std::nullopt;
} catch (const Error& error) {
  throw Error(error).with_hint(
      fmt::format("Use a backup of the discarded history. If the target is a WAL position from a "
                  "log, the status or wal dump, use {} instead.",
                  format_lsn(jumps_.get_client_lsn(*target_.lsn))));
}

bool TargetFinder::accept_record(const wal::Record& record) {
  if (record.type == wal::RecordType::kTermStart && record.start_lsn >= backup_end_lsn_) {
    if (const uint64_t offset = wal::decode_lsn_offset(record.payload); offset != 0) {
      jumps_.add_jump(record.start_lsn, offset);
    }
  }
  const std::optional<WallTime> time = time_reader_.read_time(record);
  if (target_.time && time > target_.time) {
    if (record.end_lsn <= backup_end_lsn_) {
      end_time_ = time;
      throw_target_before_backup();
    }
    if (is_end_time_unknown_) {
      throw Error(sql_state::kInvalidParameterValue,
                  "cannot find {}: the last commits before LSN {} have no time", describe_target(),
                  format_lsn(jumps_.get_client_lsn(record.start_lsn)))
          .with_hint(fmt::format("Lean commits have a time only while a node archives. Use "
                                 "--target-lsn, or a time from {} on.",
                                 format_time(*time)));
    }
    has_reached_target_ = true;
    return false;
  }
  if (const std::optional<Lsn> target_lsn = get_target_position();
      target_lsn && record.end_lsn >= *target_lsn) {
    has_reached_target_ = true;
    if (record.end_lsn > *target_lsn) {
      return false;
    }
  }
  end_lsn_ = std::max(end_lsn_, record.end_lsn);
  end_time_ = std::max(end_time_, time);
  if (time || record.type == wal::RecordType::kLeanTransaction ||
      record.type == wal::RecordType::kCommit) {
    is_end_time_unknown_ = !time;
  }
  return true;
}

void TargetFinder::check_end_of_archive() const {
  // The printed end of an archive is a valid target.
  if (target_.lsn || (target_.time && (target_.time != end_time_ || is_end_time_unknown_))) {
    throw Error(sql_state::kInvalidParameterValue, "{} is beyond the archive, which ends at {}",
                describe_target(), describe_end())
        .with_hint("WAL reaches the archive within 10 s. Without a target, all of it is restored.");
  }
}

void TargetFinder::throw_target_before_backup() const {
  throw Error(sql_state::kInvalidParameterValue,
              "{} is before the end of the backup, which reaches {}", describe_target(),
              describe_end())
      .with_hint("Use an earlier backup.");
}

std::string TargetFinder::describe_target() const {
  return target_.lsn ? "the target LSN " + format_lsn(*target_.lsn)
                     : "the target time " + format_time(*target_.time);
}

std::string TargetFinder::describe_end() const {
  return "LSN " + format_lsn(jumps_.get_client_lsn(end_lsn_)) +
         (end_time_ ? " (" + format_time(*end_time_) + ")" : "");
}

}  // namespace walshift::archive
