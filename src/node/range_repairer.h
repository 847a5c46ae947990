#pragma once

#include "disk/ledger.h"
#include "replication/channel.h"
#include "runtime/worker.h"
#include "wal/term_history.h"

namespace walshift::storage {
struct Damage;
class RangeRepair;
}  // namespace walshift::storage

namespace walshift::node {

class Node;

// Answers a peer's request for a key range. Runs in a coroutine.
void send_key_range(replication::Channel& channel, Node& node);

// Replaces the damaged key ranges of a node with its peers' rows, on its own thread, until it is
// destroyed. It reseeds the node if the damage is of another kind. See journal/block-repair.md.
class RangeRepairer {
 public:
  // `node` must outlive it. `request_reopen` is NodeOptions::on_reopen_required.
  RangeRepairer(Node& node, std::function<void()> request_reopen);

 private:
  void run_attempts();
  bool is_repairable(const storage::Damage& damage) const;
  bool is_current_standby() const;
  void repair_ranges(storage::Damage damage);
  void receive_range(NodeId source_id, storage::RangeRepair& repair);
  void reserve_disk_space(const storage::RangeRepair& repair, size_t frame_size);
  void pause_as_standby() const;

  Node& node_;
  const std::function<void()> request_reopen_;
  std::vector<wal::LogPosition> snapshot_positions_;  // Of the current attempt's rows.
  disk::Reservation reservation_;                     // For the installation of the received rows.
  runtime::Worker worker_;
};

}  // namespace walshift::node
