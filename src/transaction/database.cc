#include "transaction/database.h"

#include <algorithm>

#include "common/check.h"
#include "common/crypto.h"
#include "common/history_epoch.h"
#include "transaction/apply/applier.h"
#include "transaction/keys.h"
#include "transaction/overlay.h"
#include "transaction/primary_state.h"
#include "transaction/spill_compactor.h"
#include "types/row_codec.h"

namespace walshift::transaction {

namespace {

std::unique_ptr<Applier> make_applier(const wal::Wal& wal, storage::Store& store,
                                      catalog::History& history) {
  // A release before format 4 may have replayed commits without updating the stored xid snapshot.
  if (wal.get_cluster_version_at(store.get_applied_lsn()) < kFormatVersion4) {
    discard_xid_snapshot(store);
  }
  return std::make_unique<Applier>(store, history);
}

uint64_t get_lsn_bit(Lsn lsn) { return uint64_t{1} << lsn % 61; }

}  // namespace

std::unique_ptr<storage::Store> open_store(storage::StoreOptions options) {
  options.apply_patch = [](std::string_view row, std::string_view patch, std::string& output) {
    types::append_patched_row(output, row, patch);
  };
  return std::make_unique<storage::Store>(options);
}

Database::Database(wal::Wal& wal, storage::Store& store, SpillOptions spill_options)
    : wal_(wal),
      store_(store),
      spill_directory_(std::move(spill_options)),
      spill_compactor_(std::make_unique<SpillCompactor>()),
      applier_(make_applier(wal, store, catalog_history_)),
      primary_state_(
          std::make_shared<PrimaryState>(0, wal, store, spill_directory_, standby_lag_source_)) {
  replace_snapshot(applier_->get_stored_lsn());
}

Database::~Database() = default;

void Database::apply_record(const wal::Record& record) {
  if (record.type == wal::RecordType::kTermStart &&
      wal_.get_term_at(record.end_lsn) > get_state_as_applier().get_term()) {
    get_state_as_applier().mark_superseded(record.start_lsn);
  }
  if (record.type == wal::RecordType::kTermStart && record.end_lsn > applier_->get_stored_lsn() &&
      get_history_epoch(wal_.get_term_at(record.end_lsn)) >
          get_history_epoch(wal_.get_term_at(record.start_lsn))) {
    publish_snapshot(record.start_lsn);
    applier_->prepare_history_loss();
  }
  applier_->apply_record(record);
  if (injection::reach_point("slow_apply")) {
    runtime::sleep_for(100ms, runtime::Interrupts::kNone);
  }
  // The records after a commit look for its staged mutations in the store.
  // Readers must hide a version before the ingester writes it.
  if (record.type == wal::RecordType::kCommit || applier_->get_batch_size() >= kMaxBatchSize ||
      (record.type == wal::RecordType::kChunk &&
       applier_->list_hidden_versions() != read_as_only_writer(snapshot_)->hidden_versions)) {
    publish_snapshot(record.end_lsn);
  }
  if (record.type == wal::RecordType::kChunk &&
      applier_->get_overlays().size() > kMaxOverlayCount &&
      !injection::is_held("overlay_before_drain")) {
    publish_snapshot(record.end_lsn);
    applier_->drain_overlay_slice();
    applier_->drain_overlay_slice();
  }
}

void Database::retain_storage(catalog::StorageId storage_id, Lsn lsn) {
  if (lsn > applier_->get_stored_lsn() && applier_->get_catalog()->find_storage_owner(storage_id)) {
    applier_->get_value_reclaimer().retain_storage(storage_id, lsn);
  }
}

TimePoint Database::drain_overlays() {
  constexpr Duration kBacklogRetryInterval = 10ms;
  if (!applier_->has_undrained_keys()) {
    return kNoDeadline;
  }
  if (store_.is_backlogged() || injection::reach_point("overlay_before_drain")) {
    return make_deadline(kBacklogRetryInterval);
  }
  applier_->drain_overlay_slice();
  replace_snapshot(applier_->get_stored_lsn());
  return get_monotonic_time();
}

TimePoint Database::reclaim_values() {
  constexpr Duration kReleasePollInterval = 200ms;
  if (!get_value_reclaimer().has_pending_work()) {
    return kNoDeadline;
  }
  if (!applier_->reclaim_value_slice()) {
    return make_deadline(kReleasePollInterval);
  }
  replace_snapshot(applier_->get_stored_lsn());  // The previous one would keep the erased values.
  return get_monotonic_time();
}

ValueReclaimer& Database::get_value_reclaimer() { return applier_->get_value_reclaimer(); }

NotificationHub& Database::get_notification_hub() { return applier_->get_notification_hub(); }

std::optional<Lsn> Database::read_newest_value(std::string_view key, std::string& value) const {
  if (has_overlays_) [[unlikely]] {
    const SnapshotPtr snapshot = get_snapshot();
    // An overlay can still have the patches of a storage whose rows have been erased.
    if (std::ranges::any_of(snapshot->overlays,
                            [&](const Overlay& overlay) { return overlay.may_contain(key); }) &&
        snapshot->catalog->find_storage_owner(get_storage_id(key))) {
      return read_value(store_, *snapshot, key, value);
    }
  }
  const uint64_t change_count = hidden_change_count_;
  const std::optional<Lsn> lsn = store_.read_value(nullptr, key, value);
  if (lsn && ((hidden_lsn_mask_ & get_lsn_bit(*lsn)) != 0 || change_count != hidden_change_count_))
      [[unlikely]] {
    return read_value(store_, *get_snapshot(), key, value);
  }
  return lsn;
}

void Database::publish_snapshot(Lsn lsn) {
  runtime::pause_at_injection_point("replay_before_publication");
  if (applier_->write_batch(lsn)) {
    replace_snapshot(lsn);
    get_state_as_applier().get_key_update_log().discard_updates(lsn);
    get_state_as_applier().get_exclusive_update_log().discard_updates(lsn);
    get_notification_hub().publish_notifications();
  }
  if (const Term term = wal_.get_term_at(lsn); term > get_state_as_applier().get_term()) {
    change_term(term);
  }
  applied_watermark_.advance_to(lsn);
  get_state_as_applier().publish_lsn(lsn);
}

void Database::replace_snapshot(Lsn lsn) {
  SnapshotPtr snapshot = std::make_shared<const Snapshot>(
      Snapshot{lsn, store_.create_snapshot(), applier_->get_catalog(), applier_->get_overlays(),
               applier_->list_hidden_versions()});
  const LockGuard guard(mutex_);
  snapshot_.swap(snapshot);  // The previous one is released after the mutex.
  snapshot_address_ = snapshot_.get();
  catalog_version_ = snapshot_->catalog->get_version();
  publications_id_ = snapshot_->catalog->get_publications_id();
  has_overlays_ = !snapshot_->overlays.empty();
  if (snapshot == nullptr || snapshot->hidden_versions != snapshot_->hidden_versions) [[unlikely]] {
    uint64_t mask = 0;
    for (const HiddenVersion& version : snapshot_->hidden_versions) {
      mask |= get_lsn_bit(version.lsn);
    }
    ++hidden_change_count_;
    hidden_lsn_mask_ = mask;
  }
  if (!snapshot_->overlays.empty()) {
    chunked_commit_lsn_ = snapshot_->overlays.back().commit_lsn;
  }
}

void Database::change_term(Term term) {
  const wal::TermHistory history = wal_.get_term_history();
  const auto next_term = std::ranges::upper_bound(
      history.get_entries(), get_state_as_applier().get_term(), {}, &wal::TermHistory::Entry::term);
  WALSHIFT_CHECK(next_term != history.get_entries().end());
  get_state_as_applier().end_term(next_term->start_lsn);
  auto state =
      std::make_shared<PrimaryState>(term, wal_, store_, spill_directory_, standby_lag_source_);
  const LockGuard guard(mutex_);
  primary_state_.swap(state);
}

std::shared_ptr<PrimaryState> Database::find_primary_state(Term term) const {
  const LockGuard guard(mutex_);
  return primary_state_->get_term() == term ? primary_state_ : nullptr;
}

void Database::announce_slot_creation(Term term) {
  if (const std::shared_ptr<PrimaryState> state = find_primary_state(term)) {
    state->get_publication_events().announce_slot_creation();
  }
}

Lsn Database::find_outdated_write(Term term, Lsn minimum_lsn) const {
  const std::shared_ptr<PrimaryState> state = find_primary_state(term);
  return state ? state->get_publication_events().find_outdated_write(minimum_lsn) : kMaxLsn;
}

SnapshotPtr Database::get_snapshot() const {
  const LockGuard guard(mutex_);
  return snapshot_;
}

Lsn Database::wait_for_committed_lsn() const {
  const runtime::WaitScope scope(runtime::WaitEvent::kCommitDependency);
  applied_watermark_.wait_for(commit_watermark_->get_lsn());
  return applied_watermark_.get_lsn();
}

catalog::CatalogPtr Database::wait_for_committed_catalog() const {
  UniqueLock lock(mutex_);
  const bool should_wait = primary_state_->may_have_unpublished_catalog();
  lock.unlock();
  if (should_wait) {
    wait_for_committed_lsn();
  }
  return get_catalog();
}

std::set<Oid> Database::list_formerly_filtered_tables() const {
  const LockGuard guard(mutex_);
  return formerly_filtered_table_oids_;
}

void Database::add_formerly_filtered_tables(const catalog::Catalog& catalog) {
  const LockGuard guard(mutex_);
  for (const auto& [oid, publication] : catalog.get_publications()) {
    for (const catalog::PublicationTable& entry : publication->tables) {
      if (!entry.row_filter.empty()) {
        formerly_filtered_table_oids_.insert(entry.table_oid);
      }
    }
  }
}

uint64_t Database::estimate_storage_size(catalog::StorageId storage_id) const {
  return store_.estimate_size(storage::make_prefix_range(make_storage_prefix(storage_id)));
}

const StatisticsRegistry& Database::get_statistics() const { return applier_->get_statistics(); }

void Database::publish_statistics(Term term, const catalog::TableStatistics& statistics) {
  const std::shared_ptr<PrimaryState> state = find_primary_state(term);
  if (state == nullptr) {
    throw_term_ended(term);
  }
  state->wait_until_visible(
      *state->append_record(wal::RecordType::kStatistics, catalog::encode_statistics(statistics)));
}

void Database::discard_catalog_history(Lsn lsn) {
  catalog_history_.prepare_discard(lsn);  // Commits would wait for the applier to do that.
  applier_->request_history_discard(lsn, wal_.get_cluster_version_at(lsn));
}

std::shared_ptr<const ExportedSnapshot> Database::export_snapshot(SnapshotPtr snapshot) {
  // A random name cannot select another snapshot after a client reconnects to another node.
  const uint64_t number = generate_random_number();
  auto exported = std::make_shared<const ExportedSnapshot>(ExportedSnapshot{
      fmt::format("{:08X}-{:08X}-1", number >> 32, number & UINT32_MAX), std::move(snapshot)});
  const LockGuard guard(mutex_);
  std::erase_if(exported_snapshots_, [](const auto& entry) { return entry.second.expired(); });
  exported_snapshots_[exported->name] = exported;
  return exported;
}

SnapshotPtr Database::find_exported_snapshot(const std::string& name) const {
  UniqueLock guard(mutex_);
  const auto found = exported_snapshots_.find(name);
  const auto exported = found == exported_snapshots_.end() ? nullptr : found->second.lock();
  guard.unlock();
  if (exported == nullptr) {
    throw Error(sql_state::kUndefinedObject, "snapshot \"{}\" does not exist", name);
  }
  return exported->snapshot;
}

}  // namespace walshift::transaction
