#pragma once

#include <array>
#include <list>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "tests/simulation/slot_model.h"
#include "tests/unit/consensus/simulated_cluster.h"

namespace walshift::simulation {

// How often each race was reached.
using Coverage = std::map<std::string_view, uint64_t>;

// Runs the production consensus and slot state machines on three to five nodes. The network, disks,
// clock, writers and sessions are simulated, and drawn from the seed.
class SlotSimulator {
 public:
  SlotSimulator(uint64_t seed, Coverage& coverage);

  // Throws std::logic_error for a violated invariant.
  void run_simulation();

 private:
  enum class SessionState {
    kIdle,
    kCreating,
    kPersisting,
    kConsuming,
    // The steps of pg_logical_slot_get_changes.
    kPollAcquiring,
    kPollAnnouncing,
    kPollDelivered,
    kPollAdvancing,
  };

  // Follows the protocol of node::SlotService.
  struct Session {
    SessionState state = SessionState::kIdle;
    slot::Scope scope = slot::Scope::kCluster;
    slot::Command command;
    std::shared_ptr<std::optional<slot::Result>> result;
    Lsn decoded_lsn = 0;
    WallTime start_time = 0;
  };

  struct Disk {
    std::string checkpoint_state;
    Lsn checkpoint_lsn = 0;
    std::string local_slots;
    Lsn oldest_wal_lsn = 0;
  };

  struct Node final : slot::Environment {
    std::optional<Lsn> append_status_record(Term term, bool is_on) override;
    std::optional<Lsn> append_slot_record(Term term, std::string_view payload) override;
    void set_log_logical_info(bool is_set) override { log_logical_info = is_set; }
    void set_barrier(bool is_set) override;
    bool is_barrier_complete() override;
    void enable_writes(Term term) override {
      writable_term = term;
      encoded_transactions.clear();
    }
    void send_to_primary(std::string payload) override;
    Lsn get_applied_lsn() override { return applied_lsn; }
    WallTime get_current_time() override { return simulator->time_; }
    bool is_held(std::string_view) override;
    slot::Limits make_limits() const;
    bool is_running() const { return machine && !member->is_paused; }

    SlotSimulator* simulator = nullptr;
    NodeId id = kNoNode;
    consensus::SimulatedCluster::Node* member = nullptr;
    std::pair<Term, NodeId> reported_leadership;
    Disk disk;
    std::optional<slot::StateMachine> machine;
    std::optional<std::string> unfinished_save;
    std::array<Session, 3> sessions;
    std::vector<RecordKind> encoded_transactions;
    std::vector<Record> chunked_commits;  // Of the transactions whose begin record is appended.
    Lsn applied_lsn = 0;
    Term writable_term = 0;
    bool log_logical_info = false;
    bool has_barrier = false;
  };

  uint64_t draw_number(uint64_t limit) { return random_() % limit; }
  bool draw_chance(uint64_t percent) { return draw_number(100) < percent; }
  void count_event(std::string_view name, bool has_occurred = true) {
    coverage_[name] += has_occurred;
  }

  std::optional<Lsn> append_record(const Node& node, const Record& record);
  Node* find_primary();
  Node& draw_node() { return *std::next(nodes_.begin(), draw_number(nodes_.size())); }
  void change_membership();
  void update_nodes();
  void run_random_step();
  void inject_fault();
  void heal_faults();
  void crash_node(Node& node);
  void start_node(Node& node);
  void report_leadership(Node& node);
  void apply_records(Node& node, uint64_t max_count);
  void apply_slot_record(Node& node);
  void check_backfill_requests(const Node& node, const slot::Command& command,
                               const slot::SlotSet::Map& previous_slots);
  bool is_holder_caught_up(const slot::Slot& slot) const;
  void commit_record(Term term);
  void deliver_message();
  void step_writer(Node& node);
  void end_chunked_transaction(Node& node);
  void step_local_save(Node& node);
  void write_checkpoint(Node& node);
  void run_maintenance(Node& node);

  void submit_command(Node& node, Session& session, slot::Operation operation, SessionState state);
  void start_operation(Node& node, Session& session);
  void step_session(Node& node, Session& session);
  void step_poll(Node& node, Session& session);
  void check_poll_start(const Session& session, const slot::Result& result);
  void abort_creation(Node& node, Session& session);

  void run_until_quiescent();
  void check_node(const Node& node) const;
  void check_convergence();

  std::mt19937_64 random_;
  Coverage& coverage_;
  // Rates vary by seed: frequent faults and requests hide the races that need many steps.
  const uint64_t fault_percent_ = 100 >> draw_number(5);
  const uint64_t request_percent_ = 100 >> draw_number(3);
  const uint64_t write_percent_ = draw_chance(75) ? 100 : 3;
  bool are_faults_enabled_ = true;
  WallTime time_ = 0;
  WallTime last_revocation_time_ = -1;  // Of any event that can void an advance.
  const bool changes_membership_ = draw_chance(50);
  // When the slot state machines leave cluster version 1.
  const WallTime upgrade_time_ = draw_chance(70) ? 0 : static_cast<WallTime>(draw_number(8000));
  std::list<Node> nodes_;  // The members, and the removed nodes that have not yet noticed it.
  consensus::SimulatedCluster cluster_{4, random_()};

  // The simulated disks hold only terms. By log matching, an LSN and a term identify a record.
  std::map<std::pair<Lsn, Term>, Record> uncommitted_records_;
  CommittedLog log_;
  std::vector<std::string> messages_;
  std::vector<std::string> delayed_messages_;  // Duplicates that can arrive at any later time.

  // Names are reused, so each creation is identified by a unique plugin name.
  struct Creation {
    bool has_failed = false;
    bool is_permanent_success = false;
    bool is_dropped = false;
    Lsn processed_lsn = 0;  // The slot's consumers have the transactions up to this LSN.
    // The last poll whose response has reached its client.
    Lsn polled_lsn = 0;
    WallTime poll_start_time = 0;
    WallTime poll_end_time = 0;
    bool is_poll_announced = false;  // Impossible at cluster version 1.
    std::set<Lsn> backfill_lsns;  // The requests for the slot, and the earlier ones for its source.
  };
  std::map<std::string, Creation> creations_;
};

}  // namespace walshift::simulation
