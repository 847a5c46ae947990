#include "tests/simulation/slot_simulator.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

namespace walshift::simulation {
namespace {

using slot::Operation;
using slot::Outcome;
using slot::Scope;

constexpr int kStepCount = 4000;
constexpr std::array kScopes = {Scope::kCluster, Scope::kLocal};

void check_invariant(bool condition, const char* description) {
  if (!condition) {
    throw std::logic_error(description);
  }
}

}  // namespace

std::optional<Lsn> SlotSimulator::Node::append_status_record(Term term, bool is_on) {
  return simulator->append_record(*this, {is_on ? RecordKind::kOn : RecordKind::kOff, term});
}

std::optional<Lsn> SlotSimulator::Node::append_slot_record(Term term, std::string_view payload) {
  return simulator->append_record(*this, {RecordKind::kSlot, term, std::string(payload)});
}

void SlotSimulator::Node::send_to_primary(std::string payload) {
  simulator->messages_.push_back(std::move(payload));
}

bool SlotSimulator::Node::is_held(std::string_view) {
  return simulator->are_faults_enabled_ && simulator->draw_chance(40);
}

SlotSimulator::SlotSimulator(uint64_t seed, Coverage& coverage)
    : random_(seed), coverage_(coverage) {
  NodeId id = kNoNode;
  for (Node& node : nodes_) {
    node.simulator = this;
    node.id = ++id;
    restart_node(node);
  }
}

void SlotSimulator::run_simulation() {
  for (int step = 0; step < kStepCount; ++step) {
    run_random_step();
  }
  check_convergence();
}

std::optional<Lsn> SlotSimulator::append_record(const Node& node, Record record) {
  if (&node != primary_ || record.term != term_) {
    count_event("append by a deposed primary");
    return std::nullopt;
  }
  const auto status = std::find_if(log_.rbegin(), log_.rend(), [](const Record& entry) {
    return entry.kind == RecordKind::kOn || entry.kind == RecordKind::kOff;
  });
  const bool is_rich = status != log_.rend() && status->kind == RecordKind::kOn;
  check_invariant(record.kind != (is_rich ? RecordKind::kOn : RecordKind::kOff),
                  "status records do not alternate");
  check_invariant(!is_rich || record.kind != RecordKind::kLean,
                  "a lean transaction follows an on record");
  log_.push_back(std::move(record));
  return log_.size();
}

void SlotSimulator::run_random_step() {
  ++time_;
  Node& node = nodes_[draw_number(nodes_.size())];
  const uint64_t permille = draw_number(1000);
  const bool is_fault_allowed = draw_chance(fault_percent_);
  if (primary_ == nullptr ? permille < 100 : permille < 3 && is_fault_allowed) {
    elect_primary(node);
  } else if (permille < 7 && is_fault_allowed) {
    restart_node(node);
  } else if (permille < 30) {
    write_checkpoint(node);
  } else if (permille < 50) {
    step_local_save(node);
  } else if (permille < 100) {
    report_leadership(primary_ != nullptr && draw_chance(50) ? *primary_ : node);
  } else if (permille < 180) {
    run_maintenance(node);
  } else if (permille < 280) {
    step_writer(primary_ != nullptr ? *primary_ : node);
  } else if (permille < 380) {
    commit_lsn_ += draw_number(log_.size() - commit_lsn_ + 1);
  } else if (permille < 600) {
    deliver_message();
  } else if (permille < 780) {
    for (uint64_t count = 1 + draw_number(16); count > 0 && node.applied_lsn < commit_lsn_;
         --count) {
      apply_next_record(node);
    }
  } else if (node.applied_lsn >= node.catch_up_lsn) {
    step_session(node, node.sessions[draw_number(node.sessions.size())]);
  }
  check_node(node);
}

void SlotSimulator::restart_node(Node& node) {
  if (primary_ == &node) {
    primary_ = nullptr;
  }
  if (const auto bytes = std::exchange(node.unfinished_save, std::nullopt);
      bytes && draw_chance(50)) {
    count_event("crash during a save of local slots");
    node.disk.local_slots = *bytes;
  }
  node.sessions = {};
  node.encoded_transactions.clear();
  node.applied_lsn = node.disk.checkpoint_lsn;
  node.catch_up_lsn = commit_lsn_;
  node.writable_term = 0;
  node.log_logical_info = node.has_barrier = false;
  node.machine.emplace(node.id, random_() | 1, node);
  if (!node.disk.checkpoint_state.empty()) {
    node.machine->restore_replicated_state(node.disk.checkpoint_state);
  }
  if (!node.disk.local_slots.empty()) {
    node.machine->restore_local_slots(node.disk.local_slots, 0);
  }
}

void SlotSimulator::elect_primary(Node& node) {
  for (const size_t size = commit_lsn_ + draw_number(log_.size() - commit_lsn_ + 1);
       log_.size() > size; log_.pop_back()) {
    count_event("failover loses an on record", log_.back().kind == RecordKind::kOn);
    count_event("failover loses an off record", log_.back().kind == RecordKind::kOff);
    count_event("failover loses a slot record", log_.back().kind == RecordKind::kSlot);
  }
  primary_ = &node;
  node.encoded_transactions.clear();
  log_.push_back({RecordKind::kTermStart, ++term_});
}

void SlotSimulator::report_leadership(Node& node) {
  node.machine->change_leadership(&node == primary_ ? term_ : 0);
}

void SlotSimulator::apply_next_record(Node& node) {
  const Record record = log_[node.applied_lsn++];
  const slot::SlotSet& slots = node.machine->get_slot_set(Scope::kCluster);
  if (record.kind == RecordKind::kTermStart) {
    node.machine->apply_term_start(record.term, node.applied_lsn);
    check_invariant(std::ranges::all_of(slots.get_slots(),
                                        [](const auto& entry) {
                                          return entry.second.state == slot::State::kReady;
                                        }),
                    "an unfinished slot survived a term change");
  } else if (record.kind == RecordKind::kOn || record.kind == RecordKind::kOff) {
    check_invariant(record.kind == RecordKind::kOn || !slots.has_valid_slot(),
                    "an off record follows a valid cluster slot");
    node.machine->apply_status_record(record.kind == RecordKind::kOn, node.applied_lsn);
  } else if (record.kind == RecordKind::kSlot) {
    const slot::Command command = slot::decode_command(record.payload);
    const slot::Slot before =
        slots.find_slot(command.name) != nullptr ? *slots.find_slot(command.name) : slot::Slot();
    node.machine->apply_slot_record(record.payload, node.applied_lsn);
    const slot::Slot* after = slots.find_slot(command.name);
    if (after == nullptr) {
      creations_[before.plugin].is_dropped |= command.operation == Operation::kDrop;
    } else if (before.state == slot::State::kReady &&
               after->confirmed_lsn != before.confirmed_lsn) {
      check_invariant(
          after->confirmed_lsn > before.confirmed_lsn && before.holder == command.session,
          "a slot moved backward, or for a session that does not hold it");
    }
  }
  check_node(node);
}

void SlotSimulator::deliver_message() {
  if (messages_.empty()) {
    return;
  }
  // Mostly in order, in bursts, as over TCP.
  for (uint64_t count = 1 + draw_number(messages_.size()); count > 0; --count) {
    const size_t index = draw_chance(10) ? draw_number(messages_.size()) : 0;
    const std::string payload = std::move(messages_[index]);
    messages_.erase(messages_.begin() + index);
    if (primary_ != nullptr && draw_chance(95)) {
      primary_->machine->receive_message(payload);
    }
    if (draw_chance(10)) {
      delayed_messages_.push_back(payload);
    }
  }
  if (primary_ != nullptr && !delayed_messages_.empty()) {
    primary_->machine->receive_message(delayed_messages_[draw_number(delayed_messages_.size())]);
  }
}

void SlotSimulator::step_writer(Node& node) {
  if (&node != primary_ || node.writable_term != term_) {
    return;
  }
  if (node.encoded_transactions.empty() || draw_chance(50)) {
    node.encoded_transactions.push_back(node.log_logical_info ? RecordKind::kRich
                                                              : RecordKind::kLean);
    return;
  }
  const RecordKind kind = node.encoded_transactions.front();
  node.encoded_transactions.erase(node.encoded_transactions.begin());
  if (kind == RecordKind::kLean && node.has_barrier) {
    check_invariant(node.log_logical_info, "a rejected writer would encode lean again");
    count_event("barrier rejects a transaction");
  } else {
    append_record(node, {kind, term_});
  }
}

void SlotSimulator::step_local_save(Node& node) {
  if (node.unfinished_save) {
    node.disk.local_slots = *std::exchange(node.unfinished_save, std::nullopt);
    node.machine->finish_local_save(node.disk.local_slots);
  } else {
    node.unfinished_save = node.machine->begin_local_save();
  }
}

void SlotSimulator::write_checkpoint(Node& node) {
  node.disk.checkpoint_state = node.machine->encode_replicated_state();
  node.disk.checkpoint_lsn = node.applied_lsn;
  node.disk.oldest_wal_lsn = std::max(node.disk.oldest_wal_lsn,
                                      std::min(node.applied_lsn, node.machine->get_retained_lsn()));
}

void SlotSimulator::run_maintenance(Node& node) {
  slot::Limits limits;
  if (draw_chance(3)) {
    limits.minimum_restart_lsn = draw_number(node.applied_lsn + 1);
  } else if (draw_chance(3)) {
    limits.idle_timeout = 100us;
  } else if (const NodeId id = 1 + draw_number(nodes_.size()); id != node.id && draw_chance(10)) {
    limits.lost_node_ids = {id};
  }
  node.machine->run_maintenance(limits);
}

void SlotSimulator::submit_command(Node& node, Session& session, Operation operation,
                                   SessionState state) {
  session.state = state;
  session.command.operation = operation;
  session.command.session.process_id = static_cast<int32_t>(&session - node.sessions.data());
  session.result = std::make_shared<std::optional<slot::Result>>();
  node.machine->submit_command(session.scope, session.command,
                               [output = session.result](const slot::Result& result) {
                                 check_invariant(!*output, "a command completed twice");
                                 *output = result;
                               });
}

void SlotSimulator::start_operation(Node& node, Session& session) {
  const auto draw_name = [&] { return std::to_string(draw_number(2)); };
  session.scope = draw_chance(40) ? Scope::kLocal : Scope::kCluster;
  session.command = {.name = draw_name()};
  if (draw_chance(session.scope == Scope::kLocal ? 30 : 10)) {
    session.command.plugin = std::to_string(time_);
    session.command.is_temporary = draw_chance(20);
    session.command.source_name = draw_chance(20) ? draw_name() : "";
    creations_[session.command.plugin] = {};
    submit_command(node, session, Operation::kCreate, SessionState::kCreating);
  } else if (draw_chance(30)) {
    submit_command(node, session, Operation::kAcquire, SessionState::kConsuming);
  } else {
    submit_command(node, session, draw_chance(80) ? Operation::kDrop : Operation::kEndSession,
                   SessionState::kIdle);
  }
}

void SlotSimulator::abort_creation(Node& node, Session& session) {
  creations_[session.command.plugin].has_failed = true;
  submit_command(node, session, Operation::kRelease, SessionState::kIdle);
}

void SlotSimulator::step_session(Node& node, Session& session) {
  if (session.state == SessionState::kIdle) {
    if (draw_chance(request_percent_)) {
      start_operation(node, session);
    }
    return;
  }
  const std::optional<slot::Result> result = *session.result;
  const bool is_success = result && result->outcome == Outcome::kSuccess;
  const bool is_cancelled = draw_chance(15);
  if (session.state == SessionState::kCreating) {
    if (is_cancelled || (result && !is_success)) {
      count_event("cancellation before the start position", !result);
      count_event("cancellation before the persist command", is_success);
      abort_creation(node, session);
    } else if (result) {
      submit_command(node, session, Operation::kPersist, SessionState::kPersisting);
    }
  } else if (session.state == SessionState::kPersisting) {
    const bool is_local = session.scope == Scope::kLocal;
    if (is_success) {
      count_event(is_local ? "local creation" : "cluster creation");
      count_event("copy", !session.command.source_name.empty());
      creations_[session.command.plugin].is_permanent_success =
          !is_local && !session.command.is_temporary;
      session.state = SessionState::kIdle;
    } else if (result) {
      count_event(is_local ? "local persist refused" : "cluster persist refused");
      abort_creation(node, session);
    }
  } else if (is_cancelled || (result && !is_success)) {
    submit_command(node, session, Operation::kRelease, SessionState::kIdle);
  } else if (result) {
    count_event("advance after a revocation", result->slot.holder.node_id != node.id);
    session.command.restart_lsn = session.command.confirmed_lsn = draw_number(node.applied_lsn + 1);
    submit_command(node, session, Operation::kAdvance, SessionState::kConsuming);
  }
}

void SlotSimulator::check_node(const Node& node) const {
  for (const Scope scope : kScopes) {
    for (const auto& [name, slot] : node.machine->get_slot_set(scope).get_slots()) {
      check_invariant(slot.state != slot::State::kReady || !creations_.at(slot.plugin).has_failed,
                      "a creation that reported an error left a slot");
      if (!slot.is_valid() || slot.state == slot::State::kRequested) {
        continue;
      }
      check_invariant(slot.restart_lsn >= node.disk.oldest_wal_lsn, "a valid slot lost its WAL");
      check_invariant(slot.activation_lsn != kInvalidLsn &&
                          slot.activation_lsn <= slot.restart_lsn &&
                          log_[slot.activation_lsn - 1].kind == RecordKind::kOn,
                      "a valid slot starts before its on record");
      for (Lsn lsn = slot.activation_lsn; lsn < node.applied_lsn; ++lsn) {
        check_invariant(log_[lsn].kind != RecordKind::kOff, "a valid slot spans an off record");
      }
    }
  }
}

void SlotSimulator::run_until_quiescent() {
  constexpr int kRoundCount = 8;
  for (int round = 0; round < kRoundCount; ++round) {
    commit_lsn_ = log_.size();
    for (Node& node : nodes_) {
      while (node.applied_lsn < commit_lsn_) {
        apply_next_record(node);
      }
      node.machine->run_maintenance({});
      step_local_save(node);
    }
    for (const std::string& payload : std::exchange(messages_, {})) {
      primary_->machine->receive_message(payload);
    }
  }
  check_invariant(commit_lsn_ == log_.size(), "the log still grows without requests");
}

void SlotSimulator::check_convergence() {
  are_faults_enabled_ = false;
  if (primary_ == nullptr) {
    elect_primary(nodes_.front());
  }
  std::ranges::for_each(nodes_, [this](Node& node) { report_leadership(node); });
  run_until_quiescent();
  check_invariant(primary_->writable_term == term_, "the primary does not accept writes");

  const slot::SlotSet::Map cluster_slots =
      primary_->machine->get_slot_set(Scope::kCluster).get_slots();
  for (const auto& creation : creations_) {
    check_invariant(!creation.second.is_permanent_success || creation.second.is_dropped ||
                        std::ranges::any_of(cluster_slots,
                                            [&](const auto& entry) {
                                              return entry.second.plugin == creation.first;
                                            }),
                    "a created cluster slot disappeared without a drop");
  }
  for (Node& node : nodes_) {
    check_invariant(
        node.machine->encode_replicated_state() == primary_->machine->encode_replicated_state(),
        "nodes differ at the same LSN");
    for (Session& session : node.sessions) {
      check_invariant(!session.result || *session.result, "a command never completed");
      for (const Scope scope : kScopes) {
        session.scope = scope;
        submit_command(node, session, Operation::kEndSession, SessionState::kIdle);
      }
    }
  }
  run_until_quiescent();

  for (Node& node : nodes_) {
    for (const Scope scope : kScopes) {
      for (const auto& [name, slot] :
           slot::SlotSet::Map(node.machine->get_slot_set(scope).get_slots())) {
        node.machine->submit_command(scope, {.operation = Operation::kDrop, .name = name});
      }
    }
  }
  run_until_quiescent();
  check_invariant(!primary_->log_logical_info && !primary_->has_barrier,
                  "writers are rich without a slot");
  for (const Node& node : nodes_) {
    check_invariant(!node.machine->is_rich() && node.machine->get_retained_lsn() == kMaxLsn,
                    "a node is rich or retains WAL without a slot");
  }
}

}  // namespace walshift::simulation
