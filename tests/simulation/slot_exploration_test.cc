#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <unordered_set>

#include "common/checksum.h"
#include "common/codec.h"
#include "tests/simulation/slot_model.h"

// Visits every interleaving of a small configuration: two nodes with a session each, which creates
// a slot and then cancels or persists and drops it; one unchunked transaction; and at most one
// failover, from node 1 to node 2, which loses any part of the uncommitted log.
namespace walshift::simulation {
namespace {

using slot::Operation;
using slot::Scope;

enum class SessionStep : uint8_t {
  kCreate,
  kWaitingOrCancel,
  kWaiting,
  kPersistOrCancel,
  kRelease,
  kDrop,
  kDone
};

struct NodeState {
  slot::StateMachine machine;
  SessionStep session_step = SessionStep::kCreate;
  Lsn applied_lsn = 0;
  Term primary_term = 0;
  Term writable_term = 0;
  bool log_logical_info = false;
  bool has_barrier = false;
};

struct ClusterState {
  std::array<NodeState, 2> nodes;
  Term term = 1;  // Also the id of the primary.
  CommittedLog log;
  std::vector<Record> uncommitted_records;
  std::vector<std::string> messages;
  RecordKind encoded_transaction = RecordKind::kOther;
  bool is_transaction_appended = false;
};

// Copies of a state machine share their environment, so it acts on the state being expanded.
class NodeEnvironment final : public slot::Environment {
 public:
  NodeEnvironment(std::optional<ClusterState>& state, size_t index)
      : state_(state), index_(index) {}

  std::optional<Lsn> append_status_record(Term term, bool is_on) override {
    return append_record({is_on ? RecordKind::kOn : RecordKind::kOff, term});
  }
  std::optional<Lsn> append_slot_record(Term term, std::string_view payload) override {
    return append_record({RecordKind::kSlot, term, std::string(payload)});
  }
  void set_log_logical_info(bool is_set) override { get_node().log_logical_info = is_set; }
  void set_barrier(bool is_set) override { get_node().has_barrier = is_set; }
  bool is_barrier_complete() override { return true; }
  void enable_writes(Term term) override { get_node().writable_term = term; }
  Lsn get_applied_lsn() override { return get_node().applied_lsn; }
  WallTime get_current_time() override { return 0; }
  bool is_held(std::string_view) override { return false; }

  void send_to_primary(std::string payload) override {
    if (std::ranges::count(state_->messages, payload) == 0) {
      state_->messages.push_back(std::move(payload));
    }
  }

 private:
  NodeState& get_node() { return state_->nodes[index_]; }

  std::optional<Lsn> append_record(Record record) {
    if (record.term != state_->term) {
      return std::nullopt;
    }
    state_->uncommitted_records.push_back(std::move(record));
    return state_->log.get_end_lsn() + state_->uncommitted_records.size();
  }

  std::optional<ClusterState>& state_;
  size_t index_;
};

// The parameter is the scope of each node's slot.
class SlotExploration : public testing::TestWithParam<std::array<Scope, 2>> {
 protected:
  // Returns the number of distinct states.
  size_t explore_states() {
    state_.emplace(ClusterState{{{{{1, 1, environments_[0]}}, {{2, 1, environments_[1]}}}}});
    state_->uncommitted_records.push_back({RecordKind::kTermStart, 1});
    report_leadership(0);
    // The start of the cluster, a term-start record and two joins, is not part of the search.
    for (int record_index = 0; record_index < 3; ++record_index) {
      apply_next_record(0);
      apply_next_record(1);
      while (!state_->messages.empty()) {
        deliver_message();
      }
    }
    visit_state();
    return visited_hashes_.size();
  }

 private:
  using Event = std::function<void()>;

  void visit_state() {
    if (!visited_hashes_.insert(hash_state()).second) {
      return;
    }
    const ClusterState saved = *state_;
    for (const NodeState& node : saved.nodes) {
      saved.log.check_slots(node.machine, node.applied_lsn, 0);
    }
    std::vector<Event> events = list_events();
    if (events.empty()) {
      for (const NodeState& node : saved.nodes) {
        check_invariant(node.session_step == SessionStep::kDone, "a command never completed");
        check_invariant(!node.machine.is_rich() && node.machine.get_retained_lsn() == kMaxLsn,
                        "a node is rich or retains WAL without a slot");
      }
    }
    for (size_t count = 0; saved.term == 1 && count <= saved.uncommitted_records.size(); ++count) {
      events.emplace_back([=, this] { fail_over(count); });
    }
    for (const Event& event : events) {
      state_.emplace(saved);
      event();
      visit_state();
    }
  }

  std::vector<Event> list_events() {
    std::vector<Event> events;
    for (size_t index = 0; index < state_->nodes.size(); ++index) {
      const NodeState& node = state_->nodes[index];
      const auto add_command = [&](SessionStep step, Operation operation, SessionStep next_step) {
        if (node.session_step == step) {
          events.emplace_back([=, this] { submit_command(index, operation, next_step); });
        }
      };
      add_command(SessionStep::kCreate, Operation::kCreate, SessionStep::kPersistOrCancel);
      add_command(SessionStep::kPersistOrCancel, Operation::kPersist, SessionStep::kDrop);
      add_command(SessionStep::kPersistOrCancel, Operation::kRelease, SessionStep::kDone);
      add_command(SessionStep::kWaitingOrCancel, Operation::kRelease, SessionStep::kDone);
      add_command(SessionStep::kRelease, Operation::kRelease, SessionStep::kDone);
      add_command(SessionStep::kDrop, Operation::kDrop, SessionStep::kDone);
      if (node.applied_lsn < state_->log.get_end_lsn() + state_->uncommitted_records.size()) {
        events.emplace_back([=, this] { apply_next_record(index); });
      }
      if (node.primary_term != 0 && node.primary_term != state_->term) {
        events.emplace_back([=, this] { report_leadership(index); });
      }
    }
    if (get_primary().writable_term == state_->term) {
      if (!state_->messages.empty()) {
        events.emplace_back([this] { deliver_message(); });
      }
      if (!state_->is_transaction_appended) {
        events.emplace_back([this] { step_writer(); });
      }
    }
    return events;
  }

  NodeState& get_primary() { return state_->nodes[state_->term - 1]; }

  void submit_command(size_t index, Operation operation, SessionStep next_step) {
    const SessionStep waiting_step =
        operation == Operation::kCreate ? SessionStep::kWaitingOrCancel : SessionStep::kWaiting;
    state_->nodes[index].session_step = waiting_step;
    state_->nodes[index].machine.submit_command(
        GetParam()[index], {.operation = operation, .name = std::to_string(index)},
        [=, this](const slot::Result& result) {
          if (SessionStep& step = state_->nodes[index].session_step; step == waiting_step) {
            step = result.outcome == slot::Outcome::kSuccess || operation == Operation::kRelease
                       ? next_step
                       : SessionStep::kRelease;
            check_invariant(operation != Operation::kDrop || step == next_step,
                            "a created slot disappeared");
          }
        });
  }

  // A record counts as committed from the moment that any node applies it.
  void apply_next_record(size_t index) {
    NodeState& node = state_->nodes[index];
    if (++node.applied_lsn > state_->log.get_end_lsn()) {
      state_->log.add_record(state_->uncommitted_records.front());
      state_->uncommitted_records.erase(state_->uncommitted_records.begin());
    }
    state_->log.apply_record(node.machine, node.applied_lsn);
  }

  void deliver_message() {
    get_primary().machine.receive_message(state_->messages.front());
    state_->messages.erase(state_->messages.begin());
  }

  void step_writer() {
    RecordKind& kind = state_->encoded_transaction;
    if (kind == RecordKind::kOther || (kind == RecordKind::kLean && get_primary().has_barrier)) {
      kind = get_primary().log_logical_info ? RecordKind::kRich : RecordKind::kLean;
    } else {
      state_->uncommitted_records.push_back(
          {std::exchange(kind, RecordKind::kOther), state_->term});
      state_->is_transaction_appended = true;
    }
  }

  void report_leadership(size_t index) {
    NodeState& node = state_->nodes[index];
    node.primary_term = &node == &get_primary() ? state_->term : 0;
    node.machine.change_leadership(node.primary_term);
  }

  void fail_over(size_t surviving_record_count) {
    state_->uncommitted_records.resize(surviving_record_count);
    state_->uncommitted_records.push_back({RecordKind::kTermStart, ++state_->term});
    state_->messages.clear();
    state_->encoded_transaction = RecordKind::kOther;
    report_leadership(1);
  }

  uint64_t hash_state() const {
    std::string bytes;
    ByteWriter writer(bytes);
    const auto write_fields = [&](const auto&... fields) {
      codec::encode(std::tie(codec::version_1::kVarints, fields...), kFormatVersion1, bytes);
    };
    const auto write_record = [&](const Record& record) {
      write_fields(static_cast<int>(record.kind), record.payload);
    };
    write_fields(state_->term, static_cast<int>(state_->encoded_transaction),
                 state_->is_transaction_appended, state_->messages.size());
    for (const std::string& message : state_->messages) {
      writer.write_string(message);
    }
    for (const NodeState& node : state_->nodes) {
      write_fields(node.machine.encode_state_for_tests(), static_cast<int>(node.session_step),
                   node.applied_lsn, node.log_logical_info, node.has_barrier);
      for (Lsn lsn = node.applied_lsn + 1; lsn <= state_->log.get_end_lsn(); ++lsn) {
        write_record(state_->log.get_record(lsn));
      }
    }
    std::ranges::for_each(state_->uncommitted_records, write_record);
    return compute_checksum(bytes);
  }

  std::optional<ClusterState> state_;
  std::array<NodeEnvironment, 2> environments_{{{state_, 0}, {state_, 1}}};
  std::unordered_set<uint64_t> visited_hashes_;
};

INSTANTIATE_TEST_SUITE_P(Scopes, SlotExploration,
                         testing::Values(std::array{Scope::kLocal, Scope::kLocal},
                                         std::array{Scope::kCluster, Scope::kLocal},
                                         std::array{Scope::kLocal, Scope::kCluster},
                                         std::array{Scope::kCluster, Scope::kCluster}));

TEST_P(SlotExploration, InvariantsHoldInEveryState) {
  const size_t state_count = explore_states();
  fmt::print("{:>10}  states\n", state_count);
  EXPECT_GT(state_count, 10'000) << "the search has ended early";
}

}  // namespace
}  // namespace walshift::simulation
