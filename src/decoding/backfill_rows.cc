#include "decoding/backfill_rows.h"

#include "runtime/task.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"

namespace walshift::decoding {
namespace {

using transaction::EntryType;

constexpr Lsn kMaxStepWalSize = 256 << 10;

}  // namespace

storage::KeyRange make_chunk_range(const slot::BackfillRequest& chunk) {
  const std::string prefix = transaction::make_storage_prefix(chunk.storage_id);
  return {chunk.first_key.empty() ? prefix : chunk.first_key,
          chunk.end_key.empty() ? storage::get_prefix_end(prefix) : chunk.end_key};
}

BackfillRows::BackfillRows(const DecoderEnvironment& environment,
                           const slot::BackfillRequest& chunk, Lsn chunk_lsn)
    : environment_(environment),
      snapshot_(environment.get_snapshot()),
      versions_(*environment.spill_directory),
      records_(*environment.wal, chunk_lsn, environment.read_limiter) {
  add_chunk(chunk, chunk_lsn);
}

// A chunk that overlaps an earlier one, as after a resync, gets a pass of its own.
void BackfillRows::add_chunk(const slot::BackfillRequest& chunk, Lsn chunk_lsn) {
  storage::KeyRange range = make_chunk_range(chunk);
  if (const auto next = chunks_.lower_bound(range.end);
      next == chunks_.begin() || std::prev(next)->second.end_key <= range.begin) {
    chunks_.emplace(std::move(range.begin), Chunk{std::move(range.end), chunk_lsn});
    last_chunk_lsn_ = chunk_lsn;
  }
}

bool BackfillRows::has_chunk(const slot::BackfillRequest& chunk, Lsn chunk_lsn) const {
  const auto entry = chunks_.find(make_chunk_range(chunk).begin);
  return entry != chunks_.end() && entry->second.lsn == chunk_lsn;
}

bool BackfillRows::continue_pass() {
  if (large_transaction_) {
    do {
      const std::optional<transaction::Entry> entry = large_transaction_->read_entry();
      if (!entry) {
        large_transaction_.reset();
        break;
      }
      undo_entry(*entry);
    } while (!large_transaction_->is_at_record_end());
    return false;
  }
  for (const Lsn step_end_lsn = records_.get_lsn() + kMaxStepWalSize;
       !large_transaction_ && records_.get_lsn() < step_end_lsn;) {
    const std::optional<wal::Record> record = records_.read_record(snapshot_->lsn);
    if (!record) {
      records_.release_memory();
      return true;
    }
    read_record(*record);
  }
  return false;
}

// A large transaction takes effect at its commit record, also with entries that precede a chunk.
void BackfillRows::read_record(const wal::Record& record) {
  if (record.type == wal::RecordType::kRichTransaction) {
    transaction::CommitRecordReader entries(record.payload, /*is_rich=*/true);
    while (const std::optional<transaction::Entry> entry = entries.read_entry()) {
      undo_entry(*entry);
    }
  } else if (record.type == wal::RecordType::kCommit) {
    large_transaction_.emplace(*environment_.wal, record, environment_.read_limiter);
  } else if (record.type == wal::RecordType::kStatus) {
    // The off record follows the slot's invalidation, and lean records have no old rows.
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot read the rows of a backfill: logical decoding was turned off at {}",
                format_lsn(record.end_lsn));
  } else if (const auto command = environment_.backfill->read_request(record);
             command && command->backfill_request.action == slot::BackfillAction::kChunk) {
    add_chunk(command->backfill_request, record.end_lsn);
  }
}

void BackfillRows::undo_entry(const transaction::Entry& entry) {
  runtime::yield_if_due();
  switch (entry.type) {
    case EntryType::kErase:
      erased_key_ = entry.key;
      return;
    case EntryType::kKeyUpdate:
      add_version(erased_key_, entry.old_row);
      [[fallthrough]];
    case EntryType::kInsert:
      return add_version(entry.key, std::nullopt);
    case EntryType::kUpdate:
    case EntryType::kDelete:
      return add_version(entry.key, entry.old_row);
    default:
      return;
  }
}

void BackfillRows::add_version(std::string_view key, std::optional<std::string_view> row) {
  if (const auto next = chunks_.upper_bound(key);
      next != chunks_.begin() && key < std::prev(next)->second.end_key) {
    versions_.add_version(key, row);
  }
}

std::unique_ptr<storage::Iterator> BackfillRows::create_iterator(
    const slot::BackfillRequest& chunk, storage::CacheFillCounter& fill_counter) {
  const storage::Store& store = *environment_.store;
  if (std::string value;
      !snapshot_->catalog->find_storage_owner(chunk.storage_id) &&
      !store.read_value(snapshot_->rows,
                        transaction::make_system_key(transaction::SystemKey::kBackfilledStorage,
                                                     chunk.storage_id),
                        value)) {
    throw Error(sql_state::kUndefinedFile, "the rows of storage {} have already been removed",
                chunk.storage_id);
  }
  const storage::KeyRange range = make_chunk_range(chunk);
  return versions_.undo_changes(
      transaction::create_iterator(store, *snapshot_, range, storage::Direction::kForward,
                                   &fill_counter),
      range);
}

void BackfillRows::release_memory() {
  records_.release_memory();
  if (large_transaction_ && large_transaction_->is_at_record_end()) {
    large_transaction_->release_memory();
  }
}

void skip_chunk(const DecoderEnvironment& environment, const BackfillTracker::Chunk& chunk,
                Lsn chunk_lsn, std::optional<BackfillRows>& rows) {
  if (!rows || !rows->has_chunk(chunk, chunk_lsn)) {
    rows.emplace(environment, chunk, chunk_lsn);
  }
  while (!rows->continue_pass()) {
    runtime::yield_after_long_step();
  }
  storage::CacheFillCounter fill_counter = 0;
  const std::unique_ptr<storage::Iterator> iterator = rows->create_iterator(chunk, fill_counter);
  for (size_t row_count = 0; iterator->is_valid(); iterator->advance(), ++row_count) {
    if (row_count == chunk.padding.size()) {
      return environment.backfill->end_chunk(chunk, iterator->get_key());
    }
    runtime::yield_if_due();
  }
}

void skip_backfill_record(const DecoderEnvironment& environment, const wal::Record& record,
                          std::optional<BackfillRows>& rows) {
  BackfillTracker& tracker = *environment.backfill;
  if (const std::optional<slot::Command> command = tracker.read_request(record)) {
    if (const auto chunk = tracker.apply_request(command->backfill_request, record.end_lsn).chunk) {
      skip_chunk(environment, *chunk, record.end_lsn, rows);
    }
    release_passed_rows(rows, record.end_lsn);
  } else {
    tracker.skip_transaction(record, *environment.wal, environment.read_limiter);
  }
}

void release_passed_rows(std::optional<BackfillRows>& rows, Lsn lsn) {
  if (rows && rows->get_last_chunk_lsn() <= lsn) {
    rows.reset();
  }
}

}  // namespace walshift::decoding
