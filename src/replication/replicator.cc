#include "replication/replicator.h"

#include <algorithm>

#include "common/arithmetic.h"
#include "common/crypto.h"
#include "common/log.h"
#include "common/mutex.h"
#include "replication/boot_state_file.h"
#include "replication/commit_file.h"
#include "replication/failure_log.h"
#include "replication/local_environment.h"
#include "replication/messenger.h"
#include "replication/parallel_seed.h"
#include "replication/peer_acceptor.h"
#include "replication/peer_network.h"
#include "replication/problem_detector.h"
#include "replication/receiver.h"
#include "replication/seed_server.h"
#include "runtime/time_slice.h"

namespace walshift::replication {
namespace {

constexpr Duration kMembershipChangeTimeout = 10s;
constexpr Duration kCommitSaveInterval = 1s;

consensus::Configuration make_configuration(const Options& options, uint64_t random_seed) {
  validate_options(options);
  return {options.node_id, options.members, options.heartbeat_interval, options.election_timeout,
          random_seed};
}

}  // namespace

// Drives Consensus on one event loop, which also runs every peer connection. Other threads only
// read what that loop publishes, and post work to it.
class Replicator::Implementation final : public LocalEnvironment {
 public:
  Implementation(Options options, wal::Wal& wal, Listener& listener)
      : LocalEnvironment(std::move(options), wal, listener),
        commit_file_(options_.directory, wal),
        commit_watermark_(std::min(std::max(options_.committed_lsn, commit_file_.get_lsn()),
                                   wal.get_flush_position().lsn),
                          std::make_unique<runtime::LsnHistory>()),
        peer_hold_(wal.get_retention().acquire_oldest_hold("the peers")),
        address_verifier_(loop_, options_, incarnation_),
        acceptor_(loop_, configured_address_, options_, incarnation_, address_verifier_,
                  std::bind_front(&Implementation::serve_channel, this)),
        boot_state_file_(options_, wal),
        consensus_(make_configuration(options_, incarnation_), *this,
                   boot_state_file_.get_boot_state(), load_durable_state(commit_file_),
                   commit_watermark_.get_lsn(), get_monotonic_time()),
        network_(loop_, options_, incarnation_,
                 {std::bind_front(&Implementation::handle_connection_change, this),
                  std::bind_front(&Implementation::handle_control_frame, this)}),
        receiver_(loop_, options_, incarnation_, wal, listener, consensus_) {
    options_.get_cluster_version = [&wal] { return wal.get_cluster_version(); };
    initial_options_ = options_;
    publish_membership();
  }

 private:
  friend class Replicator;

  const Status& get_status_on_loop() const { return read_as_only_writer(status_); }

  void start() {
    loop_.post(runtime::request_short_time_slice);
    loop_.spawn([this] { run_timer(); });
    loop_.spawn([this] { acceptor_.accept_connections(); });
    network_.start();
    loop_.spawn([this] { verify_own_address(); });
    loop_.spawn([this] { run_commit_saver(); });
  }

  void stop() {
    is_stopping_ = true;
    loop_.stop();
    wal_.end_term();
    if (const auto lsn = find_unsaved_commit_lsn()) {
      commit_file_.save_lsn(*lsn);
    }
    const LockGuard lock(mutex_);
    lease_expiry_ = consensus::kNever;
    status_.leadership = {.term = status_.leadership.term};
    is_stopped_ = true;
    status_changed_.notify_all();
  }

  // consensus::Environment

  consensus::LinkQuality get_link_quality(NodeId peer_id) const override {
    return network_.get_link_quality(peer_id);
  }
  void publish_commit_lsn(Lsn commit_lsn) override { commit_watermark_.advance_to(commit_lsn); }

  void truncate_log(Lsn end_lsn) override {
    LocalEnvironment::truncate_log(end_lsn);
    handled_flush_lsn_ = kInvalidLsn;
    timer_task_->unpark();  // Its flush alarm refers to the removed tail.
  }

  void send_message(NodeId recipient_id, consensus::Message message) override {
    messenger_.send_consensus_message(recipient_id, message);
  }

  void publish_lease_expiry(TimePoint lease_expiry) override {
    const LockGuard lock(mutex_);
    lease_expiry_ = lease_expiry;
    status_changed_.notify_all();
  }

  // Events

  void run_timer() {
    timer_task_ = runtime::Task::get_current().shared_from_this();
    while (true) {
      timer_task_->check_interrupts();
      timer_deadline_ = consensus::kNever;
      const Lsn flush_lsn = wal_.get_flush_watermark().get_lsn();
      const TimePoint now = get_monotonic_time();
      if (std::exchange(handled_flush_lsn_, flush_lsn) != flush_lsn) {
        consensus_.handle_flush(now);
      }
      consensus_.handle_timer(now);
      publish_changes();
      timer_deadline_ = consensus_.get_timer_deadline();
      const runtime::Watermark::Alarm flush_alarm(wal_.get_flush_watermark(), flush_lsn + 1);
      timer_task_->park(timer_deadline_);
    }
  }

  std::optional<Lsn> find_unsaved_commit_lsn() const {
    const Lsn lsn = std::min(commit_watermark_.get_lsn(), wal_.get_flush_watermark().get_lsn());
    return lsn > std::max(commit_file_.get_lsn(), wal::kFirstLsn) ? std::optional(lsn)
                                                                  : std::nullopt;
  }

  void run_commit_saver() {
    while (true) {
      if (const auto lsn = find_unsaved_commit_lsn()) {
        runtime::run_blocking([&] { commit_file_.save_lsn(*lsn); });
      }
      runtime::sleep_for(kCommitSaveInterval);
    }
  }

  // A copy of a member's directory contacts no peer. The two addresses can also differ by spelling
  // or by forwarding.
  void verify_own_address() {
    update_contacts();
    FailureLog failure_log;
    const Member member = get_member(options_, options_.node_id);
    while (member.peer_address != configured_address_ && options_.members.size() > 1) {
      try {
        address_verifier_.verify_process(member.id, incarnation_);
        break;
      } catch (const Error& error) {
        failure_log.report_failure("connecting to this member's own address", error);
      }
      problem_detector_.set_address_problem(describe_address_mismatch(member, configured_address_));
      publish_problems();
      runtime::sleep_for(options_.election_timeout);
    }
    problem_detector_.set_address_problem(std::nullopt);
    is_own_address_verified_ = true;
    update_contacts();
  }

  void serve_channel(Channel& channel) {
    switch (channel.get_purpose()) {
      case ChannelPurpose::kIdentity:
        return;
      case ChannelPurpose::kControl:
        return network_.serve_channel(std::move(channel));
      case ChannelPurpose::kWalStream:
        return send_wal_stream(channel, wal_, commit_watermark_, stream_pacer_,
                               options_.election_timeout, sent_streams_[channel.get_peer_id()]);
      case ChannelPurpose::kKeyRange:
        return listener_.send_key_range(channel);
      case ChannelPurpose::kSeedFiles:
        return send_seed_files(channel, initial_options_, listener_);
      case ChannelPurpose::kSeed:
        return seed_server_.serve_seed(channel);
    }
  }

  void handle_connection_change(const Channel& channel, bool is_connected) {
    const NodeId peer_id = channel.get_peer_id();
    peer_incarnations_[peer_id] = channel.get_peer_incarnation();
    consensus_.set_peer_version(peer_id, channel.get_version());
    if (is_connected) {
      messenger_.send_client_address(peer_id);
    }
    consensus_.handle_connection_change(peer_id, is_connected, get_monotonic_time());
    publish_changes();
  }

  void handle_control_frame(NodeId peer_id, std::string_view frame) {
    const std::optional<consensus::Message> message = messenger_.receive_frame(peer_id, frame);
    if (!message) {
      return;
    }
    const TimePoint now = get_monotonic_time();
    consensus_.handle_message(peer_id, *message, now);
    if (consensus_.is_primary() && consensus_.get_membership().find_member(peer_id) != nullptr) {
      const auto& report = consensus_.get_member_state(peer_id).progress.acknowledgment;
      stream_pacer_.record_acknowledgment(
          peer_id, report.flush_position.lsn,
          report.is_voter && consensus_.get_topology().is_counted_receiver(peer_id), now);
    }
    publish_changes();
  }

  // Runs `function` in a coroutine of the loop, and blocks the calling task until it ends.
  void run_on_loop(std::function<void()> function) {
    const auto result = std::make_shared<std::optional<std::exception_ptr>>();
    loop_.spawn([this, result, function = std::move(function)] {
      std::exception_ptr exception;
      try {
        function();
      } catch (const Error&) {
        exception = std::current_exception();
      }
      const LockGuard lock(mutex_);
      *result = std::move(exception);
      status_changed_.notify_all();
    });
    UniqueLock lock(mutex_);
    status_changed_.wait_until(lock, [&] { return result->has_value(); });
    if (**result) {
      // Leaves no reference in the loop: ThreadSanitizer does not see libstdc++'s reference count.
      std::rethrow_exception(std::exchange(**result, nullptr));
    }
  }

  // Blocks the calling task until the records of `change` have committed.
  void change_membership(std::function<void(TimePoint now)> change) {
    run_on_loop([this, change = std::move(change)] { run_membership_change(change); });
  }

  void run_membership_change(const std::function<void(TimePoint now)>& change) {
    const Leadership leadership = get_status_on_loop().leadership;
    if (!leadership.is_primary) {
      throw Error(sql_state::kReadOnlySqlTransaction, "only the primary can change the membership");
    }
    const auto wait_for_committed_membership = [&](SqlState state, std::string_view message) {
      const TimePoint deadline = make_deadline(kMembershipChangeTimeout);
      while (!consensus_.can_change_membership(get_monotonic_time())) {
        runtime::sleep_for(options_.heartbeat_interval / 20);
        if (get_status_on_loop().leadership != leadership || get_monotonic_time() > deadline) {
          throw Error(state, "{}: the primary has no quorum or has stepped down", message);
        }
      }
    };
    wait_for_committed_membership(sql_state::kObjectNotInPrerequisiteState,
                                  "cannot change the membership");
    change(get_monotonic_time());
    publish_changes();
    wait_for_committed_membership(sql_state::kTransactionResolutionUnknown,
                                  "the outcome of the membership change is unknown");
  }

  // Effects

  // Runs after each consensus event.
  void publish_changes() {
    if (const auto duration = std::exchange(unreported_sync_duration_, std::nullopt)) {
      consensus_.handle_state_saved(*duration, get_monotonic_time());
    }
    if (consensus_.get_membership() != get_status_on_loop().membership) {
      publish_membership();
      update_contacts();
      log_info("members are {}", format_membership(get_status_on_loop().membership));
    }
    if (consensus_.is_removed() && !std::exchange(is_removed_, true)) {
      log_warning("this node has been removed from the cluster");
      BootStateFile::remove_file(options_);
      options_.on_removed();
    }
    if (const std::string_view cause = consensus_.get_stall_cause();
        std::exchange(stall_cause_, cause) != cause && !cause.empty()) {
      log_warning("{}; a standby that is ahead will become the primary", cause);
    }
    if (const std::string_view cause = consensus_.get_resignation_cause(get_monotonic_time());
        std::exchange(resignation_cause_, cause) != cause && !cause.empty()) {
      log_warning("resigning as the primary: {}", cause);
    }
    const Leadership leadership{consensus_.get_term(), consensus_.get_primary_id(),
                                consensus_.is_primary()};
    const NodeId upstream_id = consensus_.get_upstream_id();
    const bool has_leadership_changed = leadership != get_status_on_loop().leadership;
    if (has_leadership_changed) {
      network_.set_has_primary(leadership.primary_id != kNoNode);
      update_contacts();
    }
    if (has_leadership_changed || upstream_id != upstream_id_) {
      upstream_id_ = upstream_id;
      if (upstream_id != kNoNode) {
        log_info("upstream is {}", get_member(options_, upstream_id).name);
      }
      receiver_.restart_stream(upstream_id, leadership.primary_id);
    }
    publish_status(leadership, consensus_.get_source_id());
    publish_problems();
    if (consensus_.get_conflict() && catch_up_lsn_ != kInvalidLsn) {
      listener_.on_reopen_required();
    }
    if (consensus_.is_recovering()) {
      was_disk_outdated_ = true;
    }
    catch_up_lsn_.store(consensus_.get_catch_up_lsn(), std::memory_order_release);
    is_reseeding_ = receiver_.is_reseeding();
    advance_peer_hold();
    stream_pacer_.set_required_count(consensus_.count_required_receivers(), get_monotonic_time());
    const bool is_recovering = consensus_.is_recovering() && leadership.term > 0;
    if (std::exchange(is_recovering_, is_recovering) != is_recovering) {
      log_info("{}", is_recovering
                         ? fmt::format(
                               "the local disk is empty or outdated ({}); not voting until it has "
                               "caught up with a primary",
                               consensus_.get_recovery_cause())
                         : "the local disk is current; voting again");
    }
    if (consensus_.get_timer_deadline() < timer_deadline_) {
      timer_task_->unpark();
    }
    if (has_leadership_changed) {
      if (leadership.is_primary) {
        log_info("elected primary in term {}: {}", leadership.term,
                 consensus_.get_election_cause());
      }
      log_info("term {}: primary is {}", leadership.term,
               leadership.primary_id == kNoNode ? "unknown"
                                                : get_member(options_, leadership.primary_id).name);
      runtime::pause_at_injection_point("leadership_before_notification");
      listener_.on_leadership_changed(leadership);
    }
  }

  void publish_status(const Leadership& leadership, NodeId upstream_id) {
    const LockGuard lock(mutex_);
    if (std::exchange(status_.leadership, leadership) != leadership) {
      status_changed_.notify_all();
    }
    status_.upstream_id = upstream_id;
    status_.is_voter = consensus_.is_voter();
    status_.is_primary_disk_full = consensus_.is_primary_disk_full();
    status_.has_resigned = !resignation_cause_.empty();
    status_.has_backlog = consensus_.has_backlog();
    status_.heartbeat_commit_lsn = consensus_.get_heartbeat_commit_lsn();
    for (PeerStatus& peer : status_.peers) {
      const StandbyProgress progress =
          leadership.is_primary ? advance_progress(peer) : StandbyProgress();
      peer = make_peer_status(peer.id);
      peer.progress = progress;
      peer.has_closed_connection = network_.has_closed_connection(peer.id);
    }
    status_.received_stream = receiver_.get_progress();
  }

  StandbyProgress advance_progress(const PeerStatus& peer) {
    const auto& report = consensus_.get_member_state(peer.id).progress;
    StandbyProgress progress = peer.progress;
    progress.stream = sent_streams_[peer.id];
    progress.replay_lsn = report.acknowledgment.applied_lsn;
    progress.reply_time = report.acknowledged_at;
    progress.flush_lag.add_report(report.acknowledgment.flush_position.lsn, progress.reply_time);
    progress.replay_lag.add_report(progress.replay_lsn, progress.reply_time);
    progress.flush_lag.add_sample(wal_.get_flush_watermark().get_lsn());
    progress.replay_lag.add_sample(wal_.get_flush_watermark().get_lsn());
    return progress;
  }

  void publish_problems() {
    const std::optional<std::string> stall_cause = receiver_.find_stall_cause();
    auto [problems, lacks_quorum] =
        problem_detector_.detect_problems(stall_cause, lease_expiry_, commit_watermark_.get_lsn());
    if (problems != get_status_on_loop().problems) {
      const LockGuard lock(mutex_);
      status_.is_stream_stalled = stall_cause.has_value();
      status_.problems = std::move(problems);
      lacks_quorum_ = lacks_quorum;
      status_changed_.notify_all();
    }
  }

  PeerStatus make_peer_status(NodeId id) {
    const consensus::MemberState& member = consensus_.get_member_state(id);
    const consensus::Acknowledgment& report = member.progress.acknowledgment;
    return {id,
            member.is_connected,
            peer_incarnations_[id],
            report.flush_position.lsn,
            report.upstream_id,
            member.version,
            report.disk};
  }

  void update_contacts() {
    options_.members = consensus_.list_contacts();
    if (is_own_address_verified_) {
      network_.update_connectors();
    }
  }

  void publish_membership() {
    const LockGuard lock(mutex_);
    status_.membership = consensus_.get_membership();
    // After a power loss, other voters supply a commit that one disk has dropped as a torn write.
    wal_.set_marker_sync(std::ranges::count(status_.membership.members,
                                            consensus::VotingState::kVoter, &Member::state) < 2);
    is_non_voter_ = status_.membership.has_non_voter(options_.node_id);
    status_.peers.clear();
    for (const Member& member : status_.membership.members) {
      if (member.id != options_.node_id) {
        status_.peers.push_back(make_peer_status(member.id));
      }
    }
  }

  // Every node retains WAL for the slowest member, because any node may become its upstream.
  void advance_peer_hold() {
    const Lsn commit_lsn = commit_watermark_.get_lsn();
    Lsn needed_lsn = commit_lsn;
    for (const Member& member : get_status_on_loop().membership.members) {
      needed_lsn = std::min(needed_lsn, consensus_.get_member_state(member.id).durable_lsn);
    }
    peer_hold_->advance_to(commit_lsn -
                           std::min(commit_lsn - needed_lsn, peer_wal_keep_size_.load()));
  }

  Options initial_options_;  // For other threads.
  const Incarnation incarnation_ = generate_random_number() | 1;
  const std::string configured_address_ = get_member(options_, options_.node_id).peer_address;
  CommitFile commit_file_;
  std::atomic<uint64_t> peer_wal_keep_size_ = options_.max_peer_wal_keep_size;

  // Published to other threads.
  runtime::Watermark commit_watermark_;
  std::atomic<Lsn> catch_up_lsn_ = kInvalidLsn;
  std::atomic<bool> was_disk_outdated_ = false;
  std::atomic<bool> is_reseeding_ = false;
  std::atomic<bool> is_non_voter_ = false;
  std::atomic<TimePoint> lease_expiry_ = consensus::kNever;
  Mutex mutex_;
  runtime::WaitQueue status_changed_ GUARDED_BY(mutex_);
  Status status_ GUARDED_BY(mutex_);
  bool is_stopped_ GUARDED_BY(mutex_) = false;
  bool lacks_quorum_ GUARDED_BY(mutex_) = false;

  // Only for the loop's thread.
  const std::unique_ptr<wal::RetentionHold> peer_hold_;
  std::map<NodeId, StreamProgress> sent_streams_;
  StreamPacer stream_pacer_;
  runtime::EventLoop loop_{"replication"};
  AddressVerifier address_verifier_;
  PeerAcceptor acceptor_;
  BootStateFile boot_state_file_;
  consensus::Consensus consensus_;
  PeerNetwork network_;
  Receiver receiver_;
  Messenger messenger_{loop_, options_, network_, consensus_, stream_pacer_, listener_};
  SeedServer seed_server_{options_, wal_, commit_watermark_, listener_, consensus_};
  ProblemDetector problem_detector_{options_, wal_, consensus_};
  std::shared_ptr<runtime::Task> timer_task_;
  TimePoint timer_deadline_ = consensus::kNever;  // When timer_task_ wakes by itself.
  Lsn handled_flush_lsn_ = kInvalidLsn;
  NodeId upstream_id_ = kNoNode;
  std::string_view stall_cause_;
  std::string_view resignation_cause_;
  bool is_recovering_ = false;
  bool is_removed_ = false;
  bool is_own_address_verified_ = false;
  std::map<NodeId, Incarnation> peer_incarnations_;
};

Replicator::Replicator(Options options, wal::Wal& wal, Listener& listener)
    : implementation_(std::make_unique<Implementation>(std::move(options), wal, listener)) {}

Replicator::~Replicator() { stop(); }

void Replicator::start() { implementation_->start(); }

void Replicator::stop() { implementation_->stop(); }

runtime::Watermark& Replicator::get_commit_watermark() {
  return implementation_->commit_watermark_;
}

std::optional<Lsn> Replicator::get_catch_up_lsn() const {
  const Lsn lsn = implementation_->catch_up_lsn_;
  return lsn == kInvalidLsn ? std::nullopt : std::optional(lsn);
}

bool Replicator::was_disk_outdated() const { return implementation_->was_disk_outdated_; }

bool Replicator::has_lease() const {
  return get_monotonic_time() < implementation_->lease_expiry_.load();
}

bool Replicator::wait_for_lease() const {
  if (has_lease()) [[likely]] {
    return true;
  }
  const runtime::WaitScope scope(runtime::WaitEvent::kLease);
  UniqueLock lock(implementation_->mutex_);
  const Leadership& leadership = implementation_->status_.leadership;
  const Term term = leadership.term;
  const auto is_deposed = [&] { return !leadership.is_primary || leadership.term != term; };
  implementation_->status_changed_.wait_until(lock, [&]() REQUIRES(implementation_->mutex_) {
    return has_lease() || is_deposed() || implementation_->lacks_quorum_;
  });
  if (implementation_->lacks_quorum_ && !has_lease() && !is_deposed()) {
    throw Error(sql_state::kCannotConnectNow, "{}", describe_missing_quorum().message);
  }
  return !is_deposed();
}

void Replicator::decline_leadership() {
  implementation_->loop_.post([this] { implementation_->consensus_.decline_leadership(); });
}

Channel Replicator::connect_to_peer(NodeId peer_id, ChannelPurpose purpose) {
  Options options = implementation_->initial_options_;
  options.members = get_status().membership.members;
  return Channel::connect(implementation_->loop_, options, get_incarnation(), peer_id, purpose);
}

void Replicator::request_reseed() {
  decline_leadership();
  implementation_->loop_.post([this] { implementation_->receiver_.request_reseed(); });
}

bool Replicator::is_reseeding() const { return implementation_->is_reseeding_; }

void Replicator::continue_transfer() {
  Implementation& state = *implementation_;
  state.loop_.post([&state] {
    state.consensus_.continue_transfer(get_monotonic_time());
    state.publish_changes();
  });
}

void Replicator::set_disk_report(const consensus::DiskReport& report) {
  implementation_->set_disk_report(report);
}

void Replicator::set_peer_wal_keep_size(uint64_t size) {
  implementation_->peer_wal_keep_size_ = size;
  const Lsn commit_lsn = get_commit_watermark().get_lsn();
  implementation_->peer_hold_->advance_to(subtract_saturating(commit_lsn, size));
}

uint64_t Replicator::get_peer_wal_keep_size() const { return implementation_->peer_wal_keep_size_; }

void Replicator::announce_archive(ArchiveReport report) {
  implementation_->messenger_.announce_archive(report);
}

void Replicator::announce_session_count(uint64_t active_session_count) {
  implementation_->messenger_.announce_session_count(active_session_count);
}

Status Replicator::get_status() const {
  const LockGuard lock(implementation_->mutex_);
  Status status = implementation_->status_;
  for (PeerStatus& peer : status.peers) {
    implementation_->messenger_.copy_announcements(peer);
  }
  return status;
}

Incarnation Replicator::get_incarnation() const { return implementation_->incarnation_; }

bool Replicator::promote(TimePoint deadline) {
  Implementation& state = *implementation_;
  UniqueLock lock(state.mutex_);
  const auto is_finished = [&]() REQUIRES(state.mutex_) {
    return state.status_.leadership.is_primary || state.is_stopped_;
  };
  // A successor accepts no writes until it has applied its backlog, so that must be short. The
  // limit grows, because some loads permit no shorter lag.
  const auto get_max_replay_lag = [start_time = get_monotonic_time()] {
    return std::min<Duration>(25ms + (get_monotonic_time() - start_time) / 4, 1s);
  };
  TimePoint request_time;
  Lsn target_lsn = kInvalidLsn;
  TimePoint target_expiry;
  bool is_caught_up = false;
  do {
    const Lsn applied_lsn = state.listener_.get_replay_progress().applied_lsn;
    const bool is_expired = get_monotonic_time() >= target_expiry;
    if (state.status_.leadership.primary_id == kNoNode) {
      is_caught_up = false;  // The node may be missing any number of commits.
      target_expiry = {};
    } else if (is_expired || applied_lsn >= target_lsn) {
      target_lsn = std::max(state.status_.heartbeat_commit_lsn, state.commit_watermark_.get_lsn());
      target_expiry = make_deadline(get_max_replay_lag());
      is_caught_up = !is_expired || applied_lsn >= target_lsn;
    }
    if (is_caught_up && get_monotonic_time() >= request_time) {
      request_time = make_deadline(state.options_.heartbeat_interval / 2);
      state.loop_.post([&state] { state.consensus_.request_leadership(); });
    }
    state.status_changed_.wait_until(lock, is_finished, std::min(deadline, make_deadline(5ms)));
  } while (!is_finished() && get_monotonic_time() < deadline);
  return state.status_.leadership.is_primary;
}

void Replicator::force_election() {
  implementation_->run_on_loop([this] {
    implementation_->consensus_.force_election(get_monotonic_time());
    implementation_->publish_changes();
  });
}

void Replicator::start_survivor_election() {
  implementation_->run_on_loop([this] {
    implementation_->consensus_.start_survivor_election(get_monotonic_time());
    implementation_->publish_changes();
  });
}

void Replicator::send_backup(const SeedTransport& transport, bool is_parallel) {
  Implementation& state = *implementation_;
  const Options& options = state.initial_options_;
  send_seed(is_parallel ? make_source_transport(transport, options, state.listener_,
                                                /*permits_discard=*/false)
                        : transport,
            kNoNode, options, state.wal_, state.commit_watermark_, state.listener_);
}

void Replicator::send_backup_files(uint64_t export_id,
                                   const std::function<SeedTransport()>& start_transfer) {
  const Options& options = implementation_->initial_options_;
  find_export(options.directory, export_id);
  send_export_files(start_transfer(), options, implementation_->listener_);
}

void Replicator::add_member(Member member) {
  runtime::parse_address(member.peer_address);
  implementation_->change_membership([this, member = std::move(member)](TimePoint now) {
    implementation_->consensus_.add_member(member, now);
  });
}

void Replicator::remove_member(std::string name) {
  implementation_->change_membership([this, name = std::move(name)](TimePoint now) {
    consensus::Consensus& consensus = implementation_->consensus_;
    consensus.remove_member(consensus.get_membership().get_member(name).id, now);
  });
}

void Replicator::alter_member(std::string name, consensus::MemberChange change) {
  implementation_->change_membership(
      [this, name = std::move(name), change = std::move(change)](TimePoint now) {
        consensus::Consensus& consensus = implementation_->consensus_;
        consensus.alter_member(consensus.get_membership().get_member(name).id, change, now);
      });
}

bool Replicator::is_non_voter() const { return implementation_->is_non_voter_; }

void Replicator::send_hot_set_message(NodeId peer_id, const std::string& payload) {
  implementation_->messenger_.send_hot_set_message(peer_id, payload);
}

void Replicator::request_low_lag() { implementation_->messenger_.request_low_lag(); }

void Replicator::send_to_primary(std::string payload) {
  implementation_->messenger_.send_to_primary(std::move(payload));
}

}  // namespace walshift::replication
