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
  size_t flushed_count = 0;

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
    TimePoint get_disk_wait_start() const override { return disk_progress_at; }
    void begin_term(Term term) override;
    void end_term() override { open_term = 0; }
    void truncate_log(Lsn end_lsn) override;
    void save_state(const DurableState& state) override { disk.state = state; }
    void send_message(NodeId recipient_id, Message message) override;
    void publish_commit_lsn(Lsn commit_lsn) override;
    void publish_lease_expiry(TimePoint expiry) override { lease_expiry = expiry; }

    const NodeId id;
    SimulatedDisk disk;
    std::optional<Consensus> consensus;  // nullopt while the node is down.
    bool is_paused = false;
    bool is_disk_stalled = false;
    bool is_writing_large_record = false;  // The disk works, but the flush position stays.
    TimePoint disk_progress_at = kNoDeadline;
    Term open_term = 0;
    size_t committed_count = 0;
    TimePoint lease_expiry = kNever;

   private:
    SimulatedCluster& cluster_;
  };

  SimulatedCluster(size_t member_count, uint64_t seed);

  Node& get_node(NodeId id) { return nodes_[id - 1]; }
  void start_node(NodeId id);
  // Loses the unflushed records and closes the node's connections.
  void crash_node(NodeId id);
  void isolate_node(NodeId id);
  // Tells the peers that their connections to the node have closed.
  void reset_connections(NodeId id);

  void run_for(Duration duration);
  // Returns false if `timeout` passes first.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);
  // Runs until a record that is appended after this call commits.
  [[nodiscard]] bool run_until_commit(Duration timeout);

  // Returns the node that accepts writes in the highest term, or kNoNode.
  NodeId find_primary() const;

  std::set<std::pair<NodeId, NodeId>> blocked_links;  // (sender, recipient)
  unsigned loss_percent = 0;                          // Also the share of duplicated messages.
  unsigned max_delay_ms = 1;

 private:
  struct Delivery {
    NodeId sender_id;
    NodeId recipient_id;
    std::function<void(Node& recipient)> deliver;
  };

  void check_electable_nodes() const;
  void run_step();
  void stream_records(Node& node);
  void transmit(const Delivery& delivery);

  std::mt19937_64 random_;
  TimePoint now_ = TimePoint(1h);
  std::deque<Node> nodes_;
  std::multimap<TimePoint, Delivery> deliveries_;
  std::vector<Term> committed_terms_;
  std::set<Term> started_terms_;
  wal::LogPosition highest_position_;
};

}  // namespace walshift::consensus
