#include "server/http/metrics.h"

#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <set>

#include "common/memory_budget.h"
#include "consensus/fault_tolerance.h"
#include "node/archiver.h"
#include "node/cache_warmer.h"
#include "node/integrity_scanner.h"
#include "node/node.h"
#include "node/slot_lag.h"
#include "server/session/session.h"
#include "server/session/time_accounting.h"
#include "storage/parity_file.h"
#include "transaction/apply/value_reclaimer.h"
#include "transaction/database.h"
#include "transaction/primary_state.h"

namespace walshift::server {
namespace {

using prometheus::MetricType;
using Labels = std::vector<prometheus::ClientMetric::Label>;
using Families = std::map<std::string_view, prometheus::MetricFamily>;
using Seconds = std::chrono::duration<double>;

// Adds samples with a fixed set of labels. `families` and each `name` must outlive the scrape.
class SampleWriter {
 public:
  SampleWriter(Families& families, Labels labels)
      : families_(families), labels_(std::move(labels)) {}

  SampleWriter extend_labels(Labels labels) const {
    labels.insert(labels.begin(), labels_.begin(), labels_.end());
    return {families_, std::move(labels)};
  }

  void add_gauge(std::string_view name, auto value, std::string_view help) const {
    add_sample(name, MetricType::Gauge, help).gauge.value = static_cast<double>(value);
  }

  void add_counter(std::string_view name, auto value, std::string_view help) const {
    add_sample(name, MetricType::Counter, help).counter.value = static_cast<double>(value);
  }

  void add_histogram(std::string_view name, const DurationHistogram& durations,
                     std::string_view help) const {
    constexpr auto& kBounds = DurationHistogram::kUpperBounds;
    const DurationHistogram::Totals totals = durations.compute_totals();
    auto& histogram = add_sample(name, MetricType::Histogram, help).histogram;
    histogram.sample_sum = totals.sum_seconds;
    for (size_t index = 0; index < totals.bucket_counts.size(); ++index) {
      histogram.sample_count += totals.bucket_counts[index];
      const double upper_bound = index < kBounds.size() ? Seconds(kBounds[index]).count()
                                                        : std::numeric_limits<double>::infinity();
      histogram.bucket.push_back({histogram.sample_count, upper_bound});
    }
  }

 private:
  prometheus::ClientMetric& add_sample(std::string_view name, MetricType type,
                                       std::string_view help) const {
    prometheus::MetricFamily& family = families_[name];
    if (family.metric.empty()) {
      family = {std::string(name), std::string(help), type};
    }
    return family.metric.emplace_back(prometheus::ClientMetric{labels_});
  }

  Families& families_;
  const Labels labels_;
};

// The positions are read at different times, so `start_lsn` can exceed `end_lsn`.
int64_t compute_distance(Lsn start_lsn, Lsn end_lsn) {
  return static_cast<int64_t>(end_lsn - std::min(start_lsn, end_lsn));
}

void collect_commit_metrics(const CommitTimes& commits, const SampleWriter& writer) {
  writer.add_histogram("walshift_commit_duration_seconds", commits.get_durations(),
                       "Commits with writes, until they were durable on a quorum and visible.");
  constexpr auto& kBounds = DurationHistogram::kUpperBounds;
  const auto phase_seconds = commits.compute_phase_seconds();
  for (size_t phase = 0; phase < CommitTimes::kPhaseNames.size(); ++phase) {
    double seconds = 0;
    for (size_t bucket = 0; bucket < phase_seconds.size(); ++bucket) {
      seconds += phase_seconds[bucket][phase];
      writer
          .extend_labels({{"phase", std::string(CommitTimes::kPhaseNames[phase])},
                          {"max_duration", bucket < kBounds.size()
                                               ? fmt::to_string(Seconds(kBounds[bucket]).count())
                                               : "+Inf"}})
          .add_counter("walshift_commit_phase_seconds_total", seconds,
                       "Time in the phase of the commits that took at most max_duration seconds.");
    }
  }
}

void collect_wait_metrics(const WaitSampler& sampler, const SampleWriter& writer) {
  const WaitSampler::Totals totals = sampler.get_total_seconds();
  for (size_t class_index = 0; class_index < totals.size(); ++class_index) {
    for (size_t index = 0; index < runtime::kWaitEventCount; ++index) {
      if (const auto event = static_cast<runtime::WaitEvent>(index);
          event != runtime::WaitEvent::kCommit) {
        const runtime::WaitEventName name = get_wait_event_name(event);
        writer
            .extend_labels({{"class", std::string(WaitSampler::kClassNames[class_index])},
                            {"type", std::string(name.type)},
                            {"event", std::string(name.event)}})
            .add_counter(
                "walshift_wait_seconds_total", totals[class_index][index],
                "Sampled time of sessions in the wait event, except between transactions.");
      }
    }
  }
}

void collect_wal_metrics(node::Node& node, const SampleWriter& writer) {
  const Lsn flush_lsn = node.get_wal().get_flush_watermark().get_lsn();
  writer.add_gauge("walshift_wal_flush_lsn_bytes", flush_lsn, "End of the durable local WAL.");
  writer.add_gauge("walshift_wal_retained_bytes",
                   compute_distance(node.get_wal().get_retention().get_oldest_lsn(), flush_lsn),
                   "Size of the local WAL.");
  writer.add_counter("walshift_checkpoints_total", node.get_checkpoint_count(),
                     "Checkpoints that advanced the redo LSN.");
  writer.add_counter("walshift_compactions_total", node.get_store().get_compaction_count(),
                     "Compactions of the row store.");
  writer.add_gauge("walshift_compaction_pending_bytes",
                   node.get_store().get_backlog().compaction_size,
                   "The estimated bytes that compactions have yet to rewrite.");
  writer.add_counter("walshift_table_written_bytes_total",
                     node.get_store().get_background_write_size(),
                     "What flushes and compactions have written.");
  const node::CacheWarmer& warmer = node.get_cache_warmer();
  writer.add_gauge("walshift_warming", warmer.is_warming(),
                   "1 until a standby has first loaded the primary's working set.");
  writer.add_counter("walshift_warming_entries_total", warmer.get_counters().entry_count.load(),
                     "Keys and ranges of the primary's working set that were loaded.");
  writer.add_counter("walshift_warming_disk_reads_total",
                     warmer.get_counters().disk_read_count.load(),
                     "Pages of 4 KiB that warming read from the disk.");
  writer.add_counter("walshift_warming_received_bytes_total",
                     warmer.get_counters().received_size.load(),
                     "Size of the keys and ranges that warming received.");
  for (const bool is_rich : {false, true}) {
    const SampleWriter level = writer.extend_labels({{"level", is_rich ? "logical" : "replica"}});
    level.add_gauge("walshift_effective_wal_level", node.get_slot_service().is_rich() == is_rich,
                    "1 for the current effective_wal_level.");
    level.add_histogram("walshift_wal_level_switch_duration_seconds",
                        node.get_slot_service().get_switch_durations(is_rich),
                        "Switches to the level that this node led, until they were committed.");
  }
}

void collect_durability_metrics(node::Node& node, const SampleWriter& writer) {
  writer.add_gauge("walshift_peer_wal_keep_bytes", node.get_replicator().get_peer_wal_keep_size(),
                   "WAL that the node would retain for a member that lags.");
  const node::ArchiveStatus archive = node.get_archiver().get_status();
  writer.add_gauge("walshift_archive_lsn_bytes", archive.archived_lsn,
                   "End of the WAL in the node's archive; 0 without one.");
  writer.add_gauge("walshift_archive_lag_seconds", Seconds(archive.lag).count(),
                   "Time for which committed WAL has been missing from the archive.");
  writer.add_counter("walshift_archive_failures_total", archive.failures.count,
                     "Failed attempts to archive WAL.");
  writer.add_counter("walshift_archive_gaps_total", archive.gap_count,
                     "Times that archiving continued after WAL that the archive lacks.");
  const node::IntegrityScanner::Counters& scan = node::IntegrityScanner::get_counters();
  writer.add_counter("walshift_scan_bytes_total", scan.scanned_size.load(),
                     "Table files and WAL that the background scan has read.");
  writer.add_counter("walshift_scan_passes_total", scan.pass_count.load(),
                     "Background scans that found all files intact.");
  writer.add_counter("walshift_scan_corruptions_total", scan.corruption_count.load(),
                     "Corrupt files that the background scan has found, and could not repair.");
  writer.add_counter("walshift_repaired_sectors_total", storage::get_repaired_sector_count(),
                     "Damaged sectors of table files that were restored from their parity.");
}

void collect_zone_metrics(const replication::Status& status, const SampleWriter& writer) {
  std::set<std::string_view> zones;
  for (const replication::Member& member : status.membership.members) {
    if (!member.is_non_voter()) {
      zones.insert(member.zone);
    }
  }
  zones.erase("");
  const auto is_reachable = [&](NodeId id) {
    const auto peer = std::ranges::find(status.peers, id, &replication::PeerStatus::id);
    return peer == status.peers.end() || peer->is_reachable;
  };
  writer.add_gauge("walshift_zones", zones.size(), "Zones that have a voter, demoted or not.");
  writer.add_gauge(
      "walshift_survives_zone_loss",
      assess_fault_tolerance(status.membership, status.leadership.primary_id, is_reachable)
          .survives_zone_loss,
      "1 if writes would continue after the loss of any zone.");
}

void collect_replication_metrics(const ServerContext& server, const SampleWriter& writer) {
  using enum node::Role;
  node::Node& node = server.node;
  const node::Role current_role = node.get_role();
  for (const node::Role role : {kRecovering, kStandby, kPrimary}) {
    writer.extend_labels({{"role", std::string(get_role_name(role))}})
        .add_gauge("walshift_role", role == current_role, "1 for the node's current role.");
  }
  const replication::Status status = node.get_replicator().get_status();
  writer.add_gauge("walshift_term", status.leadership.term, "Newest election term.");
  writer.add_counter("walshift_elections_won_total", node.get_won_election_count(),
                     "Times that this node became the primary.");
  writer.add_gauge("walshift_replay_lag_bytes",
                   compute_distance(node.get_database().get_applied_watermark().get_lsn(),
                                    node.get_replicator().get_commit_watermark().get_lsn()),
                   "Committed local WAL that the node has not applied.");
  if (!status.leadership.is_primary) {
    return;
  }
  collect_zone_metrics(status, writer);
  const Lsn flush_lsn = node.get_wal().get_flush_watermark().get_lsn();
  for (const replication::PeerStatus& peer : status.peers) {
    const SampleWriter standby =
        writer.extend_labels({{"standby", status.membership.find_member(peer.id)->name}});
    standby.add_gauge("walshift_standby_reachable", peer.is_reachable,
                      "1 if the standby answers the primary.");
    if (peer.flush_lsn != kInvalidLsn) {
      standby.add_gauge("walshift_replication_lag_bytes",
                        compute_distance(peer.flush_lsn, flush_lsn),
                        "WAL that is durable on the primary and not on the standby.");
    }
  }
}

void collect_slot_metrics(const ServerContext& server, const Settings& settings,
                          const disk::Decision& decision, const SampleWriter& node_writer) {
  node::Node& node = server.node;
  const Lsn applied_lsn = node.get_database().get_applied_watermark().get_lsn();
  const int64_t max_keep_size = settings.get_number(Setting::kMaxSlotWalKeepSize);
  const auto usable_size = static_cast<int64_t>(decision.usable_size - decision.shortage_size);
  node_writer.add_gauge(
      "walshift_idle_slot_timeout_seconds",
      Seconds(settings.get_duration(Setting::kIdleReplicationSlotTimeout)).count(),
      "The setting idle_replication_slot_timeout; 0 is off.");
  node_writer.add_gauge("walshift_retired_value_bytes",
                        node.get_database().get_value_reclaimer().get_retired_size(),
                        "Replaced or deleted large values that slots may still need.");
  const Lsn lag_end_lsn = node.get_slot_service().get_lag_end_lsn();
  const std::vector<slot::Slot> slots = node.get_slot_service().list_applied_slots();
  const auto lags = server.slot_lag_meter.measure_lag_seconds(slots, applied_lsn);
  for (size_t index = 0; index < slots.size(); ++index) {
    const slot::Slot& slot = slots[index];
    const SampleWriter writer = node_writer.extend_labels(
        {{"slot", slot.name}, {"scope", slot.scope == slot::Scope::kLocal ? "local" : "cluster"}});
    if (!slot.is_valid()) {
      writer.extend_labels({{"reason", std::string(get_invalidation_name(slot.invalidation))}})
          .add_gauge("walshift_slot_invalidated", 1, "Exists for each invalidated slot.");
      continue;
    }
    writer.add_gauge("walshift_slot_active", slot.is_active(), "1 if a session uses the slot.");
    writer.add_gauge(
        "walshift_slot_inactive_seconds",
        slot.is_active() ? 0 : Seconds((get_wall_time() - slot.inactive_since) * 1us).count(),
        "Time since a session last used the slot.");
    writer.add_gauge("walshift_slot_lag_bytes", compute_distance(slot.confirmed_lsn, lag_end_lsn),
                     "WAL that the consumer has not confirmed.");
    if (const std::optional<double>& lag = lags[index]) {
      writer.add_gauge("walshift_slot_lag_seconds", *lag, "Age of the oldest unconfirmed commit.");
    }
    const int64_t retained_size = compute_distance(slot.restart_lsn, applied_lsn);
    writer.add_gauge("walshift_slot_retained_wal_bytes", retained_size, "WAL that the slot needs.");
    writer.add_gauge(
        "walshift_slot_safe_wal_bytes",
        max_keep_size < 0 ? usable_size : std::min(usable_size, max_keep_size - retained_size),
        "WAL growth until max_slot_wal_keep_size or a full disk invalidates the slot.");
  }
}

void collect_lock_metrics(node::Node& node, const SampleWriter& writer) {
  // The series without a table always exists, and counts advisory locks.
  std::map<std::string, transaction::LockWaitTotals> totals_by_table{{"", {}}};
  const transaction::Database& database = node.get_database();
  if (const auto state =
          database.find_primary_state(node.get_replicator().get_status().leadership.term)) {
    const catalog::CatalogPtr catalog = database.get_catalog();
    const auto should_keep = [&](Oid oid) {
      return oid == kInvalidOid || catalog->find_table(oid) != nullptr;
    };
    for (const auto& [oid, totals] : state->get_lock_table().collect_wait_totals(should_keep)) {
      totals_by_table[oid == kInvalidOid
                          ? ""
                          : catalog->format_table_name(*catalog->find_table(oid), {})] = totals;
    }
  }
  for (const auto& [name, totals] : totals_by_table) {
    const SampleWriter table = writer.extend_labels({{"table", name}});
    table.add_counter("walshift_lock_waits_total", totals.count, "Finished waits for locks.");
    table.add_counter("walshift_lock_wait_seconds_total", Seconds(totals.duration).count(),
                      "Duration of the finished waits for locks.");
  }
}

void collect_problem_metrics(const node::Node& node, const SampleWriter& writer) {
  constexpr std::string_view kProblemHelp = "1 for each state that needs an operator, else 0.";
  std::set<std::string> codes;
  for (const Problem& problem : node.list_problems()) {
    if (codes.insert(problem.code).second) {
      writer.extend_labels({{"code", problem.code}}).add_gauge("walshift_problem", 1, kProblemHelp);
    }
  }
  if (codes.empty()) {
    writer.add_gauge("walshift_problem", 0, kProblemHelp);
  }
}

void collect_resource_metrics(const SampleWriter& writer) {
  int64_t virtual_page_count = 0;
  int64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  writer.add_gauge("process_resident_memory_bytes", resident_page_count * sysconf(_SC_PAGESIZE),
                   "Resident memory of the node.");
  writer.add_gauge("process_open_fds",
                   std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd")),
                   "Open file descriptors of the node.");
  writer.add_counter("process_cpu_seconds_total",
                     static_cast<double>(std::clock()) / CLOCKS_PER_SEC,
                     "User and system CPU time of the node.");
  writer.add_gauge("walshift_memory_budget_bytes", get_memory_budget(),
                   "The memory_budget in effect.");
  writer.add_gauge(
      "walshift_work_memory_bytes", get_reserved_work_memory(),
      "Memory of write sets, locks, sorts and consumers; limited to half of the budget.");
}

void collect_disk_metrics(node::Node& node, const disk::Decision& decision,
                          const SampleWriter& writer) {
  writer.add_gauge("walshift_disk_available_bytes", decision.space.available_size,
                   "Available space on the file system of data_directory.");
  writer.add_gauge("walshift_disk_reserve_bytes", decision.space.get_reserve_size(),
                   "Available space below which the node invalidates slots.");
  writer.add_gauge("walshift_disk_usable_bytes", decision.usable_size,
                   "Space that large transactions, spills and seeds can still take.");
  for (const disk::Account& account : disk::list_accounts(decision)) {
    const SampleWriter use_writer = writer.extend_labels({{"use", std::string(account.name)}});
    use_writer.add_gauge("walshift_disk_reserved_bytes", account.reserved_size,
                         "Space that is promised to a writer and not yet written.");
  }
  writer.add_gauge("walshift_disk_table_bytes", decision.usage.table_size,
                   "Size of the table files.");
  writer.add_counter("walshift_disk_wait_seconds_total",
                     Seconds(node.get_disk_ledger().get_wait_duration()).count(),
                     "Time for which bulk writes or the WAL stream have waited for disk space.");
}

void collect_certificate_metrics(const runtime::TlsContext* tls, std::string usage,
                                 const SampleWriter& writer) {
  if (tls != nullptr) {
    writer.extend_labels({{"usage", std::move(usage)}})
        .add_gauge("walshift_certificate_expiry_timestamp_seconds", tls->get_expiry_seconds(),
                   "When the loaded certificate, or one that it depends on, expires.");
  }
}

}  // namespace

std::string format_metrics(const ServerContext& server, const runtime::TlsContext* member_tls) {
  const std::shared_ptr<const SettingSnapshot> settings = server.settings.get_snapshot();
  const disk::Decision decision = server.node.get_disk_ledger().update_decision();
  Families families;
  const SampleWriter writer(
      families, {{"cluster_name", server.configuration.cluster_name},
                 {"node_name", server.configuration.node_name},
                 {"system_identifier", std::to_string(server.configuration.system_identifier)}});
  collect_commit_metrics(server.accounting.commits, writer);
  collect_wait_metrics(server.accounting.waits, writer);
  writer.add_gauge("walshift_sessions", server.sessions.get_session_count(), "Open sessions.");
  writer.add_gauge("walshift_max_connections",
                   settings->values.get_number(Setting::kMaxConnections),
                   "The setting max_connections.");
  collect_wal_metrics(server.node, writer);
  collect_durability_metrics(server.node, writer);
  collect_replication_metrics(server, writer);
  collect_slot_metrics(server, settings->values, decision, writer);
  collect_lock_metrics(server.node, writer);
  collect_problem_metrics(server.node, writer);
  collect_resource_metrics(writer);
  collect_disk_metrics(server.node, decision, writer);
  collect_certificate_metrics(settings->tls ? &*settings->tls : nullptr, "client", writer);
  collect_certificate_metrics(member_tls, "member", writer);

  std::vector<prometheus::MetricFamily> family_list;
  std::ranges::transform(families, std::back_inserter(family_list),
                         [](auto& entry) { return std::move(entry.second); });
  return prometheus::TextSerializer().Serialize(family_list);
}

}  // namespace walshift::server
