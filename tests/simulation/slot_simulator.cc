#include "tests/simulation/slot_simulator.h"

#include <algorithm>
#include <utility>

namespace walshift::simulation {
namespace {

using slot::Operation;
using slot::Outcome;
using slot::Scope;

constexpr int kStepCount = 5000;  // Of one millisecond each.

}  // namespace

std::optional<Lsn> SlotSimulator::Node::append_status_record(Term term, bool is_on) {
  return simulator->append_record(*this, {is_on ? RecordKind::kOn : RecordKind::kOff, term});
}

std::optional<Lsn> SlotSimulator::Node::append_slot_record(Term term, std::string_view payload) {
  return simulator->append_record(*this, {RecordKind::kSlot, term, std::string(payload)});
}

bool SlotSimulator::Node::is_barrier_complete() {
  const bool is_complete = std::ranges::none_of(chunked_commits, [&](const Record& record) {
    return record.kind == RecordKind::kLean && record.term == member->open_term;
  });
  simulator->count_event("lean chunks delay the barrier", !is_complete);
  return is_complete;
}

void SlotSimulator::Node::set_barrier(bool is_set) {
  simulator->count_event("incomplete barrier is lifted",
                         has_barrier && !is_set && !is_barrier_complete());
  has_barrier = is_set;
}

void SlotSimulator::Node::send_to_primary(std::string payload) {
  simulator->messages_.push_back(std::move(payload));
}

bool SlotSimulator::Node::is_held(std::string_view) {
  return simulator->are_faults_enabled_ && simulator->draw_chance(40);
}

slot::Limits SlotSimulator::Node::make_limits() const {
  return {.lost_node_ids = member->consensus->get_membership().removed_ids};
}

SlotSimulator::SlotSimulator(uint64_t seed, Coverage& coverage)
    : random_(seed), coverage_(coverage) {
  update_nodes();
}

void SlotSimulator::update_nodes() {
  const consensus::Membership& membership = cluster_.get_committed_membership();
  // A removed node serves its sessions until it learns of its removal.
  std::erase_if(nodes_, [&](const Node& node) {
    return membership.has_removed(node.id) &&
           (!are_faults_enabled_ || (node.machine && node.member->consensus->is_removed()));
  });
  const NodeId id = nodes_.empty() ? 1 : nodes_.back().id + 1;
  for (const consensus::Member& member : membership.members) {
    if (member.id >= id) {
      Node& node = nodes_.emplace_back();
      node.simulator = this;
      node.id = member.id;
      node.member = &cluster_.get_node(member.id);
      start_node(node);
    }
  }
}

void SlotSimulator::change_membership() {
  const Node* primary = find_primary();
  if (primary == nullptr) {
    return;
  }
  const size_t member_count = primary->member->consensus->get_membership().members.size();
  if (member_count < 4 + draw_number(2)) {
    cluster_.add_member(primary->id);
  } else if (const NodeId id = draw_node().id; cluster_.remove_member(primary->id, id)) {
    for (const auto& [name, slot] : primary->machine->get_slot_set(Scope::kCluster).get_slots()) {
      count_event("removal of a node that uses a slot", slot.get_active_session().node_id == id);
    }
  }
}

void SlotSimulator::run_simulation() {
  for (int step = 0; step < kStepCount; ++step) {
    cluster_.run_for(1ms);
    update_nodes();
    if (changes_membership_ && draw_number(600) == 0) {
      change_membership();
    }
    if (draw_number(150) == 0 && draw_chance(fault_percent_)) {
      inject_fault();
    } else if (draw_number(500) == 0) {
      heal_faults();
    }
    run_random_step();
    run_random_step();
  }
  check_convergence();
}

std::optional<Lsn> SlotSimulator::append_record(const Node& node, const Record& record) {
  if (record.term != node.member->open_term) {
    count_event("append by a deposed primary");
    return std::nullopt;
  }
  std::vector<Term>& terms = node.member->disk.record_terms;
  terms.push_back(record.term);
  uncommitted_records_[{terms.size(), record.term}] = record;
  return terms.size();
}

SlotSimulator::Node* SlotSimulator::find_primary() {
  const auto node = std::ranges::find(nodes_, cluster_.find_primary(), &Node::id);
  return node != nodes_.end() && node->is_running() ? &*node : nullptr;
}

void SlotSimulator::run_random_step() {
  ++time_;
  Node& node = draw_node();
  if (!node.is_running()) {
    return;
  }
  const Lsn catch_up_lsn = node.member->consensus->get_catch_up_lsn();
  const uint64_t percentile = draw_number(100);
  if (percentile < 1) {
    write_checkpoint(node);
  } else if (percentile < 3) {
    step_local_save(node);
  } else if (percentile < 10) {
    report_leadership(node);
  } else if (percentile < 14) {
    run_maintenance(node);
  } else if (percentile < 35) {
    step_writer(node);
  } else if (percentile < 50) {
    deliver_message();
  } else if (percentile < 85) {
    apply_records(node, 1 + draw_number(16));
  } else if (catch_up_lsn != kInvalidLsn &&
             node.member->disk.get_position(node.applied_lsn).lsn >= catch_up_lsn) {
    step_session(node, node.sessions[draw_number(node.sessions.size())]);
  }
  check_node(node);
}

void SlotSimulator::inject_fault() {
  Node& random_node = draw_node();
  Node& node = find_primary() != nullptr && draw_chance(40) ? *find_primary() : random_node;
  switch (draw_number(10)) {
    case 0:
      return crash_node(node);
    case 1:
    case 2:
      crash_node(node);
      return start_node(node);
    case 3:
      return cluster_.isolate_node(node.id);
    case 4:
      node.member->is_paused = true;
      return;
    case 5:
      node.member->is_disk_stalled = true;
      return;
    case 6:
      cluster_.loss_percent = draw_number(20);
      cluster_.max_delay_ms = 1U << draw_number(6);
      return;
    default:
      if (random_node.is_running()) {
        random_node.member->consensus->request_leadership();
      }
  }
}

void SlotSimulator::heal_faults() {
  cluster_.blocked_links.clear();
  cluster_.loss_percent = 0;
  cluster_.max_delay_ms = 1;
  for (Node& node : nodes_) {
    node.member->is_paused = node.member->is_disk_stalled = false;
    if (!node.machine) {
      start_node(node);
    }
  }
}

void SlotSimulator::crash_node(Node& node) {
  last_revocation_time_ = time_;
  cluster_.crash_node(node.id);
  node.machine.reset();
  if (const auto bytes = std::exchange(node.unfinished_save, std::nullopt);
      bytes && draw_chance(50)) {
    count_event("crash during a save of local slots");
    node.disk.local_slots = *bytes;
  }
}

void SlotSimulator::start_node(Node& node) {
  if (!node.member->consensus) {
    cluster_.start_node(node.id);
  }
  node.reported_leadership = {};
  node.sessions = {};
  node.encoded_transactions.clear();
  node.chunked_commits.clear();
  node.applied_lsn = node.disk.checkpoint_lsn;
  node.writable_term = 0;
  node.log_logical_info = node.has_barrier = false;
  node.machine.emplace(node.id, random_() | 1, node);
  if (!node.disk.checkpoint_state.empty()) {
    count_event("restart from a checkpoint inside a chunked transaction",
                log_.get_restart_lsn(node.applied_lsn) < node.applied_lsn);
    node.machine->restore_replicated_state(node.disk.checkpoint_state);
  }
  if (!node.disk.local_slots.empty()) {
    node.machine->restore_local_slots(node.disk.local_slots, 0);
  }
}

void SlotSimulator::report_leadership(Node& node) {
  const consensus::Consensus& consensus = *node.member->consensus;
  const std::pair leadership(consensus.get_term(), consensus.get_primary_id());
  if (std::exchange(node.reported_leadership, leadership) != leadership) {
    node.machine->change_leadership(consensus.is_primary() ? consensus.get_term() : 0);
  }
}

void SlotSimulator::commit_record(Term term) {
  const Lsn lsn = log_.get_end_lsn() + 1;
  Record record{lsn == 1 || log_.get_record(lsn - 1).term != term ? RecordKind::kTermStart
                                                                  : RecordKind::kOther,
                term};
  while (!uncommitted_records_.empty() && uncommitted_records_.begin()->first.first <= lsn) {
    const Record candidate = uncommitted_records_.extract(uncommitted_records_.begin()).mapped();
    if (candidate.term == term) {
      record = candidate;
    } else {
      count_event("failover loses an on record", candidate.kind == RecordKind::kOn);
      count_event("failover loses an off record", candidate.kind == RecordKind::kOff);
      count_event("failover loses a slot record", candidate.kind == RecordKind::kSlot);
    }
  }
  count_event("failover aborts a chunked transaction",
              record.kind == RecordKind::kTermStart && log_.get_restart_lsn(lsn - 1) < lsn - 1);
  log_.add_record(std::move(record));
}

void SlotSimulator::apply_records(Node& node, uint64_t max_count) {
  const Lsn limit_lsn = std::min({node.applied_lsn + max_count, node.member->committed_count,
                                  node.member->disk.flushed_count});
  while (node.applied_lsn < limit_lsn) {
    if (node.applied_lsn == log_.get_end_lsn()) {
      commit_record(node.member->disk.record_terms[node.applied_lsn]);
    }
    if (log_.get_record(++node.applied_lsn).kind == RecordKind::kSlot) {
      apply_slot_record(node);
    } else {
      log_.apply_record(*node.machine, node.applied_lsn);
    }
    check_node(node);
  }
}

void SlotSimulator::apply_slot_record(Node& node) {
  const slot::SlotSet& slots = node.machine->get_slot_set(Scope::kCluster);
  const slot::Command command = slot::decode_command(log_.get_record(node.applied_lsn).payload);
  const slot::SlotSet::Map previous_slots = slots.get_slots();
  log_.apply_record(*node.machine, node.applied_lsn);
  if (command.operation == Operation::kRevokeNode) {
    last_revocation_time_ = time_;
  }
  for (const auto& [name, before] : previous_slots) {
    const bool is_named = name == command.name;
    const slot::Slot* after = slots.find_slot(name);
    if (after == nullptr) {
      creations_[before.plugin].is_dropped |= is_named && command.operation == Operation::kDrop;
    } else if (before.state == slot::State::kReady &&
               after->confirmed_lsn != before.confirmed_lsn) {
      const bool skips_this_record = before.confirmed_lsn == node.applied_lsn - 1 &&
                                     after->confirmed_lsn == node.applied_lsn &&
                                     is_holder_caught_up(before);
      count_event("caught-up slot passes a slot record", skips_this_record);
      check_invariant(after->confirmed_lsn > before.confirmed_lsn &&
                          ((is_named && before.holder == command.session) || skips_this_record),
                      "a slot moved backward, or for a session that does not hold it");
    }
  }
  check_backfill_requests(node, command, previous_slots);
}

// The `plugin` of a simulated request identifies the creation that it is meant for.
void SlotSimulator::check_backfill_requests(const Node& node, const slot::Command& command,
                                            const slot::SlotSet::Map& previous_slots) {
  const slot::SlotSet& slots = node.machine->get_slot_set(Scope::kCluster);
  const slot::Slot* named_slot = slots.find_slot(command.name);
  const bool is_meant = named_slot != nullptr && named_slot->plugin == command.plugin;
  if (command.operation == Operation::kBackfill) {
    count_event("backfill request finds a newer slot of its name",
                named_slot != nullptr && !is_meant);
    if (is_meant) {
      creations_[command.plugin].backfill_lsns.insert(node.applied_lsn);
    }
  } else if (command.operation == Operation::kCreate && is_meant && !command.source_name.empty()) {
    const std::set<Lsn>& lsns =
        creations_[previous_slots.at(command.source_name).plugin].backfill_lsns;
    creations_[command.plugin].backfill_lsns.insert(lsns.begin(),
                                                    lsns.upper_bound(node.applied_lsn));
    count_event("copy inherits a backfill request", !named_slot->backfill_sources.empty());
  }
  const std::vector<Lsn>& lsns = log_.get_backfill_lsns();
  for (const auto& [name, slot] : slots.get_slots()) {
    for (auto lsn = std::ranges::upper_bound(lsns, slot.confirmed_lsn);
         slot.needs_wal() && lsn != lsns.end() && *lsn <= node.applied_lsn; ++lsn) {
      const bool is_expected = creations_[slot.plugin].backfill_lsns.contains(*lsn);
      check_invariant(
          is_backfill_addressee(slot, slot::decode_command(log_.get_record(*lsn).payload), *lsn) ==
                  is_expected &&
              (!is_expected || *lsn <= slot.last_backfill_lsn),
          "a slot misses a backfill request, or obeys that of another");
    }
  }
}

// Searches the adjacent slot records that end at the slot's position.
bool SlotSimulator::is_holder_caught_up(const slot::Slot& slot) const {
  for (Lsn lsn = slot.confirmed_lsn; log_.get_record(lsn).kind == RecordKind::kSlot; --lsn) {
    const slot::Command command = slot::decode_command(log_.get_record(lsn).payload);
    if (command.name == slot.name && command.session == slot.holder &&
        (command.operation == Operation::kAcquire ||
         (command.operation == Operation::kAdvance && command.is_caught_up))) {
      return command.operation == Operation::kAdvance;
    }
  }
  return false;
}

void SlotSimulator::deliver_message() {
  if (messages_.empty()) {
    return;
  }
  Node* primary = find_primary();
  // Mostly in order, in bursts, as over TCP.
  for (uint64_t count = 1 + draw_number(messages_.size()); count > 0; --count) {
    const size_t index = draw_chance(10) ? draw_number(messages_.size()) : 0;
    const std::string payload = std::move(messages_[index]);
    messages_.erase(messages_.begin() + index);
    if (primary != nullptr && draw_chance(95)) {
      primary->machine->receive_message(payload);
    }
    if (draw_chance(10)) {
      delayed_messages_.push_back(payload);
    }
  }
  if (primary != nullptr && !delayed_messages_.empty()) {
    primary->machine->receive_message(delayed_messages_[draw_number(delayed_messages_.size())]);
  }
}

void SlotSimulator::step_writer(Node& node) {
  if (node.writable_term == 0 || node.writable_term != node.member->open_term) {
    return;
  }
  if (time_ >= upgrade_time_ && node.machine->get_cluster_version() == kFormatVersion1) {
    append_record(node, {RecordKind::kClusterVersion, node.writable_term});
  }
  if (!node.chunked_commits.empty() && draw_chance(10)) {
    return end_chunked_transaction(node);
  }
  if (!draw_chance(write_percent_)) {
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
  } else if (draw_chance(10)) {
    const Lsn begin_lsn = node.member->disk.record_terms.size();
    append_record(node, {RecordKind::kBegin, node.writable_term});
    // A streamed load is decodable at either level.
    node.chunked_commits.push_back(
        {draw_chance(30) ? RecordKind::kRich : kind, node.writable_term, "", begin_lsn});
  } else {
    append_record(node, {kind, node.writable_term});
  }
}

void SlotSimulator::end_chunked_transaction(Node& node) {
  std::swap(node.chunked_commits[draw_number(node.chunked_commits.size())],
            node.chunked_commits.back());
  Record& record = node.chunked_commits.back();
  record.kind = draw_chance(20) ? RecordKind::kAbort : record.kind;
  append_record(node, record);
  node.chunked_commits.pop_back();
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
  slot::Limits limits = node.make_limits();
  if (draw_chance(3)) {
    limits.minimum_restart_lsn = draw_number(node.applied_lsn + 1);
  } else if (draw_chance(3)) {
    limits.idle_timeout = 100us;
  } else if (const NodeId id = draw_node().id; id != node.id && draw_chance(10)) {
    limits.lost_node_ids.push_back(id);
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
  session.start_time = time_;
  if (draw_chance(session.scope == Scope::kLocal ? 30 : 10)) {
    session.command.plugin = std::to_string(time_);
    session.command.is_temporary = draw_chance(20);
    session.command.source_name = draw_chance(20) ? draw_name() : "";
    creations_[session.command.plugin] = {};
    submit_command(node, session, Operation::kCreate, SessionState::kCreating);
  } else if (const slot::Slot* slot =
                 node.machine->get_slot_set(Scope::kCluster).find_slot(session.command.name);
             slot != nullptr && session.scope == Scope::kCluster &&
             node.machine->get_cluster_version() >= kFormatVersion4 && draw_chance(20)) {
    session.command.plugin = slot->plugin;
    session.command.backfill_request.slot_create_lsn = slot->create_record_lsn;
    submit_command(node, session, Operation::kBackfill, SessionState::kIdle);
  } else if (draw_chance(30)) {
    submit_command(node, session, Operation::kAcquire,
                   draw_chance(50) ? SessionState::kConsuming : SessionState::kPollAcquiring);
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
  if (session.state >= SessionState::kPollAcquiring) {
    return step_poll(node, session);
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
      creations_[session.command.plugin].processed_lsn = result->slot.confirmed_lsn;
      submit_command(node, session, Operation::kPersist, SessionState::kPersisting);
    }
  } else if (session.state == SessionState::kPersisting) {
    const bool is_local = session.scope == Scope::kLocal;
    if (is_success) {
      count_event(is_local ? "local creation" : "cluster creation");
      count_event(is_local ? "local slot starts inside a chunked transaction"
                           : "cluster slot starts inside a chunked transaction",
                  result->slot.restart_lsn < result->slot.confirmed_lsn);
      count_event("slot restarts before its on record",
                  result->slot.restart_lsn < result->slot.activation_lsn);
      count_event("creation on an added node", node.id > 4);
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
    // A stream that ends submits its last advance and its release together.
    const bool is_ending = draw_chance(30);
    session.command.confirmed_lsn =
        is_ending ? node.applied_lsn : draw_number(node.applied_lsn + 1);
    session.command.restart_lsn = log_.get_restart_lsn(session.command.confirmed_lsn);
    session.command.backfill =
        log_.make_backfill_state(result->slot, session.command.confirmed_lsn);
    session.command.is_caught_up = draw_chance(50);
    Lsn& processed_lsn = creations_[result->slot.plugin].processed_lsn;
    processed_lsn = std::max(processed_lsn, session.command.confirmed_lsn);
    submit_command(node, session, Operation::kAdvance, SessionState::kConsuming);
    if (is_ending) {
      submit_command(node, session, Operation::kRelease, SessionState::kIdle);
    }
  }
}

// Follows server::DeferredAdvances. `session.command.plugin` identifies the acquired slot.
void SlotSimulator::step_poll(Node& node, Session& session) {
  const std::optional<slot::Result> result = *session.result;
  if (result && session.state == SessionState::kPollAcquiring) {
    check_poll_start(session, *result);
  }
  if (session.state < SessionState::kPollDelivered && draw_chance(5)) {
    count_event("poll loses its client", session.state == SessionState::kPollAnnouncing);
    return submit_command(node, session, Operation::kRelease, SessionState::kIdle);
  }
  if (!result) {
    return;
  }
  if (session.state == SessionState::kPollAcquiring && result->outcome == Outcome::kSuccess) {
    session.decoded_lsn = node.applied_lsn;
    session.command.plugin = result->slot.plugin;
    session.command.backfill = log_.make_backfill_state(result->slot, session.decoded_lsn);
    session.command.is_release_pending = node.machine->get_cluster_version() != kFormatVersion1;
    submit_command(node, session, Operation::kAdvance, SessionState::kPollAnnouncing);
  } else if (session.state == SessionState::kPollAnnouncing) {
    Creation& creation = creations_[session.command.plugin];
    creation.processed_lsn = std::max(creation.processed_lsn, session.decoded_lsn);
    creation.polled_lsn = session.decoded_lsn;
    creation.poll_start_time = session.start_time;
    creation.poll_end_time = time_;
    creation.is_poll_announced = session.command.is_release_pending;
    session.state = SessionState::kPollDelivered;
  } else if (session.state == SessionState::kPollDelivered && draw_chance(10)) {
    crash_node(node);
    start_node(node);
  } else if (session.state == SessionState::kPollDelivered) {
    session.command.is_caught_up = true;
    session.command.confirmed_lsn = session.decoded_lsn;
    session.command.restart_lsn = log_.get_restart_lsn(session.decoded_lsn);
    submit_command(node, session, Operation::kAdvance, SessionState::kPollAdvancing);
  } else {
    submit_command(node, session, Operation::kRelease, SessionState::kIdle);
  }
}

// Without a fault, a poll that follows a response either finds the slot advanced or knows to wait.
void SlotSimulator::check_poll_start(const Session& session, const slot::Result& result) {
  if (result.outcome != Outcome::kSuccess && result.outcome != Outcome::kInUse) {
    return;
  }
  const Creation& creation = creations_.at(result.slot.plugin);
  if (session.start_time < creation.poll_end_time ||
      log_.get_last_commit_lsn(creation.polled_lsn) <= result.slot.confirmed_lsn) {
    return;
  }
  const bool waits = result.outcome == Outcome::kInUse &&
                     (result.slot.is_release_pending || !creation.is_poll_announced);
  count_event("poll waits for the previous poll's advance", waits);
  count_event("poll repeats transactions after a fault", result.outcome == Outcome::kSuccess);
  check_invariant(waits || last_revocation_time_ >= creation.poll_start_time,
                  "a poll repeats transactions, or fails, without a fault");
}

void SlotSimulator::check_node(const Node& node) const {
  for (const Scope scope : kScopes) {
    for (const auto& [name, slot] : node.machine->get_slot_set(scope).get_slots()) {
      check_invariant(slot.state != slot::State::kReady || !creations_.at(slot.plugin).has_failed,
                      "a creation that reported an error left a slot");
      check_invariant(
          slot.state != slot::State::kReady || log_.get_last_commit_lsn(slot.confirmed_lsn) <=
                                                   creations_.at(slot.plugin).processed_lsn,
          "a slot passed a transaction that no consumer has");
    }
  }
  log_.check_slots(*node.machine, node.applied_lsn, node.disk.oldest_wal_lsn);
}

void SlotSimulator::run_until_quiescent() {
  constexpr int kMaxRoundCount = 2000;
  constexpr int kIdleRoundCount = 3;  // Enough for a stalled command to be retransmitted.
  Lsn target_lsn = log_.get_end_lsn();
  for (int round = 0, idle_round_count = 0; idle_round_count < kIdleRoundCount; ++round) {
    check_invariant(round < kMaxRoundCount, "the cluster does not become quiescent");
    cluster_.run_for(20ms);
    update_nodes();
    Node* primary = find_primary();
    const bool was_busy =
        primary == nullptr || primary->writable_term != primary->member->open_term ||
        !uncommitted_records_.empty() ||
        primary->member->consensus->get_membership() != cluster_.get_committed_membership() ||
        cluster_.get_committed_membership().is_joint();
    for (Node& node : nodes_) {
      report_leadership(node);
      while (!node.chunked_commits.empty()) {
        end_chunked_transaction(node);
      }
      apply_records(node, node.member->committed_count);
      node.machine->run_maintenance(node.make_limits());
      step_local_save(node);
    }
    if (was_busy || !uncommitted_records_.empty() || !messages_.empty()) {
      target_lsn = log_.get_end_lsn();
      idle_round_count = 0;
    } else if (std::ranges::min_element(nodes_, {}, &Node::applied_lsn)->applied_lsn >=
               target_lsn) {
      ++idle_round_count;
    }
    for (const std::string& payload : std::exchange(messages_, {})) {
      if (primary != nullptr) {
        primary->machine->receive_message(payload);
      }
    }
  }
}

void SlotSimulator::check_convergence() {
  are_faults_enabled_ = false;
  heal_faults();
  run_until_quiescent();

  const slot::SlotSet::Map cluster_slots =
      nodes_.front().machine->get_slot_set(Scope::kCluster).get_slots();
  for (const auto& [name, slot] : cluster_slots) {
    check_invariant(!slot.is_active() || !cluster_.get_committed_membership().has_removed(
                                             slot.get_active_session().node_id),
                    "a removed node still uses a slot");
  }
  for (const auto& creation : creations_) {
    check_invariant(!creation.second.is_permanent_success || creation.second.is_dropped ||
                        std::ranges::any_of(cluster_slots,
                                            [&](const auto& entry) {
                                              return entry.second.plugin == creation.first;
                                            }),
                    "a created cluster slot disappeared without a drop");
  }
  for (Node& node : nodes_) {
    check_invariant(node.machine->encode_replicated_state() ==
                        nodes_.front().machine->encode_replicated_state(),
                    "the nodes do not converge");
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
  check_invariant(!find_primary()->log_logical_info && !find_primary()->has_barrier,
                  "writers are rich without a slot");
  for (const Node& node : nodes_) {
    check_invariant(!node.machine->is_rich() && node.machine->get_retained_lsn() == kMaxLsn,
                    "a node is rich or retains WAL without a slot");
  }
}

}  // namespace walshift::simulation
