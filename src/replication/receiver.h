#pragma once

#include "replication/listener.h"
#include "replication/wal_stream.h"

namespace walshift::replication {

// Keeps a standby's WAL stream open, and reseeds the node when the WAL that it needs is gone. Use
// it only on the thread of its event loop, and stop that loop before destroying it.
class Receiver {
 public:
  // The referenced objects must outlive the Receiver.
  Receiver(runtime::EventLoop& loop, const Options& options, Incarnation incarnation, wal::Wal& wal,
           Listener& listener, consensus::Consensus& consensus);

  // Ends the current stream and, unless `upstream_id` is kNoNode, starts another. A reseed
  // continues, because it copies only committed data.
  void restart_stream(NodeId upstream_id, NodeId primary_id);

  // Reseeds as soon as the node is a standby.
  void request_reseed();
  bool is_reseeding() const { return is_reseeding_; }

  // Returns the last error if every source of WAL has been failing for several seconds.
  std::optional<std::string> find_stall_cause() const;

  const StreamProgress& get_progress() const { return progress_; }

 private:
  void run_stream();
  bool receive_from(NodeId source_id);
  void wait_for_credit(Lsn start_lsn, size_t size) const;
  void receive_from_other_members();
  void accept_seed(const wal::Wal& seed_wal);
  disk::Reservation reserve_seed_space(uint64_t size, bool is_discard_permitted);
  void download_seed(NodeId source_id);
  bool try_reseed_from(const Member& source);
  void run_reseed();

  runtime::EventLoop& loop_;
  const Options& options_;
  const Incarnation incarnation_;
  wal::Wal& wal_;
  Listener& listener_;
  consensus::Consensus& consensus_;
  NodeId upstream_id_ = kNoNode;
  NodeId primary_id_ = kNoNode;
  std::shared_ptr<runtime::Task> stream_task_;
  StreamProgress progress_;
  std::string last_request_;  // For receive_wal_stream.
  bool is_reseed_requested_ = false;
  bool is_reseeding_ = false;
  bool is_discarding_store_ = false;
  // The sources are tried only once, so a restart ends a repair for which none is intact.
  bool should_resume_repair_;
  bool may_have_partial_seed_ = true;
  TimePoint failing_since_ = kNoDeadline;
  std::string last_failure_;
};

}  // namespace walshift::replication
