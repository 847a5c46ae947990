#include "server/logical/slot_reader.h"

#include "node/node.h"
#include "server/session.h"
#include "sql/ddl/row_filter.h"
#include "transaction/database.h"

namespace walshift::server {
namespace {

// A reader has no retention hold, so that a stalled consumer cannot keep the WAL of an invalidated
// slot. The invalidation precedes the removal, and its error is the one to report.
std::optional<wal::Record> read_slot_record(node::SlotService::Acquisition& acquisition,
                                            wal::Reader& reader, Lsn limit_lsn) {
  runtime::yield_if_due();
  std::optional<wal::Record> record;
  try {
    record = reader.read_record(limit_lsn);
  } catch (const Error&) {
    acquisition.check_validity();
    throw;
  }
  acquisition.check_validity();
  return record;
}

}  // namespace

SlotReader::SlotReader(Session& session, const std::string& slot_name, Lsn start_lsn,
                       const decoding::PluginOptions& options, decoding::MessageSink& sink)
    : acquisition_(session.get_node().get_slot_service(), session.get_process_id(), slot_name),
      start_lsn_(std::max(start_lsn, acquisition_.get_slot().confirmed_lsn)),
      wal_reader_(session.get_node().get_wal(), acquisition_.get_slot().restart_lsn),
      decoder_(session.get_node().get_database().get_catalog_history(),
               acquisition_.get_slot().plugin, options, sink,
               {session.get_format_options(), sql::make_row_filter_compiler(session)}) {}

std::optional<wal::RecordType> SlotReader::decode_next_record(Lsn limit_lsn,
                                                              const DecodeFunction& decode_record) {
  const auto record = read_slot_record(acquisition_, wal_reader_, limit_lsn);
  if (record && record->end_lsn > start_lsn_) {
    decode_record(decoder_, *record);
    if (record->type == wal::RecordType::kRichTransaction) {
      acquisition_.count_transaction(record->payload.size());
    }
  }
  return record ? std::optional(record->type) : std::nullopt;
}

Lsn advance_slot(Session& session, const std::string& slot_name, Lsn target_lsn) {
  node::Node& node = session.get_node();
  node::SlotService::Acquisition acquisition(node.get_slot_service(), session.get_process_id(),
                                             slot_name);
  const Lsn confirmed_lsn = acquisition.get_slot().confirmed_lsn;
  if (target_lsn < confirmed_lsn) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot advance replication slot to {}, minimum is {}", format_lsn(target_lsn),
                format_lsn(confirmed_lsn));
  }
  const Lsn applied_lsn = node.get_database().get_applied_watermark().get_lsn();
  target_lsn = std::min(target_lsn, applied_lsn);
  Lsn restart_lsn = applied_lsn;
  if (target_lsn < applied_lsn) {
    wal::Reader reader(node.get_wal(), acquisition.get_slot().restart_lsn);
    while (reader.get_lsn() <= target_lsn) {
      restart_lsn = reader.get_lsn();
      read_slot_record(acquisition, reader, applied_lsn);
    }
  }
  acquisition.advance_durably(restart_lsn, target_lsn);
  session.disable_cancellation();
  return target_lsn;
}

}  // namespace walshift::server
