#include "decoding/backfill_writer.h"

#include "runtime/task.h"

namespace walshift::decoding {
namespace {

// A step ends after this many bytes of rows and external values.
constexpr size_t kMaxStepSize = size_t{256} << 10;

}  // namespace

void BackfillWriter::write_request(const wal::Record& record, slot::Command command) {
  const DecoderEnvironment& environment = state_.environment;
  BackfillTracker::Output output =
      environment.backfill->apply_request(command.backfill_request, record.end_lsn);
  state_.commit = {kBackfillXid, command.time};
  state_.end_lsn = record.end_lsn;
  state_.change_lsn = first_lsn_ = record.start_lsn + 1;
  state_.has_backfill = true;
  state_.is_output_reusable = false;
  state_.dependencies.described_table_oids.clear();
  if (!output.truncated_oids.empty()) {
    plugin_.begin_transaction();
    plugin_.write_truncation({std::move(output.truncated_oids)}, /*is_backfill=*/true);
    commit_transaction();
  }
  const catalog::Table* table = state_.catalog->find_table(command.backfill_request.table_oid);
  if (!output.has_chunk || plugin_.get_row_selection(*table) == RowSelection::kNone) {
    if (rows_ && rows_->get_last_chunk_lsn() <= record.end_lsn) {
      rows_.reset();
    }
    return;
  }
  environment.check_select_privilege(*state_.catalog, *table);
  chunk_ = std::move(command.backfill_request);
  table_ = table;
  has_begun_ = false;
  // The error of a row filter must precede the Begin.
  state_.is_dry_run = plugin_.get_row_selection(*table) == RowSelection::kFiltered;
  if (!rows_ || !rows_->has_chunk(chunk_, record.end_lsn)) {
    rows_.emplace(environment, chunk_, record.end_lsn);
    is_pass_complete_ = false;
  }
}

void BackfillWriter::continue_transaction() {
  if (!is_pass_complete_ && !(is_pass_complete_ = rows_->continue_pass())) {
    return;
  }
  if (!iterator_) {
    iterator_ = rows_->create_iterator(chunk_, fill_counter_);
    state_.change_lsn = first_lsn_;
  }
  write_rows();
  if (iterator_->is_valid()) {
    return;
  }
  iterator_.reset();
  if (std::exchange(state_.is_dry_run, false)) {
    return;
  }
  if (has_begun_) {
    commit_transaction();
  }
  table_ = nullptr;
  if (rows_->get_last_chunk_lsn() == state_.end_lsn) {
    rows_.reset();
  }
}

void BackfillWriter::write_rows() {
  // As in other transactions, change_lsn + 1 stays below the commit LSN.
  const Lsn max_change_lsn = state_.get_commit_lsn() - 2;
  const RowChange change{ChangeKind::kInsert, *table_, nullptr, &row_, /*is_backfill=*/true};
  values_.reset_read_size();
  for (size_t size = 0; iterator_->is_valid() && size + values_.get_read_size() < kMaxStepSize;
       iterator_->advance()) {
    const std::string_view key = iterator_->get_key();
    size += key.size();
    if (state_.environment.shard.contains_row(key)) {
      if (!state_.is_dry_run && !std::exchange(has_begun_, true)) {
        plugin_.begin_transaction();
      }
      const std::string_view encoded_row = iterator_->get_value().bytes;
      size += encoded_row.size();
      if (table_->decode_row(encoded_row, row_)) {
        values_.bind_values(change, chunk_.storage_id);
      }
      plugin_.write_row_change(change);
    }
    state_.change_lsn = std::min(state_.change_lsn + 1, max_change_lsn);
    runtime::yield_if_due();
  }
}

void BackfillWriter::commit_transaction() {
  state_.change_lsn = state_.end_lsn;
  plugin_.commit_transaction();
}

void BackfillWriter::release_memory() {
  row_.clear();
  if (rows_) {
    rows_->release_memory();
  }
}

}  // namespace walshift::decoding
