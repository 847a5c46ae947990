#include "node/node.h"

#include "common/arithmetic.h"
#include "common/corruption.h"
#include "common/log.h"
#include "node/archiver.h"
#include "node/backup_label.h"
#include "node/cache_warmer.h"
#include "node/disk_space.h"
#include "node/initialization_marker.h"
#include "node/integrity_scanner.h"
#include "node/quarantine.h"
#include "node/range_repairer.h"
#include "node/standby_credit.h"
#include "node/successor_lag.h"
#include "replication/problems.h"
#include "replication/reseed.h"
#include "replication/vote_file.h"
#include "runtime/background_job.h"
#include "storage/read_timer.h"
#include "storage/repaired_ranges.h"
#include "storage/retrying_file.h"
#include "storage/verification.h"

namespace walshift::node {
namespace {

// It lasts only until the node reopens, because the peers may be unhealthy at a later start.
std::atomic<bool> is_store_discarded = false;

// With fewer than three members, the others cannot elect a primary to recover from.
bool can_recover_from_peers(const NodeOptions& options) {
  size_t member_count = options.replication.members.size();
  try {
    const auto history = wal::TermHistory::load(get_wal_directory(options.directory));
    if (const auto& records = history.get_memberships(); !records.empty()) {
      const consensus::Membership membership = consensus::decode_membership(records.back().payload);
      if (membership.has_non_voter(options.replication.node_id)) {
        return true;
      }
      member_count =
          std::ranges::count_if(membership.members, std::not_fn(&consensus::Member::is_non_voter));
    }
  } catch (const Error& error) {
    log_warning("{}; assuming the configured members", error.what());
  }
  return member_count >= 3;
}

bool is_primary_forced(const Path& directory) {
  try {
    return replication::load_vote_file(directory).is_primary_forced;
  } catch (const Error&) {
    return false;
  }
}

bool try_quarantine_records(const NodeOptions& options, Lsn end_lsn) {
  const bool can_truncate =
      (can_recover_from_peers(options) || is_primary_forced(options.directory)) &&
      storage::read_applied_lsn(get_store_directory(options.directory)) <= end_lsn;
  if (can_truncate) {
    quarantine_wal(options.directory, end_lsn);
  }
  return can_truncate;
}

wal::WalOptions make_wal_options(const NodeOptions& options, Lsn redo_lsn) {
  return {.directory = get_wal_directory(options.directory),
          .redo_lsn = redo_lsn,
          .try_quarantine_records = std::bind_front(try_quarantine_records, std::cref(options))};
}

storage::StoreOptions make_store_options(const NodeOptions& options, Lsn redo_lsn,
                                         const wal::Wal& wal,
                                         std::shared_ptr<disk::Ledger> disk_ledger) {
  return {.directory = get_store_directory(options.directory),
          .min_applied_lsn = redo_lsn == wal::kFirstLsn ? kInvalidLsn : redo_lsn,
          .wait_for_wal = [&wal] { wal.wait_for_replayed_records(); },
          .has_version_4 =
              [&wal](Lsn lsn) { return wal.get_cluster_version_at(lsn) >= kFormatVersion4; },
          .can_repair_from_peers = can_recover_from_peers(options),
          .disk_ledger = std::move(disk_ledger),
          .disk_capacity = get_disk_space(options.directory).capacity};
}

}  // namespace

namespace {

// Exceeds the time from the loss of a primary to the election of its successor.
constexpr Duration kFailoverTimeout = 2s;

// A reseeded node gets this much WAL for the sake of other members that lag.
constexpr uint64_t kMaxSeededPeerWalSize = uint64_t{4} << 30;

Lsn verify_replay_range(Lsn oldest_lsn, Lsn end_lsn, Lsn applied_lsn, Lsn redo_lsn) {
  const Lsn stored_lsn = std::max(applied_lsn, wal::kFirstLsn);
  if (oldest_lsn > redo_lsn || redo_lsn > stored_lsn || stored_lsn > end_lsn) {
    throw Error(
        sql_state::kDataCorrupted,
        "cannot recover from redo_lsn {}: the row store is at {} and the WAL spans {} to {}",
        format_lsn(redo_lsn), format_lsn(stored_lsn), format_lsn(oldest_lsn), format_lsn(end_lsn));
  }
  return stored_lsn;
}

}  // namespace

Lsn verify_recovery_state(wal::Wal& wal, const storage::Store& store, Lsn redo_lsn) {
  const auto verify_lsn = [&](Lsn lsn) {
    return verify_replay_range(wal.get_retention().get_oldest_lsn(),
                               wal.get_flush_watermark().get_lsn(), lsn, redo_lsn);
  };
  return verify_lsn(
      std::max(verify_lsn(store.get_applied_lsn()), store.get_repaired_ranges().get_max_lsn()));
}

void check_recovery_files(const Path& directory) {
  const Path wal_directory = get_wal_directory(directory);
  const Lsn redo_lsn = read_control(directory).value().checkpoint.redo_lsn;
  wal::load_term_history(wal_directory);
  const wal::LogExtent extent = wal::inspect_log(wal_directory, redo_lsn);
  verify_replay_range(extent.oldest_lsn, extent.end_lsn,
                      storage::read_applied_lsn(get_store_directory(directory)), redo_lsn);
}

std::string_view get_role_name(Role role) {
  switch (role) {
    case Role::kRecovering:
      return "recovering";
    case Role::kStandby:
      return "standby";
    case Role::kPrimary:
      return "primary";
  }
}

Node::Node(NodeOptions options)
    : options_(std::move(options)),
      directory_(options_.directory, options_.replication.system_identifier,
                 options_.replication.node_id),
      initial_checkpoint_(directory_.load_checkpoint()),
      disk_ledger_(
          std::make_shared<disk::Ledger>([this] { return get_disk_space(options_.directory); })),
      wal_(make_wal_options(options_, initial_checkpoint_.redo_lsn)),
      store_(transaction::open_store(
          make_store_options(options_, initial_checkpoint_.redo_lsn, wal_, disk_ledger_))),
      redo_end_lsn_(verify_recovery_state(wal_, *store_, initial_checkpoint_.redo_lsn)),
      database_(wal_, *store_, make_spill_options()),
      replicator_(make_replication_options(), wal_, *this),
      cache_warmer_(std::make_unique<CacheWarmer>(store_->get_hot_set(), replicator_,
                                                  database_.get_applied_watermark())),
      archiver_(std::make_unique<Archiver>(get_system_identifier(), wal_, replicator_)),
      scanner_(std::make_unique<IntegrityScanner>(options_.directory, wal_, *store_)),
      slot_service_({.node_id = options_.replication.node_id,
                     .directory = options_.directory,
                     .disk_ledger = disk_ledger_,
                     .limits = options_.slot_limits,
                     .checkpoint_state = initial_checkpoint_.slot_state,
                     .is_seeded = directory_.is_seeded(),
                     .on_writable = [this](Term term) { set_writable_term(term); },
                     .on_session_signal = options_.on_session_signal},
                    wal_, database_, replicator_) {}

Node::~Node() { stop(); }

transaction::SpillOptions Node::make_spill_options() const {
  transaction::SpillOptions options = options_.spill;
  options.directory = options_.directory / "spill";
  options.get_usable_disk_size = [this] { return disk_ledger_->measure_usable_size(); };
  options.check_standby_disk_space = [this](uint64_t logged_size, uint64_t expected_size) {
    check_standby_space(replicator_.get_status(), slot_service_.has_valid_cluster_slot(),
                        wal_.get_insert_watermark().get_lsn(), logged_size, expected_size);
  };
  return options;
}

replication::Options Node::make_replication_options() {
  replication::Options options = options_.replication;
  options.directory = options_.directory;
  options.committed_lsn = redo_end_lsn_;
  options.disk_ledger = disk_ledger_.get();
  options.get_read_wait_start = storage::get_oldest_read_start;
  options.has_cold_caches = [this] { return cache_warmer_->is_cold(); };
  if (!options_.can_create_cluster) {
    prevent_cluster_creation(options_.directory);
  } else if (wal_.get_flush_position().term == 0) {
    permit_cluster_creation(options_.directory);
  }
  return options;
}

void Node::record_initialization() const {
  try {
    if (!options_.initialization_marker_path.empty()) {
      write_initialization_marker(options_.initialization_marker_path);
    }
  } catch (const Error& error) {
    if (options_.can_create_cluster) {
      log_fatal("cannot record that the cluster has data: {}", error.what());
    }
  }
}

void Node::start() {
  runtime::BackgroundJob([] {}).finish();  // The I/O pool keeps this thread.
  if (wal_.get_flush_position().term > 0) {
    record_initialization();
  }
  database_.set_commit_watermark(replicator_.get_commit_watermark());
  database_.set_lease_waiter(
      [this](Term term) { return replicator_.wait_for_lease() && get_writable_term() == term; });
  database_.set_standby_lag_source([this] {
    return compute_successor_lag(replicator_.get_status(),
                                 database_.get_applied_watermark().get_history(),
                                 get_monotonic_time());
  });
  log_info("recovery starts at {}; the WAL ends at {}", format_lsn(initial_checkpoint_.redo_lsn),
           format_lsn(wal_.get_flush_watermark().get_lsn()));
  replayer_.emplace(initial_checkpoint_, wal_, replicator_.get_commit_watermark(), database_,
                    slot_service_);
  checkpointer_.emplace(options_.checkpoint, directory_, wal_, *store_, database_, slot_service_,
                        *replayer_);
  archiver_->set_directory(options_.disk.archive_directory);
  disk_monitor_.emplace(options_, *this, *store_, *replayer_, *checkpointer_);
  replicator_.start();
  slot_service_.start();
  cache_warmer_->start();
  scanner_->start(options_.disk.scan_rate);
}

void Node::stop() {
  storage::set_waiting_for_space(false);
  cache_warmer_->stop();
  disk_monitor_.reset();
  repairer_.reset();
  archiver_->stop();
  scanner_->stop();
  checkpointer_.reset();
  if (replayer_) {
    replayer_->stop();
  }
  slot_service_.stop();
  replicator_.stop();
}

void Node::set_disk_options(const DiskOptions& options) {
  archiver_->set_directory(options.archive_directory);
  disk_monitor_->set_max_peer_wal_keep_size(options.max_peer_wal_keep_size);
  scanner_->set_rate(options.scan_rate);
}

Role Node::get_role() const {
  if (get_writable_term() != 0) {
    return Role::kPrimary;
  }
  if (has_checksum_failure() || replicator_.is_reseeding() ||
      (!replicator_.is_non_voter() && slot_service_.lacks_slot_wal() &&
       !slot_service_.is_waiting_for_members())) {
    return Role::kRecovering;
  }
  const Lsn required_lsn =
      std::max(redo_end_lsn_, replicator_.get_catch_up_lsn().value_or(kMaxLsn));
  return database_.get_applied_watermark().get_lsn() >= required_lsn && !replayer_->has_failed()
             ? Role::kStandby
             : Role::kRecovering;
}

std::vector<Problem> Node::list_problems() const {
  std::vector<Problem> problems = replicator_.get_status().problems;
  if (!options_.can_create_cluster && wal_.get_flush_position().term == 0 &&
      !has_recent_primary()) {
    problems.push_back(
        {"no_data",
         fmt::format("data_directory \"{}\" has no data, and there is no primary to copy "
                     "it from; mount its volume, or start the nodes that have the data",
                     options_.directory.native())});
  }
  if (wal_.is_out_of_space()) {
    problems.push_back(
        {"disk_full", fmt::format("the disk of \"{}\" is full, so this node cannot accept writes "
                                  "as the primary; free space on it",
                                  options_.directory.native())});
  }
  // `cluster up` gives up on a recovering node that has a problem.
  if (const auto problem = archiver_->find_problem(); problem && get_role() != Role::kRecovering) {
    problems.push_back(*problem);
  }
  const LockGuard lock(problem_mutex_);
  // Without a quorum every statement fails, including those of migrations and subscriptions.
  const bool has_quorum = std::ranges::count(problems, replication::describe_missing_quorum()) == 0;
  for (const std::optional<Problem>& problem :
       {migration_problem_, subscription_problem_, relay_problem_}) {
    if (problem && has_quorum) {
      problems.push_back(*problem);
    }
  }
  if (!has_checksum_failure() && replayer_->has_failed()) {
    problems.push_back({"replay_failed",
                        fmt::format("replay has stopped: {}; run \"walshift wal verify\" on every "
                                    "node, and replace the directories that fail",
                                    replayer_->get_failure())});
  }
  // A standby replaces corrupt data by itself, and so does a primary that has a successor.
  if (has_checksum_failure() && replicator_.get_status().leadership.is_primary) {
    problems.push_back({"corrupt_data",
                        "stored data is corrupt or missing, and no standby has become the primary; "
                        "start the other nodes, or restore a backup"});
  }
  return problems;
}

void Node::set_migration_problem(std::optional<Problem> problem) {
  const LockGuard lock(problem_mutex_);
  // The server logs only the first message of a problem.
  if (problem && migration_problem_ && problem != migration_problem_) {
    log_warning("problem {}: {}", problem->code, problem->message);
  }
  migration_problem_ = std::move(problem);
}

void Node::set_subscription_problem(std::optional<Problem> problem) {
  const LockGuard lock(problem_mutex_);
  subscription_problem_ = std::move(problem);
}

void Node::set_relay_problem(std::optional<Problem> problem) {
  const LockGuard lock(problem_mutex_);
  relay_problem_ = std::move(problem);
}

bool Node::has_recent_primary() const {
  return get_monotonic_time() < recent_primary_expiry_.load();
}

bool Node::would_promotion_stop_writes() const {
  return wal_.is_out_of_space() && !replicator_.get_status().is_primary_disk_full;
}

void Node::check_promotion() const {
  if (replicator_.is_non_voter()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot promote this node: it is a non-voter")
        .with_hint("Give it a vote with walshift cluster alter-node --voting.");
  }
  if (would_promotion_stop_writes()) {
    throw Error(sql_state::kDiskFull, "cannot promote this node: the disk of \"{}\" is full",
                options_.directory.native());
  }
}

bool Node::promote(TimePoint deadline) {
  if (would_promotion_stop_writes()) {
    return false;
  }
  cache_warmer_->prepare_promotion(deadline);
  return replicator_.promote(deadline);
}

void Node::start_repair() {
  try {
    repairer_ = std::make_unique<RangeRepairer>(*this, options_.on_reopen_required);
  } catch (const Error& error) {
    log_warning("{}; the node will replace its corrupt data with a copy from a peer", error.what());
    replicator_.request_reseed();
  }
}

void Node::run_checkpoint() {
  slot_service_.prepare_checkpoint();
  runtime::run_blocking([this] { checkpointer_->take_checkpoint(); });
}

void Node::set_writable_term(Term term) {
  if (writable_term_.exchange(term) != term && options_.on_writable_term_changed) {
    options_.on_writable_term_changed();
  }
}

void Node::on_leadership_changed(const replication::Leadership& leadership) {
  won_election_count_ += leadership.is_primary ? 1 : 0;
  if (leadership.primary_id == kNoNode) {
    recent_primary_expiry_ =
        std::min(recent_primary_expiry_.load(), make_deadline(kFailoverTimeout));
  } else if (recent_primary_expiry_.exchange(kNoDeadline) == TimePoint()) {
    record_initialization();  // Before the cluster's first write.
  }
  // After this call the slot service can no longer enable writes for an earlier term.
  slot_service_.on_leadership_changed(leadership);
  if (Term term = writable_term_;
      term != 0 && (!leadership.is_primary || term != leadership.term)) {
    set_writable_term(0);
  }
}

void Node::on_message_received(NodeId, std::string_view payload) {
  slot_service_.on_message_received(payload);
}

void Node::on_hot_set_message_received(NodeId sender_id, std::string_view payload) {
  cache_warmer_->receive_message(sender_id, payload);
}

consensus::ReplayProgress Node::get_replay_progress() const {
  return {database_.get_applied_watermark().get_lsn(),
          replayer_->get_record_count() + store_->get_write_step_count()};
}

Lsn Node::find_seed_start_lsn(NodeId recipient_id) {
  const Lsn required_lsn =
      std::min(slot_service_.get_retained_lsn(), directory_.load_checkpoint().redo_lsn);
  if (recipient_id == kNoNode) {
    // The times of the next lean commits are relative to the last time record.
    return std::min(required_lsn,
                    wal_.needs_commit_times() ? replayer_->get_time_record_lsn() : kMaxLsn);
  }
  return std::min(
      {required_lsn, archiver_->find_cluster_required_lsn(replicator_.get_status()),
       subtract_saturating(wal_.get_flush_watermark().get_lsn(), kMaxSeededPeerWalSize)});
}

// The checkpoint is read first, so the seed is what a crash of this node would leave.
void Node::export_seed(const Path& output_directory, NodeId recipient_id) {
  // The recipient would invalidate the slot. The primary has that WAL, or invalidates the slot
  // itself.
  if (const replication::Leadership leadership = replicator_.get_status().leadership;
      !leadership.is_primary && leadership.primary_id != kNoNode &&
      slot_service_.lacks_slot_wal()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot send a seed: this node lacks WAL that a replication slot needs");
  }
  write_control(output_directory, {options_.replication.system_identifier, recipient_id,
                                   directory_.load_checkpoint()});
  store_->export_checkpoint(get_store_directory(output_directory));
}

Lsn Node::find_seed_start(Lsn corrupt_lsn) {
  Lsn start_lsn = directory_.load_checkpoint().redo_lsn;
  if (start_lsn <= corrupt_lsn) {
    is_checkpoint_required_ = true;
    throw Error(sql_state::kDataCorrupted,
                "a seed needs a checkpoint after the corrupt WAL record at {}, but redo_lsn is {}",
                format_lsn(corrupt_lsn), format_lsn(start_lsn));
  }
  for (const slot::Slot& slot : slot_service_.list_applied_slots()) {
    if (slot.needs_wal() && slot.restart_lsn > corrupt_lsn) {
      start_lsn = std::min(start_lsn, slot.restart_lsn);
    }
  }
  return start_lsn;
}

void Node::verify_seed_file(const Path& path) { storage::verify_store_file(path); }

// A parity file's fingerprint needs its table file, which may not be there.
std::optional<uint64_t> Node::compute_fingerprint(const Path& directory,
                                                  const Path& relative_path) const {
  return relative_path.extension() == ".sst" ? compute_file_fingerprint(directory, relative_path)
                                             : std::nullopt;
}

std::optional<disk::Reservation> Node::reserve_seed_space(uint64_t size, bool can_discard) {
  if (size > disk_ledger_->measure_usable_size(disk::Use::kSeed) && can_discard) {
    remove_quarantined_stores(options_.directory);
  }
  const uint64_t usable_size = disk_ledger_->measure_usable_size(disk::Use::kSeed);
  if (size <= usable_size) {
    return disk_ledger_->reserve_space(disk::Use::kSeed, size);
  }
  uint64_t store_size = 0;
  for (const auto& [path, file_size] : replication::list_file_sizes(store_->get_directory())) {
    store_size += file_size;
  }
  if (size > usable_size + store_size || !can_recover_from_peers(options_)) {
    throw Error(
        sql_state::kDiskFull,
        "a seed needs {} bytes, but the disk of \"{}\" has {} usable bytes and a row store of {}",
        size, options_.directory.native(), usable_size, store_size);
  }
  return std::nullopt;
}

void Node::discard_store() {
  is_store_discarded = true;
  options_.on_reopen_required();
}

void Node::send_key_range(replication::Channel& channel) { node::send_key_range(channel, *this); }

std::unique_ptr<Node> open_node(const NodeOptions& options) {
  if (is_store_discarded.exchange(false)) {
    quarantine_data(options.directory);
    remove_quarantined_stores(options.directory);
  }
  try {
    clear_checksum_failure();
    return std::make_unique<Node>(options);
  } catch (const Error& error) {
    if (error.get_state() != sql_state::kDataCorrupted) {
      throw;
    }
    if (is_primary_forced(options.directory)) {
      throw Error(error).with_hint("A forced or restored node has no peer to recover from.");
    }
    if (!can_recover_from_peers(options)) {
      throw Error(error).with_hint(
          "With fewer than three members, a node keeps its corrupt files. Restore them or a "
          "backup. For corrupt WAL, \"walshift cluster force-primary\" continues without the "
          "later commits.");
    }
    log_warning("{}", error.what());
  }
  quarantine_data(options.directory);
  clear_checksum_failure();
  return std::make_unique<Node>(options);
}

}  // namespace walshift::node
