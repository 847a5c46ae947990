#pragma once

#include <atomic>
#include <map>
#include <optional>

#include "common/mutex.h"
#include "replication/replicator.h"
#include "runtime/wait.h"
#include "runtime/worker.h"
#include "storage/hot_set.h"

namespace walshift::node {

// Keeps the primary's working set in a standby's caches. The standby requests one summary of the
// primary's HotSet at a time, and reads its entries within a budget of disk reads and CPU time
// (journal/warm-standbys.md). Thread-safe, except for start and stop.
class CacheWarmer {
 public:
  struct Counters {
    std::atomic<uint64_t> entry_count = 0;
    std::atomic<uint64_t> disk_read_count = 0;
    std::atomic<uint64_t> received_size = 0;
  };

  CacheWarmer(storage::HotSet& hot_set, replication::Replicator& replicator,
              const runtime::Watermark& applied_watermark)
      : hot_set_(hot_set), replicator_(replicator), applied_watermark_(applied_watermark) {}

  void start();
  void stop();

  // Handles the payload of a peer's Replicator::send_hot_set_message. Neither blocks nor throws.
  void receive_message(NodeId sender_id, std::string_view payload);

  // Returns true while this node loads a primary's working set for the first time.
  bool is_warming() const;

  // Returns true if that first pass has taken over a second and has not ended. Lock-free.
  bool is_cold() const { return is_first_pass_long_ && !is_warm_; }

  // Suspends the budget, and blocks the calling task until a new pass has ended. Returns
  // earlier if no primary answers, and well before `promotion_deadline`.
  void prepare_promotion(TimePoint promotion_deadline);

  const Counters& get_counters() const { return counters_; }

 private:
  // A request is repeated until it is answered.
  struct RequestId {
    replication::Incarnation incarnation = 0;
    uint64_t index = 0;

    bool operator==(const RequestId&) const = default;
  };

  struct Reply {
    Lsn applied_lsn = kInvalidLsn;
    bool ends_pass = false;
    std::string summary;
  };

  // Returns the primary, or kNoNode unless it is a connected peer that sends summaries.
  NodeId find_source() const;

  [[noreturn]] void serve_requests();
  [[noreturn]] void load_summaries();
  bool load_pass();  // Returns false if no primary answers.
  std::optional<Reply> fetch_reply();
  void load_reply(const Reply& reply);

  // Returns early if a promotion is waiting.
  void pause_until(TimePoint deadline);

  storage::HotSet& hot_set_;
  replication::Replicator& replicator_;
  const runtime::Watermark& applied_watermark_;
  Counters counters_;
  std::atomic<bool> is_warm_ = false;
  std::atomic<bool> is_first_pass_long_ = false;
  Duration loading_duration_{};  // Only for the loader.
  std::atomic<bool> has_request_timed_out_ = false;

  Mutex mutex_;
  runtime::WaitQueue state_changed_ GUARDED_BY(mutex_);
  std::map<NodeId, RequestId> peer_requests_ GUARDED_BY(mutex_);
  uint64_t request_index_ GUARDED_BY(mutex_) = 0;
  std::optional<Reply> reply_ GUARDED_BY(mutex_);
  TimePoint promotion_wait_end_ GUARDED_BY(mutex_);  // In the past unless a promotion is waiting.

  std::optional<runtime::Worker> server_;
  std::optional<runtime::Worker> loader_;
};

}  // namespace walshift::node
