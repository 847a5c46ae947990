#pragma once

#include "consensus/cluster_view.h"

namespace walshift::consensus {

// Samples, at each heartbeat from a primary, how well this node could replace it.
class FitnessMonitor {
 public:
  // The arguments must outlive the monitor.
  FitnessMonitor(const Configuration& configuration, const Environment& environment,
                 const ClusterView& cluster)
      : configuration_(configuration), environment_(environment), cluster_(cluster) {}

  void decline_leadership() { declines_leadership_ = true; }
  void stop_candidacy() { can_be_elected_ = false; }
  bool declines_leadership() const { return declines_leadership_; }
  bool can_be_elected() const { return can_be_elected_; }

  void sample_conditions(NodeId primary_id);
  bool has_cold_caches() const { return has_cold_caches_; }
  bool has_lossy_primary_link() const { return has_lossy_primary_link_; }
  bool has_lossless_links() const { return has_lossless_links_; }

  // The node must have applied `commit_lsn`, which is that of the previous heartbeat.
  bool is_fit_to_lead(Lsn commit_lsn) const;

  // Resets the Fitness. Returns whether the log's `end_lsn` has changed since the last call.
  bool begin_sample(Lsn end_lsn, bool has_resigned);
  // Completes it for an impaired primary. With `lacks_wal`, none of its latest WAL has arrived.
  void evaluate_fitness(NodeId primary_id, bool lacks_wal, TimePoint now);
  const Fitness& get_fitness() const { return fitness_; }

 private:
  bool are_standby_links_lossless(NodeId primary_id) const;

  const Configuration& configuration_;
  const Environment& environment_;
  const ClusterView& cluster_;
  Fitness fitness_;
  Lsn insert_lsn_at_heartbeat_ = kInvalidLsn;
  bool can_be_elected_ = true;
  bool declines_leadership_ = false;
  bool has_cold_caches_ = false;
  bool has_lossless_links_ = false;
  bool has_lossy_primary_link_ = false;
};

}  // namespace walshift::consensus
