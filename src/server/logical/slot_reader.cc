#include "server/logical/slot_reader.h"

#include "common/log.h"
#include "decoding/backfill_rows.h"
#include "node/node.h"
#include "server/session/deferred_advances.h"
#include "server/session/session.h"
#include "sql/access/privileges.h"
#include "sql/executor/row_filter.h"
#include "sql/system/system_catalog.h"
#include "transaction/database.h"

namespace walshift::server {
namespace {

// Between transactions a reader has no retention hold, so that a stalled consumer cannot keep the
// WAL of an invalidated slot. The invalidation precedes the removal, and its error is the one to
// report.
auto read_slot_wal(node::SlotService::Acquisition& acquisition, const auto& read_wal) {
  try {
    return read_wal();
  } catch (const Error& error) {
    if (!error.is_fatal()) {
      acquisition.check_validity();
      acquisition.report_read_error(error);
      acquisition.check_validity();
    }
    throw;
  }
}

void check_lsn_is_applied(node::Node& node, Lsn start_lsn) {
  const Lsn applied_lsn = node.get_database().get_applied_watermark().get_lsn();
  if (start_lsn > applied_lsn) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "requested starting point {} is ahead of the end of the WAL, {}",
                format_lsn(node.get_wal().get_client_lsn(start_lsn)),
                format_lsn(node.get_wal().get_client_lsn(applied_lsn)))
        .with_detail("The position belongs to another cluster, or to commits that were lost.")
        .with_hint("Discard the consumer's position, and reload it from a new slot's snapshot.");
  }
}

decoding::DecoderEnvironment make_environment(Session& session, const slot::Slot& slot,
                                              DecodingMemory& memory,
                                              decoding::BackfillTracker& backfill,
                                              uint64_t message_format_id = 0) {
  const auto format_default = [&session](const catalog::Catalog& catalog,
                                         const catalog::Column& column) {
    sql::DisplayOptions options = sql::make_display_options(catalog, session);
    options.format_options.object_names = nullptr;  // A stream has no transaction.
    return sql::display_default(column, options);
  };
  const transaction::Database& database = session.get_node().get_database();
  const auto check_select_privilege = [&database, role_oid = session.get_role_oid()](
                                          const catalog::Catalog& catalog,
                                          const catalog::Table& table) {
    const catalog::CatalogPtr newest = database.get_catalog();
    sql::Authorizer(newest->find_table(table.oid) != nullptr ? *newest : catalog, newest, role_oid)
        .check_relation_access(table.oid, sql::privilege::kSelect);
  };
  return {.format_options = session.get_format_options(),
          .compile_row_filter = sql::make_row_filter_compiler(session),
          .wal = &session.get_node().get_wal(),
          .store = &session.get_node().get_database().get_store(),
          .is_cluster_slot = slot.scope == slot::Scope::kCluster,
          .slot_start_lsn = slot.start_lsn,
          .client_lsn_offset =
              session.get_node().get_wal().get_lsn_jumps().get_offset_at(slot.confirmed_lsn),
          .shard = slot.shard,
          .has_ddl_messages = slot.has_ddl_messages,
          .message_format_id = message_format_id,
          .read_limiter = &memory,
          .spill_directory = &session.get_node().get_database().get_spill_directory(),
          .search_path = session.get_search_path(),
          .format_default = format_default,
          .backfill = &backfill,
          .get_snapshot = [&database] { return database.get_snapshot(); },
          .check_select_privilege = check_select_privilege};
}

}  // namespace

std::optional<wal::Record> SlotCursor::read_record(Lsn limit_lsn) {
  runtime::yield_if_due();
  const auto record = read_slot_wal(acquisition_, [&] { return reader_.read_record(limit_lsn); });
  acquisition_.check_validity();
  if (!record) {
    return std::nullopt;
  }
  open_transactions_.track_record(*record);
  return record;
}

void SlotCursor::skip_past(const wal::Record& record) {
  acquisition_.check_validity();
  reader_.skip_to(record.end_lsn);
  open_transactions_.track_record(record);
}

SlotReader::SlotReader(Session& session, node::SlotService::Acquisition& acquisition, Lsn start_lsn,
                       Lsn end_lsn, const decoding::PluginOptions& options,
                       decoding::MessageSink& sink, uint64_t message_format_id)
    : acquisition_(acquisition),
      confirmed_lsn_(acquisition_.get_slot().confirmed_lsn),
      client_lsn_offset_(
          session.get_node().get_wal().get_lsn_jumps().get_offset_at(confirmed_lsn_)),
      start_lsn_(std::max(start_lsn, confirmed_lsn_)),
      end_lsn_(end_lsn),
      cursor_(session.get_node().get_wal(), acquisition_),
      backfill_(acquisition_.get_slot(), session.get_node().get_database().get_catalog_history()),
      decoder_(session.get_node().get_database().get_catalog_history(),
               acquisition_.get_slot().plugin, options, sink,
               make_environment(session, acquisition_.get_slot(), cursor_.get_memory(), backfill_,
                                message_format_id)),
      requester_(session.get_node().get_database(), acquisition_, backfill_,
                 decoding::make_selection_options(options), session.get_role_oid()) {
  // The acquire record of a cluster slot follows each LSN that any node has given to a client. For
  // a local slot, a client has only LSNs of this node.
  check_lsn_is_applied(session.get_node(), start_lsn);
  read_slot_wal(acquisition_, [this] { decoder_.check_start(start_lsn_); });
  requester_.check_selection();
}

bool SlotReader::request_backfill() {
  return is_copying() && requester_.submit_requests(std::max(position_.lsn, confirmed_lsn_));
}

std::optional<wal::RecordType> SlotReader::decode_step(Lsn limit_lsn) {
  std::optional<wal::RecordType> type = wal::RecordType::kCommit;
  try {
    if (is_inside_transaction()) {
      continue_transaction();
    } else {
      acquisition_.retain_values(std::max(position_.lsn, start_lsn_));
      type = batch_ ? decode_batch_records() : decode_next_record(limit_lsn);
    }
  } catch (const decoding::RowFilterError& error) {
    if (is_peek_) {
      throw;
    }
    // Sending the row could leak it, skipping it could lose it, and a retry would fail again.
    const std::string& name = acquisition_.get_slot().name;
    log_warning("cannot decode slot \"{}\": {}", name, error.get_message());
    if (acquisition_.try_invalidate(slot::Invalidation::kRowFilterFailed, position_.lsn)) {
      throw Error(error).with_detail(
          fmt::format(R"(Replication slot "{}" has been invalidated due to "{}".)", name,
                      get_invalidation_name(slot::Invalidation::kRowFilterFailed)));
    }
    throw;
  }
  if (cursor_.get_memory().has_reserved_record()) {
    release_memory();
  }
  return type;
}

void SlotReader::release_memory() {
  batch_ = nullptr;
  decoder_.release_memory();
  cursor_.release_memory();
}

void SlotReader::decode_record(const wal::Record& record, const auto& call_decoder) {
  if (record.end_lsn > start_lsn_) {
    if (record.type == wal::RecordType::kCommit) {
      const Lsn begin_lsn = wal::split_chunked_payload(record.payload).begin_lsn;
      acquisition_.retain_wal(begin_lsn);
      acquisition_.count_transactions(1, record.end_lsn - begin_lsn);
    } else if (record.type == wal::RecordType::kRichTransaction) {
      acquisition_.count_transactions(1, record.payload.size());
    }
    read_slot_wal(acquisition_, call_decoder);
    if (record.type == wal::RecordType::kSlot && is_inside_transaction()) {
      acquisition_.retain_wal(position_.restart_lsn);
    }
  } else if (record.end_lsn > confirmed_lsn_) {
    read_slot_wal(acquisition_, [&] { decoder_.skip_delivered_record(record); });
  }
  if (record.type == wal::RecordType::kSlot) {
    requester_.check_selection();
  }
  if (!is_inside_transaction()) {
    position_ = cursor_.get_position();
  }
}

std::optional<wal::RecordType> SlotReader::decode_next_record(Lsn limit_lsn) {
  const auto record = cursor_.read_record(limit_lsn);
  if (!record || record->end_lsn > end_lsn_) {
    return std::nullopt;
  }
  decode_record(*record, [&] { decoder_.decode_record(*record); });
  return record->type;
}

const std::shared_ptr<const decoding::SharedBatch>& SlotReader::enter_batch(BatchCache& cache,
                                                                            Lsn limit_lsn) {
  if (!batch_ && position_.lsn >= start_lsn_ && position_.lsn < limit_lsn &&
      !is_inside_transaction() && !is_copying()) {
    batch_ =
        read_slot_wal(acquisition_, [&] { return cache.find_batch(position_.lsn, limit_lsn); });
    batch_index_ = batch_ ? batch_->find_record_index(position_.lsn) : 0;
  }
  return batch_;
}

wal::RecordType SlotReader::decode_batch_records() {
  runtime::yield_if_due();
  const bool is_shared = decoder_.can_decode_batch(*batch_);
  if (is_shared && selected_lsn_ != position_.lsn) {
    if (const size_t end_index = decoder_.skip_records(*batch_, batch_index_);
        end_index != batch_index_) {
      const bool is_at_end = end_index == batch_->get_records().size();
      const wal::RecordType type = skip_records(end_index);
      selected_lsn_ = is_at_end ? kInvalidLsn : position_.lsn;
      return type;
    }
  }
  const wal::Record record = batch_->get_records()[batch_index_].contents;
  cursor_.skip_past(record);
  decode_record(record, [&] {
    is_shared ? decoder_.decode_record(*batch_, batch_index_) : decoder_.decode_record(record);
  });
  if (++batch_index_ == batch_->get_records().size() || is_inside_transaction()) {
    batch_ = nullptr;
  }
  return record.type;
}

wal::RecordType SlotReader::skip_records(size_t end_index) {
  const wal::Record last_record = batch_->get_records()[end_index - 1].contents;
  cursor_.skip_past(last_record);
  position_ = cursor_.get_position();
  acquisition_.retain_values(position_.lsn);
  const auto totals = batch_->count_transactions(std::exchange(batch_index_, end_index), end_index);
  acquisition_.count_transactions(totals.count, totals.payload_size);
  if (end_index == batch_->get_records().size()) {
    batch_ = nullptr;
  }
  return totals.count != 0 ? wal::RecordType::kRichTransaction : last_record.type;
}

void SlotReader::continue_transaction() {
  read_slot_wal(acquisition_, [this] { decoder_.continue_transaction(); });
  acquisition_.report_progress();
  if (!is_inside_transaction()) {
    acquisition_.release_wal();
    position_ = cursor_.get_position();
  }
}

Lsn advance_slot(Session& session, const std::string& slot_name, Lsn client_lsn) {
  node::Node& node = session.get_node();
  const auto acquisition = session.get_deferred_advances().acquire_slot(slot_name);
  Lsn target_lsn = node.get_wal().get_wal_position(client_lsn);
  const slot::Slot& slot = acquisition->get_slot();
  if (slot.scope == slot::Scope::kLocal) {
    session.record_local_slot();
  }
  // The client cannot know how far the slot has advanced by itself.
  const Lsn minimum_lsn =
      slot.skip_start_lsn != kInvalidLsn ? slot.skip_start_lsn : slot.confirmed_lsn;
  if (target_lsn < minimum_lsn) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot advance replication slot to {}, minimum is {}", format_lsn(client_lsn),
                format_lsn(node.get_wal().get_client_lsn(minimum_lsn)));
  }
  if (target_lsn < slot.confirmed_lsn) {
    return slot.confirmed_lsn;
  }
  const slot::SlotPosition applied = node.get_slot_service().get_applied_position();
  target_lsn = std::min(target_lsn, applied.lsn);
  Lsn restart_lsn = applied.restart_lsn;
  decoding::BackfillTracker backfill(slot, node.get_database().get_catalog_history());
  if (target_lsn < applied.lsn || slot.backfill.is_backfill_slot() || backfill.is_copying() ||
      acquisition->get_last_backfill_lsn() > slot.confirmed_lsn) {
    SlotCursor cursor(node.get_wal(), *acquisition);
    const decoding::DecoderEnvironment environment =
        make_environment(session, slot, cursor.get_memory(), backfill);
    std::optional<decoding::BackfillRows> rows;
    while (true) {
      restart_lsn = cursor.get_position().restart_lsn;
      const std::optional<wal::Record> record = cursor.read_record(applied.lsn);
      if (!record || record->end_lsn > target_lsn) {
        break;
      }
      if (record->end_lsn > slot.confirmed_lsn) {
        read_slot_wal(*acquisition,
                      [&] { decoding::skip_backfill_record(environment, *record, rows); });
      }
    }
  }
  session.get_deferred_advances().advance_slot(acquisition, {target_lsn, restart_lsn},
                                               backfill.confirm_state(target_lsn),
                                               /*is_caught_up=*/false, /*has_rows=*/false);
  session.disable_cancellation();
  return target_lsn;
}

}  // namespace walshift::server
