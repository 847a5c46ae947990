#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "consensus/consensus.h"

namespace walshift::consensus {

// A log in which record i has the term at index i and ends at LSN i + 2.
struct SimulatedDisk {
  static constexpr Lsn kFirstLsn = 1;

  DurableState state;
  std::vector<Term> record_terms;
  std::map<size_t, std::string> memberships;  // The payloads of membership records, by index.
  std::map<size_t, FormatVersion> cluster_versions;
  size_t flushed_count = 0;
  size_t saved_commit_count = 0;  // Models replication/commit_file.h.
  size_t known_commit_count = 0;  // What the node has ever known of these records. Only for checks.

  void truncate_records(size_t record_count) {
    record_terms.resize(record_count);
    memberships.erase(memberships.lower_bound(record_count), memberships.end());
    cluster_versions.erase(cluster_versions.lower_bound(record_count), cluster_versions.end());
    flushed_count = std::min(flushed_count, record_count);
    saved_commit_count = std::min(saved_commit_count, record_count);
    known_commit_count = std::min(known_commit_count, record_count);
  }

  wal::LogPosition get_position(size_t record_count) const {
    return {record_count == 0 ? 0 : record_terms[record_count - 1], kFirstLsn + record_count};
  }
};

// Runs Consensus on a virtual clock, disk and network, reproducibly from a seed. Every step checks
// the safety properties and reports a violation as a test failure. Ids start at 1, and node 4
// cascades from node 2.
class SimulatedCluster {
 public:
  class Node final : public Environment {
   public:
    Node(SimulatedCluster& cluster, NodeId node_id) : id(node_id), cluster_(cluster) {}

    wal::LogPosition get_insert_position() const override;
    wal::LogPosition get_flush_position() const override;
    wal::TermHistory get_term_history() const override;
    bool is_inside_record(Lsn) const override { return false; }
    TimePoint get_disk_wait_start() const override { return disk_progress_at; }
    TimePoint get_read_wait_start() const override { return read_started_at; }
    bool is_disk_full() const override { return has_full_disk; }
    ReplayProgress get_replay_progress() const override { return replay_progress; }
    LinkQuality get_link_quality(NodeId peer_id) const override {
      return lossy_peer_ids.contains(peer_id) ? LinkQuality::kLossy : LinkQuality::kLossless;
    }
    CpuLoad get_cpu_load() const override { return cpu_load; }
    uint32_t get_cpu_limit_millicores() const override { return cpu_limit_millicores; }
    bool has_cold_caches() const override { return is_cold; }
    bool prepare_transfer() override { return !has_open_transactions; }
    void begin_term(Term term) override;
    void end_term() override { open_term = 0; }
    void append_membership(Term term, std::string_view payload) override;
    void append_cluster_version(Term term, FormatVersion cluster_version) override;
    void truncate_log(Lsn end_lsn) override;
    void save_state(const DurableState& state) override {
      disk.state = state;
      ++save_count;
    }
    void send_message(NodeId recipient_id, Message message) override;
    void publish_commit_lsn(Lsn commit_lsn) override;
    void publish_lease_expiry(TimePoint expiry) override;

    // Returns the membership that the node's log implies, independently of Consensus.
    Membership get_logged_membership() const;

    const NodeId id;
    SimulatedDisk disk;
    // The highest position in each term that a disk of the node has reported as synced.
    mutable std::map<Term, Lsn> synced_lsns;
    BootScopedState boot_state;
    bool has_replaced_disk = false;                // Until the node is a voter again.
    std::optional<Consensus> consensus;            // nullopt while the node is down.
    FormatVersion version = kNewestFormatVersion;  // What its connections offer.
    bool has_connections = false;
    bool is_paused = false;
    bool is_disk_stalled = false;
    bool has_full_disk = false;
    std::set<NodeId> lossy_peer_ids;
    bool is_writing_large_record = false;  // The disk works, but the flush position stays.
    TimePoint disk_progress_at = kNoDeadline;
    Duration sync_duration{};  // If positive, a sync covers the records that it found at its start.
    TimePoint sync_end_time = kNever;
    size_t syncing_count = 0;
    size_t save_count = 0;
    TimePoint read_started_at = kNoDeadline;
    bool is_cold = false;
    CpuLoad cpu_load;
    uint32_t cpu_limit_millicores = 4000;
    bool drops_sent_wal = false;  // Its messages arrive, as in an MTU black hole.
    Duration link_delay{};        // Of each of its links, in each direction.
    bool has_open_transactions = false;
    bool is_replay_stalled = false;
    bool is_replay_slow = false;  // Replay works, but the applied LSN stays.
    bool replays_early = false;   // As the primary, it applies committed records before their sync.
    ReplayProgress replay_progress;
    Term open_term = 0;
    size_t committed_count = 0;
    TimePoint lease_expiry = kNever;
    TimePoint heartbeat_received_at = kNever;

   private:
    SimulatedCluster& cluster_;
  };

  // `zones` is empty, or has a letter for the zone of each member, or '-' for none.
  SimulatedCluster(size_t member_count, uint64_t seed, std::string_view zones = {},
                   Duration demotion_timeout = Configuration().demotion_timeout);

  Node& get_node(NodeId id) { return nodes_[id - 1]; }
  TimePoint get_time() const { return now_; }
  // Includes former members.
  NodeId get_node_count() const { return nodes_.size(); }

  const Membership& get_committed_membership() const { return committed_membership_; }
  size_t get_membership_record_count() const { return membership_record_count_; }

  // By the committed membership.
  std::vector<NodeId> list_zone_members(std::string_view zone) const;

  // These ask the node `primary_id` for the change, and return false if it refuses.
  bool add_member(NodeId primary_id, const std::string& zone = {});
  bool remove_member(NodeId primary_id, NodeId id);
  bool alter_member(NodeId primary_id, NodeId id, const MemberChange& change);
  bool change_zone(NodeId primary_id, NodeId id, const std::string& zone) {
    return alter_member(primary_id, id, {.zone = zone});
  }

  void start_node(NodeId id);
  // Loses the unflushed records and closes the node's connections.
  void crash_node(NodeId id);
  // Also loses the node's BootScopedState.
  void power_off_node(NodeId id);
  // The node must be down.
  void replace_disk(NodeId id, SimulatedDisk disk);
  void isolate_node(NodeId id);
  // They keep their links to each other.
  void isolate_nodes(const std::vector<NodeId>& ids);
  // Blocks both directions and closes the connection, or reverts both.
  void set_link_cut(NodeId id, NodeId peer_id, bool is_cut);
  // Tells the peers that their connections to the node have closed.
  void reset_connections(NodeId id);
  // Does nothing unless they were reset.
  void restore_connections(NodeId id);

  void run_for(Duration duration);
  // Returns false if `timeout` passes first.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);
  // Runs until a record that is appended after this call commits.
  [[nodiscard]] bool run_until_commit(Duration timeout);

  // Returns the node that accepts writes in the highest term, or kNoNode.
  NodeId find_primary() const;

  // For the messages of failed tests.
  std::string describe_nodes() const;

  std::set<std::pair<NodeId, NodeId>> blocked_links;  // (sender, recipient)
  unsigned loss_percent = 0;                          // Also the share of duplicated messages.
  unsigned max_delay_ms = 1;
  // For forced elections: commits can be lost, but no node may erase those that it knows of.
  bool allows_history_loss = false;
  // For survivor elections: the zones of demoted voters do not count for I10.
  bool allows_demoted_zones = false;

 private:
  struct Delivery {
    NodeId sender_id;
    NodeId recipient_id;
    std::function<void(Node& recipient)> deliver;
  };

  std::vector<Member> make_initial_members(NodeId id) const;
  bool try_change_member(NodeId primary_id, NodeId id,
                         const std::function<void(Consensus&)>& change);
  void check_electable_nodes() const;
  void check_zones_of_commit(const Node& primary) const;
  void check_lease(const Node& primary) const;
  void run_step();
  void stream_records(Node& node);
  void transmit(const Delivery& delivery);

  const NodeId initial_member_count_;
  const std::string initial_zones_;
  const Duration demotion_timeout_;
  std::mt19937_64 random_;
  TimePoint now_ = TimePoint(1h);
  std::deque<Node> nodes_;
  std::multimap<TimePoint, Delivery> deliveries_;
  std::vector<Term> committed_terms_;
  Membership committed_membership_ = make_initial_membership(make_initial_members(1));
  size_t membership_record_count_ = 0;
  std::set<Term> started_terms_;
  wal::LogPosition highest_position_;
};

}  // namespace walshift::consensus
