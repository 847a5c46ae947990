#include "tests/unit/consensus/simulated_cluster.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace walshift::consensus {

wal::LogPosition SimulatedCluster::Node::get_insert_position() const {
  return disk.get_position(disk.record_terms.size());
}

wal::LogPosition SimulatedCluster::Node::get_flush_position() const {
  return disk.get_position(disk.flushed_count);
}

wal::TermHistory SimulatedCluster::Node::get_term_history() const {
  wal::TermHistory history;
  const std::vector<Term>& terms = disk.record_terms;
  for (auto term = terms.begin(); term != terms.end();
       term = std::ranges::upper_bound(terms, *term)) {
    history.add_term(*term, SimulatedDisk::kFirstLsn + (term - terms.begin()));
  }
  return history;
}

void SimulatedCluster::Node::begin_term(Term term) {
  EXPECT_TRUE(cluster_.started_terms_.insert(term).second) << "two primaries in term " << term;
  EXPECT_EQ(disk.state.term, term);
  for (const Node& other : cluster_.nodes_) {
    EXPECT_FALSE(other.lease_expiry > cluster_.now_ && other.disk.state.term < term)
        << "node " << id << " was elected during the lease of node " << other.id;
  }
  open_term = term;
  disk.record_terms.push_back(term);
}

void SimulatedCluster::Node::truncate_log(Lsn end_lsn) {
  disk.record_terms.resize(end_lsn - SimulatedDisk::kFirstLsn);
  disk.flushed_count = std::min(disk.flushed_count, disk.record_terms.size());
}

void SimulatedCluster::Node::send_message(NodeId recipient_id, Message message) {
  std::string bytes;
  encode_message(std::move(message), bytes);
  cluster_.transmit({id, recipient_id, [this, bytes](Node& recipient) {
                       recipient.consensus->handle_message(id, decode_message(bytes),
                                                           cluster_.now_);
                     }});
}

void SimulatedCluster::Node::publish_commit_lsn(Lsn commit_lsn) {
  ASSERT_LE(commit_lsn, get_insert_position().lsn);
  std::vector<Term>& committed_terms = cluster_.committed_terms_;
  for (; SimulatedDisk::kFirstLsn + committed_count < commit_lsn; ++committed_count) {
    if (committed_count == committed_terms.size()) {
      committed_terms.push_back(disk.record_terms[committed_count]);
      cluster_.check_electable_nodes();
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
    if (index >= terms.size() || terms[index] != committed_terms_[index]) {
      const size_t vote_count = std::ranges::count_if(nodes_, [&](const Node& voter) {
        return !voter.disk.state.is_recovering &&
               voter.get_flush_position() <= candidate.get_insert_position();
      });
      EXPECT_LT(vote_count, get_election_quorum(nodes_.size()))
          << "node " << candidate.id << " is electable without the record at index " << index;
    }
  }
}

SimulatedCluster::SimulatedCluster(size_t member_count, uint64_t seed) : random_(seed) {
  for (NodeId id = 1; id <= member_count; ++id) {
    nodes_.emplace_back(*this, id);
  }
  for (const Node& node : nodes_) {
    start_node(node.id);
  }
}

void SimulatedCluster::start_node(NodeId id) {
  Configuration configuration{.node_id = id, .random_seed = random_()};
  for (const Node& member : nodes_) {
    configuration.members.push_back({member.id, member.id == 4 ? NodeId{2} : kNoNode});
  }
  Node& node = get_node(id);
  node.committed_count = 0;
  node.consensus.emplace(configuration, node, node.disk.state, kInvalidLsn, now_);
  for (Node& peer : nodes_) {
    if (peer.id != id && peer.consensus) {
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
  node.disk.record_terms.resize(node.disk.flushed_count);
  std::erase_if(deliveries_, [&](const auto& entry) { return entry.second.recipient_id == id; });
  reset_connections(id);
}

void SimulatedCluster::reset_connections(NodeId id) {
  for (Node& peer : nodes_) {
    if (peer.id != id && peer.consensus) {
      peer.consensus->handle_connection_change(id, false, now_);
    }
  }
}

void SimulatedCluster::isolate_node(NodeId id) {
  for (const Node& peer : nodes_) {
    blocked_links.insert({{id, peer.id}, {peer.id, id}});
  }
}

void SimulatedCluster::transmit(const Delivery& delivery) {
  if (!get_node(delivery.recipient_id).consensus || random_() % 100 < loss_percent ||
      blocked_links.contains({delivery.sender_id, delivery.recipient_id})) {
    return;
  }
  do {
    deliveries_.emplace(now_ + 1ms * static_cast<int>(1 + random_() % max_delay_ms), delivery);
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
  if (!upstream.consensus || upstream.is_paused || start_index > terms.size() ||
      upstream.disk.get_position(start_index) != start) {
    return;
  }
  const size_t end_index = std::min(terms.size(), start_index + 1 + random_() % 20);
  const std::vector<Term> batch(terms.data() + start_index, terms.data() + end_index);
  const wal::LogPosition end = upstream.disk.get_position(end_index);
  const Lsn commit_lsn = SimulatedDisk::kFirstLsn + std::min(upstream.committed_count, end_index);
  transmit({upstream_id, node.id, [=](Node& recipient) {
              if (recipient.get_insert_position() == start &&
                  recipient.consensus->can_replicate(end)) {
                std::ranges::copy(batch, std::back_inserter(recipient.disk.record_terms));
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
    node.consensus->handle_timer(now_);
    SimulatedDisk& disk = node.disk;
    const uint64_t action = random_() % 8;
    if (action == 0 && node.open_term != 0) {
      disk.record_terms.push_back(node.open_term);
    } else if (action <= 2) {
      stream_records(node);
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

NodeId SimulatedCluster::find_primary() const {
  const Node& node = *std::ranges::max_element(nodes_, {}, &Node::open_term);
  return node.open_term == 0 ? kNoNode : node.id;
}

}  // namespace walshift::consensus
