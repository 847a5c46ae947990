#include "server/logical/backfill_requester.h"

#include <absl/strings/str_join.h>

#include <numeric>

#include "common/injection.h"
#include "decoding/backfill_rows.h"
#include "sql/access/privileges.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"

namespace walshift::server {
namespace {

using slot::BackfillAction;
using slot::BackfillMode;

// A chunk is one transaction of the consumer, and delays the changes behind it.
constexpr size_t kMaxChunkRowCount = 8192;
constexpr size_t kMaxChunkSize = size_t{1} << 20;
constexpr size_t kInjectedChunkRowCount = 8;

// Rows can enter the range before its record is logged, most of all at the end of a large table.
// More than these end the chunk early, and the requests that follow it are then ignored.
constexpr size_t kSpareLsnCount = 1024;
constexpr size_t kLastChunkSpareLsnCount = size_t{64} << 10;

// This many unread chunks hide the time that a record needs to commit. That of a small table
// counts as a fraction, because each poll costs time for all remaining tables.
constexpr double kPipelineDepth = 3;
constexpr double kMinFillRatio = 1.0 / 64;

// Behind a backlog, a request is read late. This much new WAL therefore permits another one.
constexpr Lsn kWalSizePerRequest = 4 << 20;

// Includes the external values.
size_t measure_row(const catalog::Table& table, std::string_view encoded_row) {
  size_t size = encoded_row.size();
  if (types::Row row;
      types::has_value_references(encoded_row) && table.decode_row(encoded_row, row)) {
    for (const types::Value& value : row) {
      size += value.is_external() ? value.get_shared_size() : 0;
    }
  }
  return size;
}

std::string format_selection(const slot::SelectionOptions& selection) {
  return selection.empty() ? "all tables"
                           : absl::StrJoin(selection, " and ", absl::PairFormatter(" = "));
}

}  // namespace

void BackfillRequester::check_selection() const {
  const slot::BackfillState& state = tracker_.get_state();
  if (state.mode == BackfillMode::kAutomatic && state.selection != selection_) {
    throw Error(sql_state::kInvalidParameterValue,
                "backfill slot \"{}\" cannot change its tables from {} to {}",
                acquisition_.get_slot().name, format_selection(state.selection),
                format_selection(selection_))
        .with_hint("Use the options of the slot's first stream, or create another slot.");
  }
}

bool BackfillRequester::submit_requests(Lsn tracked_lsn) {
  if (!earlier_request_lsn_) {
    earlier_request_lsn_ = acquisition_.get_last_backfill_lsn();
  }
  bool has_submitted = false;
  while (tracked_lsn >= *earlier_request_lsn_ && is_request_due()) {
    std::optional<Request> request = plan_request();
    if (!request) {
      break;
    }
    runtime::pause_at_injection_point("backfill_before_request");
    acquisition_.request_backfill(std::move(request->contents));
    unread_fill_ratios_.push_back(std::max(request->fill_ratio, kMinFillRatio));
    submission_lsn_ = database_.get_applied_watermark().get_lsn();
    has_submitted = true;
  }
  return has_submitted;
}

bool BackfillRequester::is_request_due() {
  for (; request_count_ < tracker_.get_request_count() && !unread_fill_ratios_.empty();
       ++request_count_) {
    unread_fill_ratios_.pop_front();
  }
  if (unread_fill_ratios_.empty()) {
    request_count_ = tracker_.get_request_count();
    ignored_request_count_ = tracker_.get_ignored_request_count();
    table_oid_ = kInvalidOid;
    end_key_.clear();
    return true;
  }
  // The successors of an ignored request would be ignored too.
  return tracker_.get_state().mode != BackfillMode::kWaiting &&
         tracker_.get_ignored_request_count() == ignored_request_count_ &&
         (std::reduce(unread_fill_ratios_.begin(), unread_fill_ratios_.end()) < kPipelineDepth ||
          database_.get_applied_watermark().get_lsn() >= submission_lsn_ + kWalSizePerRequest);
}

std::optional<BackfillRequester::Request> BackfillRequester::plan_request() {
  const slot::BackfillState& state = tracker_.get_state();
  if (state.mode == BackfillMode::kWaiting) {
    return Request{{.action = BackfillAction::kStart, .selection = selection_}};
  }
  const transaction::SnapshotPtr snapshot = database_.get_snapshot();
  for (auto entry = state.tables.lower_bound(end_key_.empty() ? table_oid_ + 1 : table_oid_);
       entry != state.tables.end(); ++entry) {
    const auto& [oid, copy] = *entry;
    const std::string& first_key = oid == table_oid_ ? end_key_ : copy.next_key;
    // The tracker has yet to read the commit that dropped or rewrote such a table.
    const catalog::Table* table = snapshot->catalog->find_table(oid);
    if (copy.is_deselected || table == nullptr ||
        (!first_key.empty() && transaction::get_storage_id(first_key) != table->storage_id)) {
      continue;
    }
    slot::BackfillRequest chunk{.action = BackfillAction::kChunk,
                                .table_oid = oid,
                                .storage_id = table->storage_id,
                                .first_key = first_key};
    // On an ordinary slot, a resync also covers tables for which the stream sends nothing.
    if (decoding::TableSelection(selection_, *snapshot->catalog).contains(*table)) {
      // A logged chunk would block the slot even after its table is dropped or deselected.
      sql::Authorizer(*snapshot->catalog, role_oid_)
          .check_relation_access(oid, sql::privilege::kSelect);
    } else if (state.mode == BackfillMode::kAutomatic) {
      continue;
    }
    const double fill_ratio = limit_chunk(chunk, *snapshot, *table);
    table_oid_ = oid;
    end_key_ = chunk.end_key;
    return Request{std::move(chunk), fill_ratio};
  }
  return std::nullopt;
}

// Sets the end_key and the padding of `chunk`, and returns its fill ratio.
double BackfillRequester::limit_chunk(slot::BackfillRequest& chunk,
                                      const transaction::Snapshot& snapshot,
                                      const catalog::Table& table) {
  const size_t max_row_count =
      injection::is_held("backfill_small_chunks") ? kInjectedChunkRowCount : kMaxChunkRowCount;
  const auto rows = transaction::create_iterator(database_.get_store(), snapshot,
                                                 decoding::make_chunk_range(chunk),
                                                 storage::Direction::kForward, &fill_counter_);
  size_t row_count = 0;
  size_t size = 0;
  for (; rows->is_valid() && row_count < max_row_count && size < kMaxChunkSize;
       rows->advance(), ++row_count) {
    size += measure_row(table, rows->get_value().bytes);
    runtime::yield_if_due();
  }
  if (rows->is_valid()) {
    chunk.end_key = rows->get_key();
  }
  const bool is_last_of_many = chunk.end_key.empty() && !chunk.first_key.empty();
  chunk.padding.resize(row_count + (is_last_of_many ? kLastChunkSpareLsnCount : kSpareLsnCount));
  return std::min(1.0, std::max(static_cast<double>(row_count) / static_cast<double>(max_row_count),
                                static_cast<double>(size) / kMaxChunkSize));
}

}  // namespace walshift::server
