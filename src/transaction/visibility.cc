#include "transaction/visibility.h"

#include "transaction/database.h"
#include "transaction/primary_state.h"
#include "transaction/temporary_tables.h"

namespace walshift::transaction {
namespace {

KeyUpdateRetention retain_updates(std::shared_ptr<PrimaryState> state, KeyUpdateLog& log) {
  return {&log, [state = std::move(state), lsn = log.add_reader()](KeyUpdateLog* retained_log) {
            retained_log->remove_reader(lsn);
          }};
}

KeyUpdateRetention retain_both_logs(const std::shared_ptr<PrimaryState>& state) {
  return std::make_shared<std::pair<KeyUpdateRetention, KeyUpdateRetention>>(
      retain_updates(state, state->get_key_update_log()),
      retain_updates(state, state->get_exclusive_update_log()));
}

}  // namespace

void Visibility::import_snapshot(SnapshotPtr snapshot) {
  if (has_run_query_) {
    throw Error(sql_state::kActiveSqlTransaction,
                "SET TRANSACTION SNAPSHOT must be called before any query");
  }
  if (!context_.is_repeatable_read()) {
    throw Error(sql_state::kFeatureNotSupported,
                "a snapshot-importing transaction must have isolation level SERIALIZABLE or "
                "REPEATABLE READ");
  }
  snapshot_retention_ = nullptr;
  set_snapshot(std::move(snapshot));
  has_run_query_ = true;
  is_snapshot_fixed_ = true;
}

std::string Visibility::export_snapshot() {
  return exported_snapshots_.emplace_back(database_.export_snapshot(prepare_read().snapshot))->name;
}

void Visibility::set_snapshot(SnapshotPtr snapshot) {
  if (snapshot->catalog != committed_catalog_) {
    if (should_retain_catalog_ && retained_catalog_ == nullptr) {
      retained_catalog_ = committed_catalog_;
    }
    committed_catalog_ = snapshot->catalog;
    catalog_ = nullptr;
  }
  view_.snapshot = std::move(snapshot);
}

bool Visibility::try_refresh_catalog() {
  if (context_.is_repeatable_read() || !is_catalog_outdated()) {
    return false;
  }
  SnapshotPtr newest = database_.get_snapshot();
  context_.get_primary_state().check_not_superseded(newest->lsn);
  SnapshotPtr snapshot = view_.snapshot;
  set_snapshot(std::move(newest));
  view_.snapshot = std::move(snapshot);
  return true;
}

KeyUpdateRetention Visibility::retain_key_updates(bool may_use_key_share) {
  if (context_.get_options().term == 0 || context_.is_repeatable_read()) {
    return nullptr;
  }
  const std::shared_ptr<PrimaryState>& state = context_.share_primary_state();
  return may_use_key_share ? retain_both_logs(state)
                           : retain_updates(state, state->get_key_update_log());
}

bool Visibility::may_lack_catalog_change() {
  if (view_.dependency_lsn <= database_.get_applied_watermark().get_lsn()) {
    return false;
  }
  const std::shared_ptr<PrimaryState>& state = context_.find_primary_state();
  return state != nullptr && state->may_have_unpublished_catalog();
}

void Visibility::take_snapshot(bool is_query) {
  if (const TransactionOptions& options = context_.get_options(); options.term != 0) {
    view_.dependency_lsn = std::max(dependency_lsn_, database_.get_commit_lsn());
    const auto state = context_.is_repeatable_read() && !options.is_read_only
                           ? database_.find_primary_state(options.term)
                           : nullptr;
    snapshot_retention_ = state != nullptr ? retain_both_logs(state) : nullptr;
  }
  // Rows can wait for the first read, but names and privileges are resolved before it.
  if (may_lack_catalog_change()) {
    context_.get_primary_state().wait_until_visible(view_.dependency_lsn);
  } else if (is_query && context_.is_repeatable_read()) {
    const runtime::WaitScope scope(runtime::WaitEvent::kCommitDependency);
    database_.get_applied_watermark().wait_for(view_.dependency_lsn);
  }
  // prepare_read and restore_view change the snapshot without the catalog.
  if (database_.is_newest_snapshot(view_.snapshot) &&
      view_.snapshot->catalog == committed_catalog_) {
    return check_writes_not_superseded(view_.snapshot->lsn);
  }
  SnapshotPtr snapshot = database_.get_snapshot();
  check_writes_not_superseded(snapshot->lsn);
  set_snapshot(std::move(snapshot));
}

void Visibility::check_writes_not_superseded(Lsn snapshot_lsn) {
  WriteState* write_state = context_.find_write_state();
  if (write_state != nullptr && write_state->get_write_set().get_write_count() > 0) {
    context_.get_primary_state().check_not_superseded(snapshot_lsn);
  }
}

void Visibility::begin_statement(bool is_query) {
  if (is_view_frozen_ && view_.snapshot != nullptr && view_.snapshot->catalog == committed_catalog_)
      [[unlikely]] {
    return;
  }
  is_snapshot_fixed_ = context_.is_repeatable_read() && has_run_query_;
  view_.dependency_lsn = dependency_lsn_;
  if (!std::exchange(keeps_snapshot_, false) && !is_snapshot_fixed_) {
    take_snapshot(is_query);
  }
  has_run_query_ |= is_query;
  WriteState* write_state = context_.find_write_state();
  view_.write_count = write_state == nullptr ? 0 : write_state->get_write_set().get_write_count();
  view_.temporary_write_count = context_.get_temporary_write_count();
}

catalog::CatalogPtr Visibility::apply_own_changes(catalog::CatalogPtr catalog) const {
  if (TemporaryTables* tables = context_.find_temporary_tables()) {
    catalog = tables->extend_catalog(catalog);
  }
  return catalog_changes_.empty() ? catalog : catalog->apply_changes(catalog_changes_);
}

const catalog::CatalogPtr& Visibility::load_catalog() {
  if (view_.snapshot == nullptr) {
    set_snapshot(database_.get_snapshot());
  }
  if (catalog_changes_.empty() && context_.find_temporary_tables() == nullptr) {
    return committed_catalog_;
  }
  if (catalog_ == nullptr) {
    catalog_ = apply_own_changes(committed_catalog_);
  }
  return catalog_;
}

catalog::CatalogPtr Visibility::get_newest_catalog() {
  const catalog::CatalogPtr& snapshot_catalog = get_catalog();
  if (!is_catalog_outdated()) {
    return snapshot_catalog;
  }
  const catalog::CatalogPtr newest = database_.get_catalog();
  if (!catalog_changes_.empty()) {
    context_.get_primary_state().check_not_superseded();
  }
  return apply_own_changes(newest);
}

bool Visibility::is_catalog_outdated() const {
  return committed_catalog_->get_version() != database_.get_catalog_version();
}

void Visibility::add_catalog_changes(std::span<const catalog::Change> changes) {
  catalog_ = get_catalog()->apply_changes(changes);
  catalog_changes_.insert(catalog_changes_.end(), changes.begin(), changes.end());
}

// Until its first use, the snapshot of REPEATABLE READ can still advance past a lock wait. Later
// uses change nothing, so the workers of a parallel scan may read at the same time.
const Snapshot& Visibility::use_snapshot() {
  if (view_.snapshot == nullptr) {
    begin_statement();
  }
  if (!has_run_query_ || is_snapshot_fixed_ != context_.is_repeatable_read()) {
    has_run_query_ = true;
    is_snapshot_fixed_ = context_.is_repeatable_read();
  }
  return *view_.snapshot;
}

const StatementView& Visibility::prepare_read() {
  if (use_snapshot().lsn < view_.dependency_lsn && !is_snapshot_fixed_) {
    const PrimaryState& state = context_.get_primary_state();
    state.wait_until_visible(view_.dependency_lsn);
    runtime::pause_at_injection_point("read_before_snapshot_advance");
    SnapshotPtr snapshot = database_.get_snapshot();
    if (snapshot->catalog != committed_catalog_) {
      state.check_not_superseded(snapshot->lsn);  // The plan relies on its table locks.
    }
    view_.snapshot = std::move(snapshot);
  } else if (dependency_lsn_ != kInvalidLsn && !is_snapshot_fixed_) {
    // The snapshot can have passed the dependency with the WAL of a later term.
    context_.get_primary_state().wait_until_visible(
        std::min(dependency_lsn_, view_.dependency_lsn));
  }
  if (view_.write_count > 0) {
    context_.get_primary_state().check_not_superseded(view_.snapshot->lsn);
  }
  return view_;
}

void Visibility::wait_for_dependencies() {
  if (dependency_lsn_ != kInvalidLsn) {
    context_.get_primary_state().wait_until_visible(dependency_lsn_);
  }
}

void Visibility::wait_for_revealed_commits() {
  if (revealed_lsn_ != kInvalidLsn) {
    context_.get_primary_state().wait_until_visible(revealed_lsn_);
  }
}

void Visibility::rollback_to_savepoint(const Savepoint& savepoint) {
  view_.write_count = std::min(view_.write_count, savepoint.write_count);
  view_.temporary_write_count =
      std::min(view_.temporary_write_count, savepoint.temporary_write_count);
  if (catalog_changes_.size() > savepoint.catalog_change_count) {
    catalog_changes_.resize(savepoint.catalog_change_count);
    catalog_ = nullptr;
  }
}

void Visibility::end_transaction() {
  view_ = {};
  exported_snapshots_.clear();
  snapshot_retention_ = nullptr;
  catalog_changes_.clear();
  catalog_ = nullptr;
  should_retain_catalog_ = false;
  retained_catalog_ = nullptr;
}

}  // namespace walshift::transaction
