#include "transaction/bulk/index_loader.h"

#include "catalog/statistics.h"
#include "common/check.h"
#include "runtime/background_throttle.h"
#include "transaction/apply/load_tracker.h"
#include "transaction/apply/statistics_registry.h"
#include "transaction/bulk/entry_sorter.h"
#include "transaction/bulk/load_writer.h"
#include "transaction/bulk/scan_queue.h"
#include "transaction/bulk/worker_group.h"
#include "transaction/conflict_errors.h"
#include "transaction/database.h"
#include "transaction/inverted_index.h"
#include "transaction/keys.h"
#include "transaction/primary_state.h"
#include "transaction/value/value_keys.h"
#include "transaction/write_state.h"

namespace walshift::transaction {
namespace {

// A load costs each node several syncs and a table file.
constexpr size_t kMinTableSize = size_t{1} << 20;
constexpr uint64_t kProgressRowCount = 4096;

// These end the build from within a worker.
struct StorageDropped {};
struct DuplicateEntry {
  IndexEntry entry;
};

// A loaded table has only its external values in the write set.
bool has_own_rows(const TransactionContext& context, const catalog::Table& table) {
  WriteState* state = context.find_write_state();
  const auto has_writes = [&](storage::KeyRange range) {
    return WriteSet::Cursor(state->share_write_set(), state->get_write_set().get_write_count(),
                            std::move(range), storage::Direction::kForward)
               .get_write() != nullptr;
  };
  return state != nullptr &&
         (has_writes(make_key_range(table, {})) || has_writes(make_value_range(table.storage_id)));
}

types::ColumnMask get_unused_columns(const catalog::Index& index) {
  types::ColumnMask mask = ~types::ColumnMask{0};
  for (const auto* numbers : {&index.columns, &index.expression_columns}) {
    for (const size_t number : *numbers) {
      if (number != 0 && number <= types::kColumnMaskSize) {
        mask &= ~(types::ColumnMask{1} << (number - 1));
      }
    }
  }
  return mask;
}

}  // namespace

IndexLoader::IndexLoader(TransactionContext& context, Visibility& visibility, RowReader& reader,
                         const catalog::Table& table, const catalog::Index& index,
                         SnapshotPtr snapshot, BuildProgress& progress)
    : context_(context),
      visibility_(visibility),
      reader_(reader),
      table_(table),
      index_(index),
      snapshot_(std::move(snapshot)),
      progress_(progress),
      has_own_rows_(has_own_rows(context, table)) {}

bool IndexLoader::is_worthwhile(TransactionContext& context, const catalog::Table& table) {
  Database& database = context.get_database();
  return database.get_cluster_version() >= kFormatVersion4 && !table.is_temporary() &&
         (database.estimate_storage_size(table.storage_id) >=
              std::min(kMinTableSize, database.get_spill_directory().get_threshold_size()) ||
          std::ranges::any_of(database.get_snapshot()->overlays,
                              [&](const Overlay& overlay) {
                                return std::ranges::count(overlay.storage_ids, table.storage_id);
                              }) ||
          (context.get_write_state().get_spill() != nullptr && has_own_rows(context, table)));
}

// A transaction with own rows has locked the table, so the latest rows are those of snapshot_.
std::unique_ptr<Scan> IndexLoader::open_scan(const ScanRange& range) const {
  return has_own_rows_ ? reader_.open_latest_scan(table_, range)
                       : reader_.open_snapshot_scan(table_, snapshot_, range);
}

bool IndexLoader::is_storage_dropped() const {
  return index_.is_loading() &&
         !context_.get_database().get_catalog()->find_storage_owner(index_.storage_id);
}

void IndexLoader::load_index(bool checks_key_size) try {
  Database& database = context_.get_database();
  PrimaryState& state = context_.get_primary_state();
  state.check_not_superseded(snapshot_->lsn);
  const LoadState loaded = read_load_states(database.get_store())[index_.storage_id];
  if (loaded.is_complete) {
    return;
  }
  const auto report_progress = [&](uint64_t count) {
    progress_.done_count += count;
    state.check_not_superseded();
    if (is_storage_dropped()) {
      throw StorageDropped();
    }
  };

  const auto statistics = database.get_statistics().find_statistics(table_.storage_id);
  progress_.begin_phase(BuildPhase::kScanning, statistics ? statistics->row_count : 0);
  // A write set has one reader.
  const auto evaluators = has_own_rows_
                              ? std::nullopt
                              : create_worker_evaluators(context_.get_options().index_evaluator,
                                                         table_, index_, get_max_worker_count());
  const size_t worker_count = evaluators ? evaluators->size() : 1;
  EntrySorter sorter(state.get_spill_directory(), make_storage_prefix(index_.storage_id).size(),
                     worker_count);
  ScanQueue scans(open_scan({.unused_columns = get_unused_columns(index_)}));
  std::atomic<uint64_t> total_entry_count = loaded.entry_count;
  const runtime::Task& session_task = runtime::Task::get_current();
  const auto scan_rows = [&](size_t worker_index) {
    IndexEvaluator* evaluator =
        evaluators ? (*evaluators)[worker_index].get() : context_.get_options().index_evaluator;
    EntrySorter::Input& input = sorter.get_input(worker_index);
    uint64_t row_count = 0;
    uint64_t entry_count = 0;
    scans.read_rows([&](const TableRow& row) {
      visit_index_entries(table_, index_, row.values, row.key, evaluator,
                          [&](const IndexEntry& entry) {
                            if (checks_key_size) {
                              check_key_size(entry.key, {row.key});
                            }
                            if (entry.key > loaded.last_key) {
                              input.add_entry(entry.key, entry.value);
                              ++entry_count;
                            }
                          });
      if (++row_count % kProgressRowCount == 0) {
        report_progress(kProgressRowCount);
        runtime::throttle_worker(session_task);
      }
    });
    input.write_run();
    total_entry_count += entry_count;
  };
  if (evaluators) {
    run_workers(worker_count, scan_rows, /*takes_permits=*/false);
  } else {
    scan_rows(0);
  }

  progress_.begin_phase(BuildPhase::kSorting);
  runtime::pause_at_injection_point("index_build_before_sort");
  sorter.reduce_runs();

  progress_.begin_phase(BuildPhase::kLoading, total_entry_count);
  progress_.done_count = loaded.entry_count;
  LoadWriter writer(context_, index_.storage_id, sorter.get_size());
  uint64_t unreported_count = 0;
  const auto add_entry = [&](std::string_view key, std::string_view value) {
    // A key enters the WAL only after the next one has passed this test, so a later term that skips
    // the loaded keys skips no duplicate.
    if (key == writer.get_last_key()) {
      throw DuplicateEntry{{std::string(key), std::string(value)}};
    }
    ++unreported_count;
    if (writer.add_entry(key, value)) {
      report_progress(std::exchange(unreported_count, 0));
      runtime::throttle_worker(session_task);
    }
  };
  // On a thread of its own, like a scan, it has no need to take turns with the sessions.
  run_workers(1, [&](size_t) { sorter.visit_entries(add_entry); });
  report_progress(unreported_count);
  writer.complete_load();
} catch (const DuplicateEntry& duplicate) {
  throw_duplicate(duplicate.entry.key, duplicate.entry.value);
} catch (const StorageDropped&) {
  // The end of the transaction erases what was loaded.
}

void IndexLoader::throw_duplicate(std::string_view key, std::string_view value) const {
  const std::string row_key = get_indexed_row_key(table_, index_, key, value);
  TableRow row;
  WALSHIFT_CHECK(open_scan({.first_key = row_key})->read_row(row) && row.key == row_key);
  throw_unique_violation(*visibility_.get_catalog(), context_.get_options().index_evaluator, table_,
                         index_, row.values, /*is_index_build=*/true);
}

}  // namespace walshift::transaction
