#include "decoding/backfill_writer.h"

#include "runtime/task.h"

namespace walshift::decoding {
namespace {

// A step ends after this many bytes of rows and external values.
constexpr size_t kMaxStepSize = size_t{256} << 10;

}  // namespace

void BackfillWriter::write_request(const wal::Record& record, const slot::Command& command) {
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
  if (!output.chunk || plugin_.get_row_selection(*table) == RowSelection::kNone) {
    if (output.chunk) {
      skip_chunk(environment, *output.chunk, record.end_lsn, rows_);
    }
    return release_passed_rows(rows_, record.end_lsn);
  }
  environment.check_select_privilege(*state_.catalog, plugin_.get_published_table(*table));
  chunk_ = *std::move(output.chunk);
  table_ = table;
  has_begun_ = false;
  // The error of a row filter must precede the Begin.
  state_.is_dry_run = plugin_.get_row_selection(*table) == RowSelection::kFiltered;
  if (!rows_ || !rows_->has_chunk(chunk_, record.end_lsn)) {
    rows_.emplace(environment, chunk_, record.end_lsn);
  }
}

void BackfillWriter::continue_transaction() {
  if (!iterator_) {
    if (!rows_->continue_pass()) {
      return;
    }
    iterator_ = rows_->create_iterator(chunk_, fill_counter_);
    state_.change_lsn = first_lsn_;
  }
  if (!write_rows()) {
    return;
  }
  if (iterator_->is_valid() && !state_.is_dry_run) {
    state_.environment.backfill->end_chunk(chunk_, iterator_->get_key());
  }
  iterator_.reset();
  if (std::exchange(state_.is_dry_run, false)) {
    return;
  }
  if (has_begun_) {
    commit_transaction();
  }
  table_ = nullptr;
  release_passed_rows(rows_, state_.end_lsn);
}

// Returns true at the end of the chunk's range or of its LSNs.
bool BackfillWriter::write_rows() {
  // With the record's header, change_lsn + 1 stays below the commit LSN, as in other transactions.
  const Lsn end_lsn = first_lsn_ + chunk_.padding.size();
  values_.reset_read_size();
  for (size_t size = 0; iterator_->is_valid() && state_.change_lsn < end_lsn;
       iterator_->advance(), ++state_.change_lsn) {
    if (size + values_.get_read_size() >= kMaxStepSize) {
      return false;
    }
    const std::string_view key = iterator_->get_key();
    size += key.size();
    if (const slot::Shard shard = state_.environment.shard;
        !shard.is_set() || shard.contains_hash(slot::hash_row_key(key))) {
      if (!state_.is_dry_run && !std::exchange(has_begun_, true)) {
        plugin_.begin_transaction();
      }
      const std::string_view encoded_row = iterator_->get_value().bytes;
      size += encoded_row.size();
      const bool is_update = key < chunk_.stale_end_key;
      const RowChange change{is_update ? ChangeKind::kUpdate : ChangeKind::kInsert, *table_,
                             is_update ? &row_ : nullptr, &row_, /*is_backfill=*/true};
      if (table_->decode_row(encoded_row, row_)) {
        values_.bind_values(change, chunk_.storage_id);
      }
      plugin_.write_row_change(change);
    }
    runtime::yield_if_due();
  }
  return true;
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
