#include "cli/wal_commands.h"

#include <map>

#include "archive/recovery_target.h"
#include "catalog/change.h"
#include "catalog/statistics.h"
#include "consensus/membership.h"
#include "node/directory.h"
#include "slot/command.h"
#include "transaction/record/commit_record.h"
#include "transaction/record/load_record.h"
#include "wal/segment.h"
#include "wal/verifier.h"

namespace walshift::cli {
namespace {

node::Checkpoint load_checkpoint(const Path& node_directory) {
  const std::optional<node::Control> control = node::read_control(node_directory);
  if (!control) {
    throw Error(sql_state::kUndefinedFile, "\"{}\" is not a node directory",
                node_directory.native())
        .with_hint("walshift cluster status --json shows each node's directory.");
  }
  return control->checkpoint;
}

std::string describe_transaction(std::string_view payload, bool is_rich) {
  transaction::CommitRecordReader reader(payload, is_rich);
  size_t entry_count = 0;
  size_t old_row_count = 0;
  while (const auto entry = reader.read_entry()) {
    using enum transaction::EntryType;
    if (entry->type == kCatalogChange || entry->type == kFirstPublications ||
        entry->type == kLaterPublications) {
      ByteReader changes(entry->value);
      catalog::decode_changes(changes);
    } else if (entry->type == kWritePublications) {
      ByteReader changes(transaction::decode_write_publications(entry->value).encoded_changes);
      catalog::decode_changes(changes);
    }
    ++entry_count;
    old_row_count += !entry->old_row.empty();
  }
  return fmt::format("entries={} old_rows={}{}", entry_count, old_row_count,
                     is_rich ? fmt::format(" xid={}", reader.get_header().xid) : "");
}

std::string describe_chunked_record(const wal::Record& record) {
  const auto [begin_lsn, body] = wal::split_chunked_payload(record.payload);
  std::string description = "begin=" + format_lsn(begin_lsn);
  if (record.type == wal::RecordType::kChunk) {
    description += " " + describe_transaction(body, false);
  } else if (!body.empty()) {
    description +=
        fmt::format(" xid={}", transaction::CommitRecordReader(body, true).get_header().xid);
  }
  return description;
}

std::string describe_known_payload(const wal::Record& record) {
  switch (record.type) {
    case wal::RecordType::kTermStart:
      return fmt::format("term={}", wal::decode_term_start(record.payload));
    case wal::RecordType::kLeanTransaction:
    case wal::RecordType::kRichTransaction:
    case wal::RecordType::kSequence:
      return describe_transaction(record.payload, record.type == wal::RecordType::kRichTransaction);
    case wal::RecordType::kStatistics: {
      const catalog::TableStatistics statistics = catalog::decode_statistics(record.payload);
      return fmt::format("storage={} rows={}", statistics.storage_id, statistics.row_count);
    }
    case wal::RecordType::kLoad: {
      constexpr std::string_view kStepNames[] = {"entries", "submit", "end", "discard"};
      const transaction::LoadRecord load = transaction::decode_load_record(record.payload);
      return fmt::format("storage={} step={}", load.storage_id,
                         kStepNames[static_cast<size_t>(load.step)]);
    }
    case wal::RecordType::kStatus:
      return wal::decode_status(record.payload) ? "on" : "off";
    case wal::RecordType::kMembership:
      return consensus::format_membership(consensus::decode_membership(record.payload));
    case wal::RecordType::kClusterVersion:
      return fmt::format("version={}", wal::decode_cluster_version(record.payload));
    case wal::RecordType::kTime:
      return archive::format_time(wal::decode_time(record.payload));
    case wal::RecordType::kSlot:
      return slot::describe_command(slot::decode_command(record.payload));
    case wal::RecordType::kLeanBegin:
    case wal::RecordType::kRichBegin:
      return "";
    case wal::RecordType::kChunk:
    case wal::RecordType::kCommit:
    case wal::RecordType::kAbort:
      return describe_chunked_record(record);
  }
}

// Throws if any part of `record` is malformed or unknown.
std::string describe_payload(const wal::Record& record) {
  wal::check_record_type(record);
  try {
    return describe_known_payload(record);
  } catch (const Error& error) {
    throw Error(error.get_state(), "{} record at {}: {}", wal::get_record_type_name(record.type),
                format_lsn(record.start_lsn), error.what());
  }
}

}  // namespace

void dump_wal(const Path& node_directory) {
  const Lsn redo_lsn = load_checkpoint(node_directory).redo_lsn;
  wal::scan_log(node::get_wal_directory(node_directory), [&](const wal::Record& record) {
    fmt::print("{} {} size={} {}{}\n", format_lsn(record.start_lsn),
               wal::get_record_type_name(record.type), record.end_lsn - record.start_lsn,
               describe_payload(record), record.start_lsn == redo_lsn ? " (redo starts here)" : "");
  });
}

void verify_wal(const Path& node_directory) {
  struct Total {
    uint64_t record_count = 0;
    uint64_t byte_count = 0;
  };
  load_checkpoint(node_directory);  // Reports a wrong directory.
  // Listed first, because a running node removes segments only after a later checkpoint.
  const std::vector<Lsn> start_lsns =
      wal::Segment::list_segments(node::get_wal_directory(node_directory));
  const node::Checkpoint checkpoint = load_checkpoint(node_directory);
  if (!start_lsns.empty() && start_lsns.front() > checkpoint.redo_lsn) {
    throw Error(sql_state::kDataCorrupted, "the WAL is missing from redo_lsn {} to {}",
                format_lsn(checkpoint.redo_lsn), format_lsn(start_lsns.front()));
  }
  std::map<wal::RecordType, Total> totals;
  wal::Verifier verifier;
  wal::scan_log(node::get_wal_directory(node_directory), [&](const wal::Record& record) {
    if (record.start_lsn == checkpoint.redo_lsn) {
      verifier.check_level(checkpoint.is_rich, checkpoint.redo_lsn);
    }
    verifier.check_record(record);
    if (record.end_lsn == checkpoint.redo_lsn) {
      verifier.check_level(checkpoint.is_rich, checkpoint.redo_lsn);
    }
    describe_payload(record);
    ++totals[record.type].record_count;
    totals[record.type].byte_count += record.end_lsn - record.start_lsn;
  });
  for (const auto& [type, total] : totals) {
    fmt::print("{:<17} {:>10} records {:>13} bytes\n", wal::get_record_type_name(type),
               total.record_count, total.byte_count);
  }
  fmt::print(
      "OK: checksums match, status records alternate, and rich mode has no lean transaction\n");
}

}  // namespace walshift::cli
