#include "tests/unit/consensus/simulated_cluster.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/history_epoch.h"
#include "tests/unit/consensus/quorum_model.h"

namespace walshift::consensus {
namespace {

Member make_member(NodeId id) {
  return {id, fmt::format("node{}", id), fmt::format("host:{}", id), id == 4 ? NodeId{2} : kNoNode};
}

}  // namespace

wal::LogPosition SimulatedCluster::Node::get_insert_position() const {
  return disk.get_position(disk.record_terms.size());
}

wal::LogPosition SimulatedCluster::Node::get_flush_position() const {
  const wal::LogPosition position = disk.get_position(disk.flushed_count);
  synced_lsns[position.term] = std::max(synced_lsns[position.term], position.lsn);
  return position;
}

wal::TermHistory SimulatedCluster::Node::get_term_history() const {
  wal::TermHistory history;
  const std::vector<Term>& terms = disk.record_terms;
  for (auto term = terms.begin(); term != terms.end();
       term = std::ranges::upper_bound(terms, *term)) {
    history.add_term(*term, SimulatedDisk::kFirstLsn + (term - terms.begin()));
  }
  for (const auto& [index, payload] : disk.memberships) {
    history.add_membership(SimulatedDisk::kFirstLsn + index, payload);
  }
  for (const auto& [index, cluster_version] : disk.cluster_versions) {
    history.add_cluster_version(SimulatedDisk::kFirstLsn + index, cluster_version);
  }
  return history;
}

Membership SimulatedCluster::Node::get_logged_membership() const {
  return disk.memberships.empty() ? make_initial_membership(cluster_.make_initial_members(id))
                                  : decode_membership(disk.memberships.rbegin()->second);
}

void SimulatedCluster::Node::append_membership(Term term, std::string_view payload) {
  EXPECT_EQ(open_term, term);
  ++cluster_.membership_record_count_;
  disk.memberships[disk.record_terms.size()] = payload;
  disk.record_terms.push_back(term);
}

void SimulatedCluster::Node::append_cluster_version(Term term, FormatVersion cluster_version) {
  EXPECT_EQ(open_term, term);
  disk.cluster_versions[disk.record_terms.size()] = cluster_version;
  disk.record_terms.push_back(term);
}

void SimulatedCluster::Node::publish_lease_expiry(TimePoint expiry) {
  lease_expiry = expiry;
  cluster_.check_lease(*this);
}

void SimulatedCluster::Node::begin_term(Term term) {
  EXPECT_TRUE(cluster_.started_terms_.insert(term).second) << "two primaries in term " << term;
  EXPECT_EQ(disk.state.term, term);
  for (const Node& other : cluster_.nodes_) {
    EXPECT_FALSE(!cluster_.allows_history_loss && other.lease_expiry > cluster_.now_ &&
                 other.disk.state.term < term)
        << "node " << id << " was elected during the lease of node " << other.id;
  }
  // This also covers the replaced disks that check_electable_nodes exempts. Only a forced
  // primary starts a later epoch.
  if (const std::vector<Term>& committed_terms = cluster_.committed_terms_;
      !committed_terms.empty() && committed_terms.back() < term && get_history_epoch(term) == 0) {
    EXPECT_TRUE(std::ranges::mismatch(committed_terms, disk.record_terms).in1 ==
                committed_terms.end())
        << "node " << id << " was elected without a committed record";
  }
  open_term = term;
  disk.record_terms.push_back(term);
}

void SimulatedCluster::Node::truncate_log(Lsn end_lsn) {
  EXPECT_GE(end_lsn - SimulatedDisk::kFirstLsn, disk.known_commit_count)
      << "node " << id << " erased committed records";
  disk.truncate_records(end_lsn - SimulatedDisk::kFirstLsn);
}

void SimulatedCluster::Node::send_message(NodeId recipient_id, Message message) {
  EXPECT_EQ(disk.state.term, consensus->get_term()) << "node " << id << " has not saved its term";
  if (const auto* reply = std::get_if<VoteReply>(&message);
      reply != nullptr && reply->is_granted && reply->request.kind != VoteKind::kPreVote) {
    EXPECT_EQ(disk.state.voted_for, recipient_id) << "node " << id << " has not saved its vote";
    EXPECT_EQ(boot_state.voted_for, recipient_id);
  }
  const bool is_heartbeat = std::holds_alternative<Heartbeat>(message);
  if (is_heartbeat) {
    cluster_.check_lease(*this);
  }
  const FormatVersion shared_version = std::min(version, cluster_.get_node(recipient_id).version);
  if (shared_version < get_message_version(message)) {
    return;
  }
  std::string bytes;
  encode_message(message, shared_version, bytes);
  cluster_.transmit({id, recipient_id, [this, bytes, is_heartbeat](Node& recipient) {
                       if (is_heartbeat) {
                         recipient.heartbeat_received_at = cluster_.now_;
                       }
                       recipient.consensus->handle_message(id, decode_message(bytes),
                                                           cluster_.now_);
                     }});
}

void SimulatedCluster::Node::publish_commit_lsn(Lsn commit_lsn) {
  ASSERT_LE(commit_lsn, get_insert_position().lsn);
  const size_t record_count = commit_lsn - SimulatedDisk::kFirstLsn;
  disk.known_commit_count = std::max(disk.known_commit_count, record_count);
  if (cluster_.allows_history_loss) {
    committed_count = record_count;
  }
  std::vector<Term>& committed_terms = cluster_.committed_terms_;
  for (; committed_count < record_count; ++committed_count) {
    if (committed_count == committed_terms.size()) {
      committed_terms.push_back(disk.record_terms[committed_count]);
      if (disk.memberships.contains(committed_count)) {
        cluster_.committed_membership_ = decode_membership(disk.memberships[committed_count]);
      }
      cluster_.check_electable_nodes();
      cluster_.check_zones_of_commit(*this);
    }
    ASSERT_EQ(disk.record_terms[committed_count], committed_terms[committed_count])
        << "node " << id << " committed a different record at index " << committed_count;
  }
}

// Fails at the commit itself; the fault sequence that would expose the loss is too rare to sample.
void SimulatedCluster::check_electable_nodes() const {
  const size_t index = committed_terms_.size() - 1;
  for (const Node& candidate : nodes_) {
    const std::vector<Term>& terms = candidate.disk.record_terms;
    if (!candidate.has_replaced_disk &&
        (index >= terms.size() || terms[index] != committed_terms_[index])) {
      EXPECT_FALSE(model::can_elect(candidate.get_logged_membership(),
                                    [&](NodeId id) {
                                      const Node& voter = nodes_[id - 1];
                                      return !voter.disk.state.is_recovering &&
                                             !voter.has_replaced_disk &&
                                             voter.get_flush_position() <=
                                                 candidate.get_insert_position();
                                    }))
          << "node " << candidate.id << " is electable without the record at index " << index;
    }
  }
}

// I10. A disk counts even if it was destroyed while its acknowledgment was under way.
void SimulatedCluster::check_zones_of_commit(const Node& primary) const {
  const Lsn end_lsn = SimulatedDisk::kFirstLsn + committed_terms_.size();
  const Membership membership = primary.get_logged_membership();
  std::set<std::string_view> voter_zones;
  std::set<std::string_view> synced_zones;
  for (const Member& member : membership.members) {
    const bool is_demoted =
        member.state == VotingState::kDemoting || member.state == VotingState::kDemoted;
    if (!member.is_in(VoterSet::kNew) && (!is_demoted || allows_demoted_zones)) {
      continue;
    }
    voter_zones.insert(member.zone);
    const std::map<Term, Lsn>& lsns = nodes_[member.id - 1].synced_lsns;
    if (const auto entry = lsns.find(primary.disk.record_terms.back());
        entry != lsns.end() && entry->second >= end_lsn) {
      synced_zones.insert(member.zone);
    }
  }
  EXPECT_TRUE(voter_zones.size() < 2 || voter_zones.contains("") || synced_zones.size() >= 2)
      << "node " << primary.id << " committed in one zone of " << format_membership(membership);
}

void SimulatedCluster::check_lease(const Node& primary) const {
  const auto can_vote_during_lease = [&](NodeId id) {
    return id != primary.id && nodes_[id - 1].heartbeat_received_at + 300ms < primary.lease_expiry;
  };
  EXPECT_FALSE(primary.lease_expiry > now_ &&
               model::can_elect(primary.get_logged_membership(), can_vote_during_lease))
      << "the lease of node " << primary.id << " does not prevent an election";
}

SimulatedCluster::SimulatedCluster(size_t member_count, uint64_t seed, std::string_view zones,
                                   Duration demotion_timeout)
    : initial_member_count_(member_count),
      initial_zones_(zones),
      demotion_timeout_(demotion_timeout),
      random_(seed) {
  for (NodeId id = 1; id <= member_count; ++id) {
    nodes_.emplace_back(*this, id);
  }
  for (const Node& node : nodes_) {
    start_node(node.id);
  }
}

// A node's configuration file is never updated, and can list members that were already removed.
std::vector<Member> SimulatedCluster::make_initial_members(NodeId id) const {
  std::vector<Member> members;
  for (NodeId member_id = 1; member_id <= std::max(id, initial_member_count_); ++member_id) {
    members.push_back(make_member(member_id));
    if (member_id <= initial_zones_.size() && initial_zones_[member_id - 1] != '-') {
      members.back().zone = initial_zones_[member_id - 1];
    }
  }
  return members;
}

bool SimulatedCluster::add_member(NodeId primary_id, const std::string& zone) {
  std::optional<Consensus>& primary = get_node(primary_id).consensus;
  if (!primary || !primary->can_change_membership(now_)) {
    return false;
  }
  const NodeId id = primary->get_membership().highest_id + 1;
  if (id > nodes_.size()) {  // Otherwise its earlier addition was truncated.
    start_node(nodes_.emplace_back(*this, id).id);
  }
  Member member = make_member(id);
  member.zone = zone;
  member.upstream = random_() % 2 == 0 ? kNoNode : primary->get_membership().members.back().id;
  primary->add_member(member, now_);
  return true;
}

bool SimulatedCluster::try_change_member(NodeId primary_id, NodeId id,
                                         const std::function<void(Consensus&)>& change) {
  std::optional<Consensus>& primary = get_node(primary_id).consensus;
  if (!primary || !primary->can_change_membership(now_) ||
      primary->get_membership().find_member(id) == nullptr) {
    return false;
  }
  try {
    change(*primary);
    return true;
  } catch (const Error&) {
    return false;
  }
}

bool SimulatedCluster::remove_member(NodeId primary_id, NodeId id) {
  return try_change_member(primary_id, id,
                           [&](Consensus& primary) { primary.remove_member(id, now_); });
}

bool SimulatedCluster::alter_member(NodeId primary_id, NodeId id, const MemberChange& change) {
  return try_change_member(primary_id, id,
                           [&](Consensus& primary) { primary.alter_member(id, change, now_); });
}

std::vector<NodeId> SimulatedCluster::list_zone_members(std::string_view zone) const {
  std::vector<NodeId> ids;
  for (const Member& member : committed_membership_.members) {
    if (member.zone == zone) {
      ids.push_back(member.id);
    }
  }
  return ids;
}

void SimulatedCluster::start_node(NodeId id) {
  const Configuration configuration{.node_id = id,
                                    .initial_members = make_initial_members(id),
                                    .random_seed = random_(),
                                    .demotion_timeout = demotion_timeout_};
  Node& node = get_node(id);
  node.committed_count = node.disk.saved_commit_count;
  node.consensus.emplace(configuration, node, node.boot_state, node.disk.state,
                         SimulatedDisk::kFirstLsn + node.committed_count, now_);
  restore_connections(id);
}

void SimulatedCluster::restore_connections(NodeId id) {
  Node& node = get_node(id);
  if (std::exchange(node.has_connections, true)) {
    return;
  }
  for (Node& peer : nodes_) {
    if (peer.id != id && peer.consensus) {
      peer.consensus->set_peer_version(id, std::min(node.version, peer.version));
      node.consensus->set_peer_version(peer.id, std::min(node.version, peer.version));
      peer.consensus->handle_connection_change(id, true, now_);
      node.consensus->handle_connection_change(peer.id, true, now_);
    }
  }
}

void SimulatedCluster::crash_node(NodeId id) {
  Node& node = get_node(id);
  node.consensus.reset();
  node.open_term = 0;
  node.lease_expiry = kNever;
  node.disk.truncate_records(node.disk.flushed_count);
  std::erase_if(deliveries_, [&](const auto& entry) { return entry.second.recipient_id == id; });
  reset_connections(id);
}

void SimulatedCluster::power_off_node(NodeId id) {
  crash_node(id);
  get_node(id).boot_state = {};
}

void SimulatedCluster::replace_disk(NodeId id, SimulatedDisk disk) {
  disk.truncate_records(disk.flushed_count);
  get_node(id).disk = std::move(disk);
  get_node(id).has_replaced_disk = true;
}

void SimulatedCluster::reset_connections(NodeId id) {
  get_node(id).has_connections = false;
  for (Node& peer : nodes_) {
    if (peer.id != id && peer.consensus) {
      peer.consensus->handle_connection_change(id, false, now_);
    }
  }
}

void SimulatedCluster::set_link_cut(NodeId id, NodeId peer_id, bool is_cut) {
  for (const auto& link : {std::pair(id, peer_id), std::pair(peer_id, id)}) {
    if (is_cut) {
      blocked_links.insert(link);
    } else {
      blocked_links.erase(link);
    }
    if (std::optional<Consensus>& consensus = get_node(link.first).consensus) {
      consensus->handle_connection_change(link.second, !is_cut, now_);
    }
  }
}

void SimulatedCluster::isolate_node(NodeId id) {
  for (const Node& peer : nodes_) {
    blocked_links.insert({{id, peer.id}, {peer.id, id}});
  }
}

void SimulatedCluster::isolate_nodes(const std::vector<NodeId>& ids) {
  for (const Node& peer : nodes_) {
    for (const NodeId id : ids) {
      if (std::ranges::count(ids, peer.id) == 0) {
        blocked_links.insert({{id, peer.id}, {peer.id, id}});
      }
    }
  }
}

void SimulatedCluster::transmit(const Delivery& delivery) {
  if (!get_node(delivery.recipient_id).consensus || random_() % 100 < loss_percent ||
      blocked_links.contains({delivery.sender_id, delivery.recipient_id})) {
    return;
  }
  const Duration link_delay =
      std::max(get_node(delivery.sender_id).link_delay, get_node(delivery.recipient_id).link_delay);
  do {
    deliveries_.emplace(now_ + link_delay + 1ms * static_cast<int>(1 + random_() % max_delay_ms),
                        delivery);
  } while (random_() % 100 < loss_percent);
}

// Models replication/wal_stream.h.
void SimulatedCluster::stream_records(Node& node) {
  const NodeId upstream_id = node.consensus->get_upstream_id();
  if (upstream_id == kNoNode) {
    return;
  }
  const Node& upstream = get_node(upstream_id);
  const std::vector<Term>& terms = upstream.disk.record_terms;
  const size_t start_index = node.disk.record_terms.size();
  const wal::LogPosition start = node.get_insert_position();
  if (!upstream.consensus || upstream.is_paused || upstream.drops_sent_wal ||
      start_index > terms.size() || upstream.disk.get_position(start_index) != start) {
    return;
  }
  const size_t end_index = std::min(terms.size(), start_index + 1 + random_() % 20);
  const std::vector<Term> batch(terms.data() + start_index, terms.data() + end_index);
  const std::map<size_t, std::string> memberships(
      upstream.disk.memberships.lower_bound(start_index),
      upstream.disk.memberships.lower_bound(end_index));
  const std::map<size_t, FormatVersion> cluster_versions(
      upstream.disk.cluster_versions.lower_bound(start_index),
      upstream.disk.cluster_versions.lower_bound(end_index));
  const wal::LogPosition end = upstream.disk.get_position(end_index);
  const Lsn commit_lsn = SimulatedDisk::kFirstLsn + std::min(upstream.committed_count, end_index);
  transmit(
      {upstream_id, node.id, [=](Node& recipient) {
         if (recipient.get_insert_position() == start && recipient.consensus->can_replicate(end)) {
           std::ranges::copy(batch, std::back_inserter(recipient.disk.record_terms));
           recipient.disk.memberships.insert(memberships.begin(), memberships.end());
           recipient.disk.cluster_versions.insert(cluster_versions.begin(), cluster_versions.end());
           recipient.consensus->advance_commit_lsn(commit_lsn);
         }
       }});
}

void SimulatedCluster::run_step() {
  now_ += 1ms;
  while (!deliveries_.empty() && deliveries_.begin()->first <= now_) {
    const Delivery delivery = std::move(deliveries_.extract(deliveries_.begin()).mapped());
    if (Node& recipient = get_node(delivery.recipient_id); recipient.is_paused) {
      deliveries_.emplace(now_ + 50ms, delivery);
    } else {
      delivery.deliver(recipient);
    }
  }
  for (Node& node : nodes_) {
    if (!node.consensus || node.is_paused) {
      continue;
    }
    if (!node.is_disk_stalled) {
      node.disk_progress_at = now_;
    }
    if (node.is_replay_slow) {
      ++node.replay_progress.step_count;
    } else if (!node.is_replay_stalled) {
      node.replay_progress.applied_lsn =
          SimulatedDisk::kFirstLsn +
          std::min(node.committed_count,
                   node.open_term != 0 && node.replays_early ? SIZE_MAX : node.disk.flushed_count);
    }
    node.consensus->handle_timer(now_);
    node.has_replaced_disk &= !node.consensus->is_voter();
    SimulatedDisk& disk = node.disk;
    if (now_.time_since_epoch() % 1s == 0s) {
      disk.saved_commit_count = std::min(node.committed_count, disk.flushed_count);
    }
    const uint64_t action = random_() % 8;
    if (action == 0 && node.open_term != 0) {
      disk.record_terms.push_back(node.open_term);
    } else if (action <= 2) {
      stream_records(node);
    } else if (node.sync_duration > 0s) {
      if (now_ >= node.sync_end_time) {
        disk.flushed_count = std::clamp(std::exchange(node.syncing_count, disk.record_terms.size()),
                                        disk.flushed_count, disk.record_terms.size());
        node.sync_end_time =
            now_ + node.sync_duration * static_cast<int>(75 + random_() % 50) / 100;
        node.consensus->handle_flush(now_);
      }
    } else if (action <= 4 && disk.flushed_count < disk.record_terms.size() &&
               !node.is_disk_stalled && !node.is_writing_large_record) {
      disk.flushed_count += 1 + random_() % (disk.record_terms.size() - disk.flushed_count);
      node.consensus->handle_flush(now_);
    }
    highest_position_ = std::max(highest_position_, node.get_insert_position());
  }
}

void SimulatedCluster::run_for(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

bool SimulatedCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const TimePoint deadline = now_ + timeout; now_ < deadline && !condition();) {
    run_step();
  }
  return condition();
}

bool SimulatedCluster::run_until_commit(Duration timeout) {
  const wal::LogPosition start = highest_position_;
  return run_until(
      [&] {
        return !committed_terms_.empty() &&
               wal::LogPosition{committed_terms_.back(),
                                SimulatedDisk::kFirstLsn + committed_terms_.size()} > start;
      },
      timeout);
}

std::string SimulatedCluster::describe_nodes() const {
  std::string text;
  for (const Node& node : nodes_) {
    const Membership membership = node.get_logged_membership();
    text += fmt::format(
        "\nnode {}: term {}, log end {}/{}, is_recovering {}, is_voter {}, membership {}: {}",
        node.id, node.disk.state.term, node.get_insert_position().term,
        node.get_insert_position().lsn, node.disk.state.is_recovering,
        node.consensus && node.consensus->is_voter(), membership.version,
        format_membership(membership));
  }
  return text;
}

NodeId SimulatedCluster::find_primary() const {
  const Node& node = *std::ranges::max_element(nodes_, {}, &Node::open_term);
  return node.open_term == 0 ? kNoNode : node.id;
}

}  // namespace walshift::consensus
