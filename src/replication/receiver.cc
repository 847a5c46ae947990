#include "replication/receiver.h"

#include <algorithm>

#include "common/corruption.h"
#include "common/log.h"
#include "disk/ledger.h"
#include "replication/failure_log.h"
#include "replication/parallel_seed.h"

namespace walshift::replication {
namespace {

// Only another attempt with the same source can reuse a partial download.
constexpr int kSeedAttemptsPerSource = 3;
constexpr uint64_t kExpectedBytesPerMicrosecond = 500;

// Returns the bytes of the unfinished download, if it is from `source_id`.
uint64_t measure_download(const Path& directory, NodeId source_id) {
  uint64_t total_size = 0;
  try {
    if (load_seed_source(directory) == source_id) {
      run_file_operation([&] {
        for (const auto& [path, size] : list_file_sizes(get_partial_seed_directory(directory))) {
          total_size += size;
        }
      });
    }
  } catch (const Error&) {
    return 0;
  }
  return total_size;
}

}  // namespace

Receiver::Receiver(runtime::EventLoop& loop, const Options& options, Incarnation incarnation,
                   wal::Wal& wal, Listener& listener, consensus::Consensus& consensus)
    : loop_(loop),
      options_(options),
      incarnation_(incarnation),
      wal_(wal),
      listener_(listener),
      consensus_(consensus),
      should_resume_repair_(has_unfinished_repair(options.directory)) {}

void Receiver::restart_stream(NodeId upstream_id, NodeId primary_id) {
  upstream_id_ = upstream_id;
  primary_id_ = primary_id;
  failing_since_ = kNoDeadline;
  consensus_.set_fallback_source(kNoNode);
  if (const auto previous_task = std::exchange(stream_task_, nullptr)) {
    previous_task->interrupt(
        Error(sql_state::kAdminShutdown, "WAL stream was replaced").mark_fatal());
  }
  if (upstream_id != kNoNode && !is_reseeding_) {
    stream_task_ = loop_.spawn([this] { run_stream(); });
  }
}

void Receiver::request_reseed() {
  is_reseed_requested_ = true;
  restart_stream(upstream_id_, primary_id_);
}

std::optional<std::string> Receiver::find_stall_cause() const {
  const bool is_stalled = failing_since_ < get_monotonic_time() - 4 * options_.election_timeout;
  // A stream that waits for disk space has a batch, so its source works again.
  const bool is_paused =
      options_.disk_ledger != nullptr && options_.disk_ledger->is_stream_paused();
  return is_stalled && !is_paused ? std::optional(last_failure_) : std::nullopt;
}

void Receiver::run_stream() {
  FailureLog failure_log;
  while (!is_reseed_requested_ && !should_resume_repair_) {
    try {
      if (receive_from(upstream_id_) ||
          (upstream_id_ != primary_id_ && receive_from(primary_id_))) {
        continue;
      }
      if (consensus_.get_primary_id() == primary_id_) {
        break;
      }
    } catch (const Error& error) {
      failure_log.report_failure("receiving WAL", error);
      runtime::check_interrupts();
      failing_since_ = std::min(failing_since_, get_monotonic_time());
      last_failure_ = error.what();
    }
    if (failing_since_ < get_monotonic_time() - options_.election_timeout) {
      receive_from_other_members();
    }
    runtime::sleep_for(options_.heartbeat_interval / 4);
  }
  runtime::check_interrupts();
  is_reseeding_ = may_have_partial_seed_ = true;
  should_resume_repair_ = false;
  failing_since_ = kNoDeadline;
  loop_.spawn([this] { run_reseed(); });
}

// Returns false if the source lacks the WAL. A stream from another node than the upstream ends once
// it has caught up, so that the upstream is tried again.
bool Receiver::receive_from(NodeId source_id) {
  runtime::check_interrupts();  // If this task has been replaced, `source_id` may be kNoNode.
  Channel channel =
      Channel::connect(loop_, options_, incarnation_, source_id, ChannelPurpose::kWalStream);
  const bool is_fallback = source_id != upstream_id_;
  const TimePoint retry_time = make_deadline(2 * options_.election_timeout);
  const auto should_stop = [&](size_t size) {
    if (std::exchange(may_have_partial_seed_, false)) {
      loop_.spawn([this] {
        if (!is_reseeding_) {
          discard_partial_seed(options_.directory);
        }
      });
    }
    // Another standby also sends empty batches if it is behind.
    if (size > 0 || !is_fallback || source_id == primary_id_) {
      failing_since_ = kNoDeadline;
      consensus_.set_fallback_source(is_fallback ? source_id : kNoNode);
    }
    return is_fallback && size == 0 && get_monotonic_time() >= retry_time;
  };
  return receive_wal_stream(channel, wal_, consensus_, options_.election_timeout, progress_,
                            last_request_, std::bind_front(&Receiver::wait_for_credit, this),
                            should_stop);
}

// Standbys fill together, so those that are current pause only for a shortage of their own WAL.
void Receiver::wait_for_credit(Lsn start_lsn, size_t size) const {
  if (options_.disk_ledger != nullptr) {
    options_.disk_ledger->wait_for_credit(start_lsn, size, [this] {
      return consensus_.has_backlog() && consensus_.can_peers_commit() ? disk::WalClass::kBulk
                                                                       : disk::WalClass::kCommit;
    });
  }
}

void Receiver::receive_from_other_members() {
  std::vector<Member> sources = options_.members;
  std::ranges::partition(sources, [&](const Member& member) { return member.id == primary_id_; });
  for (const Member& source : sources) {
    try {
      if (failing_since_ != kNoDeadline && source.id != options_.node_id &&
          source.id != upstream_id_ &&
          std::ranges::count(options_.members, source.id, &Member::id) > 0) {
        receive_from(source.id);
      }
    } catch (const Error&) {
      runtime::check_interrupts();  // The upstream's failure has been logged.
    }
  }
}

// The node may have been elected during the download, and must not forget a record that it has.
void Receiver::accept_seed(const wal::Wal& seed_wal) {
  const wal::LogPosition seed_end = seed_wal.get_insert_position();
  // The source may be a standby that has not yet heard of a forced primary.
  if (consensus_.get_conflict() ||
      (consensus_.get_upstream_id() != kNoNode && !consensus_.can_replicate(seed_end))) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "a seed that ends at {} in term {} is not part of the current primary's log",
                format_lsn(seed_end.lsn), seed_end.term);
  }
  const wal::LogPosition end = wal_.get_insert_position();
  if (!seed_wal.contains(end) || consensus_.is_primary()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "a seed that ends at {} cannot replace the WAL of this {}, which ends at {}",
                format_lsn(seed_end.lsn), consensus_.is_primary() ? "primary" : "standby",
                format_lsn(end.lsn));
  }
  consensus_.stop_candidacy();
}

// A node without its store cannot vote, so the peers must commit without it.
disk::Reservation Receiver::reserve_seed_space(uint64_t size, bool is_discard_permitted) {
  const auto are_peers_healthy = [&] {
    return is_discard_permitted && consensus_.get_primary_id() != kNoNode &&
           !consensus_.is_primary() && !consensus_.get_conflict() && consensus_.can_peers_commit();
  };
  std::optional<disk::Reservation> reservation;
  run_file_operation([&, can_discard = are_peers_healthy()] {
    reservation = listener_.reserve_seed_space(size, can_discard);
  });
  if (reservation) {
    return std::move(*reservation);
  }
  if (are_peers_healthy()) {
    consensus_.stop_candidacy();
    is_discarding_store_ = true;
    listener_.discard_store();
  }
  throw Error(sql_state::kDiskFull, "a seed of {} bytes does not fit beside the row store, {}",
              size,
              is_discarding_store_ ? "which this node discards"
                                   : "which this node keeps until its peers are healthy");
}

void Receiver::download_seed(NodeId source_id) {
  if (has_checksum_failure()) {
    mark_seed_as_repair(options_.directory);
  }
  // Only this thread may read options_.
  const auto connect = [this, source_id, options = options_](ChannelPurpose purpose) {
    return Channel::connect(loop_, options, incarnation_, source_id, purpose);
  };
  disk::Reservation reservation;
  const auto make_transport = [&reservation](Channel channel) {
    const auto owner = std::make_shared<Channel>(std::move(channel));
    SeedTransport transport = make_seed_transport(*owner);
    transport.read_frame = [&reservation, owner, read_frame = transport.read_frame] {
      const std::string_view frame = read_frame();
      reservation.record_write(frame.size());
      return frame;
    };
    return transport;
  };
  const SeedRecipient recipient{
      .connect = [&](uint64_t) { return make_transport(connect(ChannelPurpose::kSeedFiles)); },
      .prepare_space =
          [&](uint64_t size, bool is_discard_permitted) {
            reservation = reserve_seed_space(size, is_discard_permitted);
            save_seed_source(options_.directory, source_id);
          },
      .compute_fingerprint = std::bind_front(&Listener::compute_fingerprint, &listener_)};
  Channel channel = connect(ChannelPurpose::kSeed);
  const bool is_parallel = channel.get_version() >= kFormatVersion4;
  const SeedTransport control = make_transport(std::move(channel));
  const ReceivedSeed seed =
      receive_seed(is_parallel ? make_recipient_transport(control, recipient) : control,
                   options_.directory, std::bind_front(&Receiver::accept_seed, this));
  log_info("received a seed up to {} ({} bytes reused)", format_lsn(seed.end_lsn),
           seed.reused_size);
  listener_.on_reopen_required();
}

// Waits for a source that fails for about as long as another would need for the same progress.
bool Receiver::try_reseed_from(const Member& source) {
  FailureLog failure_log;
  uint64_t max_size = 0;
  TimePoint deadline;
  for (int attempt = 0; attempt < kSeedAttemptsPerSource || get_monotonic_time() < deadline;
       ++attempt) {
    Duration retry_interval = options_.election_timeout / 4;
    try {
      download_seed(source.id);
      return true;
    } catch (const Error& error) {
      failure_log.report_failure("reseeding", error);
      // Each attempt makes the source flush its row store.
      retry_interval *= error.get_state() == sql_state::kDiskFull ? 4 : 1;
    }
    if (is_discarding_store_) {
      return true;
    }
    if (const uint64_t size = measure_download(options_.directory, source.id); size > max_size) {
      max_size = size;
      deadline = make_deadline(std::chrono::microseconds(size / kExpectedBytesPerMicrosecond));
    }
    runtime::sleep_for(retry_interval);
  }
  return false;
}

void Receiver::run_reseed() {
  const NodeId previous_source_id = load_seed_source(options_.directory);
  std::vector<Member> sources = options_.members;
  std::erase_if(sources, [&](const Member& member) { return member.id == options_.node_id; });
  // The primary comes last, to keep the load off it.
  std::ranges::sort(sources, {}, [&](const Member& member) {
    return std::tuple(member.id != previous_source_id, member.id == primary_id_, member.id);
  });
  for (const Member& source : sources) {
    const Lsn end_lsn = wal_.get_insert_position().lsn;
    log_info("the local WAL ends at {}; reseeding from {}", format_lsn(end_lsn), source.name);
    if (try_reseed_from(source)) {
      return;
    }
  }
  is_reseeding_ = false;
  restart_stream(upstream_id_, primary_id_);
}

}  // namespace walshift::replication
