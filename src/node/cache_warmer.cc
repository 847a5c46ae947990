#include "node/cache_warmer.h"

#include <sys/resource.h>

#include "common/bytes.h"
#include "common/log.h"

namespace walshift::node {
namespace {

// A message is this byte and a RequestId. A reply continues with the fields of Reply.
enum class MessageType : uint8_t { kRequest, kReply };

// Small, because heartbeats share the connection.
constexpr size_t kMaxSummarySize = size_t{32} << 10;

constexpr Duration kPassInterval = 500ms;
constexpr Duration kReplyTimeout = 1s;
constexpr Duration kMaxWarmPromotionDelay = 3s;

// The budget of each thread: 1,000 disk reads per second, and a tenth of a core.
constexpr Duration kIntervalPerDiskRead = 1ms;
constexpr int kIntervalPerCpuTime = 10;
constexpr uint64_t kEntriesPerBudgetCheck = 16;

// The kernel counts sectors, not requests. A request has at least one page.
constexpr int64_t kSectorsPerDiskRead = 8;

// The resources that the current thread has used. Reads from the page cache do not count.
struct ThreadUsage {
  TimePoint time;
  Duration cpu_time;
  int64_t disk_read_count;
};

ThreadUsage get_thread_usage() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return {get_monotonic_time(),
          (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1s +
              (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) * 1us,
          usage.ru_inblock / kSectorsPerDiskRead};
}

// Returns the time at which the work from `start` to `end` is within the budget.
TimePoint compute_resume_time(const ThreadUsage& start, const ThreadUsage& end,
                              int interval_per_cpu_time = kIntervalPerCpuTime) {
  return start.time + std::max((end.disk_read_count - start.disk_read_count) * kIntervalPerDiskRead,
                               (end.cpu_time - start.cpu_time) * interval_per_cpu_time);
}

std::string encode_header(MessageType type, replication::Incarnation incarnation, uint64_t index) {
  std::string message;
  ByteWriter writer(message);
  writer.write_fixed(static_cast<uint8_t>(type));
  writer.write_fixed(incarnation);
  writer.write_varint(index);
  return message;
}

}  // namespace

void CacheWarmer::start() {
  server_.emplace("hot-set-server", [this] { serve_requests(); });
  loader_.emplace("hot-set-loader", [this] { load_summaries(); });
}

void CacheWarmer::stop() {
  loader_.reset();
  server_.reset();
  const LockGuard lock(mutex_);
  has_request_timed_out_ = true;
  promotion_wait_end_ = {};
  state_changed_.notify_all();
}

void CacheWarmer::receive_message(NodeId sender_id, std::string_view payload) {
  try {
    ByteReader reader(payload, sql_state::kProtocolViolation);
    const auto type = static_cast<MessageType>(reader.read_fixed<uint8_t>());
    const RequestId id{reader.read_fixed<replication::Incarnation>(), reader.read_varint()};
    const LockGuard lock(mutex_);
    if (type == MessageType::kRequest) {
      peer_requests_[sender_id] = id;
    } else if (type == MessageType::kReply &&
               id == RequestId{replicator_.get_incarnation(), request_index_}) {
      reply_ = Reply{reader.read_varint(), reader.read_fixed<uint8_t>() != 0,
                     std::string(reader.get_remaining())};
      ++request_index_;
    }
    state_changed_.notify_all();
  } catch (const Error& error) {
    log_warning("ignoring a malformed hot set message from node {}: {}", sender_id, error.what());
  }
}

bool CacheWarmer::is_warming() const {
  return !is_warm_ && !has_request_timed_out_ && find_source() != kNoNode;
}

void CacheWarmer::prepare_promotion(TimePoint promotion_deadline) {
  if (find_source() == kNoNode) {
    return;
  }
  const Duration max_delay = (promotion_deadline - get_monotonic_time()) / 2;
  const TimePoint deadline =
      make_deadline(is_warm_ ? std::min(max_delay, kMaxWarmPromotionDelay) : max_delay);
  UniqueLock lock(mutex_);
  promotion_wait_end_ = std::max(promotion_wait_end_, deadline);
  state_changed_.notify_all();
  state_changed_.wait_until(
      lock,
      [&]()
          REQUIRES(mutex_) { return promotion_wait_end_ == TimePoint() || has_request_timed_out_; },
      deadline);
}

NodeId CacheWarmer::find_source() const {
  const replication::Status status = replicator_.get_status();
  for (const replication::PeerStatus& peer : status.peers) {
    if (peer.id == status.leadership.primary_id && peer.is_reachable) {
      return peer.id;
    }
  }
  return kNoNode;
}

void CacheWarmer::serve_requests() {
  // The cursors stay on this node, so that no peer supplies a position in a cache.
  struct Recipient {
    RequestId request_id;
    storage::HotSet::Cursor cursor;
    std::string reply;
  };
  std::map<NodeId, Recipient> recipients;
  while (true) {
    UniqueLock lock(mutex_);
    state_changed_.wait_until(lock, [&]() REQUIRES(mutex_) { return !peer_requests_.empty(); });
    const auto requests = std::exchange(peer_requests_, {});
    lock.unlock();
    const ThreadUsage start = get_thread_usage();
    for (const auto& [peer_id, id] : requests) {
      Recipient& recipient = recipients[peer_id];
      if (recipient.request_id.incarnation != id.incarnation) {
        recipient.cursor = {};
      }
      if (std::exchange(recipient.request_id, id) != id) {
        std::string summary;
        const bool ends_pass = hot_set_.append_summary(recipient.cursor, kMaxSummarySize, summary);
        recipient.reply = encode_header(MessageType::kReply, id.incarnation, id.index);
        ByteWriter writer(recipient.reply);
        writer.write_varint(applied_watermark_.get_lsn());
        writer.write_fixed<uint8_t>(ends_pass ? 1 : 0);
        writer.write_bytes(summary);
      }
      replicator_.send_hot_set_message(peer_id, recipient.reply);
    }
    runtime::sleep_for(compute_resume_time(start, get_thread_usage()) - get_monotonic_time());
  }
}

void CacheWarmer::load_summaries() {
  while (true) {
    runtime::check_interrupts();
    UniqueLock lock(mutex_);
    // A pass that began before the promotion can lack the primary's latest reads.
    const bool is_for_promotion = get_monotonic_time() < promotion_wait_end_;
    lock.unlock();
    const bool is_loaded = load_pass();
    if (is_loaded || replicator_.has_lease()) {
      is_warm_ = true;
    }
    if (is_for_promotion || !is_loaded) {
      lock.lock();
      promotion_wait_end_ = {};
      state_changed_.notify_all();
      lock.unlock();
    }
    pause_until(make_deadline(kPassInterval));
  }
}

bool CacheWarmer::load_pass() {
  while (const std::optional<Reply> reply = fetch_reply()) {
    load_reply(*reply);
    if (reply->ends_pass) {
      return true;
    }
  }
  return false;
}

std::optional<CacheWarmer::Reply> CacheWarmer::fetch_reply() {
  const NodeId source_id = find_source();
  if (source_id == kNoNode) {
    return std::nullopt;
  }
  UniqueLock lock(mutex_);
  if (!reply_) {  // Otherwise the reply has arrived after its timeout.
    replicator_.send_hot_set_message(
        source_id,
        encode_header(MessageType::kRequest, replicator_.get_incarnation(), request_index_));
  }
  has_request_timed_out_ = !state_changed_.wait_until(
      lock, [&]() REQUIRES(mutex_) { return reply_.has_value(); }, make_deadline(kReplyTimeout));
  return std::exchange(reply_, std::nullopt);
}

void CacheWarmer::load_reply(const Reply& reply) {
  if (reply.summary.empty()) {
    return;
  }
  counters_.received_size += reply.summary.size();
  // A row that replay has not inserted yet cannot be cached.
  applied_watermark_.wait_for(reply.applied_lsn, make_deadline(kPassInterval));
  ThreadUsage start = get_thread_usage();
  const auto enforce_budget = [&] {
    const ThreadUsage end = get_thread_usage();
    counters_.disk_read_count += end.disk_read_count - start.disk_read_count;
    // The first pass may use a whole core, because a rolling restart waits for it.
    pause_until(compute_resume_time(start, end, is_warm_ ? kIntervalPerCpuTime : 1));
    loading_duration_ += get_monotonic_time() - start.time;
    is_first_pass_long_ = loading_duration_ > 1s;
    start = end;
    start.time = get_monotonic_time();
  };
  try {
    hot_set_.load_summary(reply.summary, [&] {
      runtime::check_interrupts();
      if (++counters_.entry_count % kEntriesPerBudgetCheck == 0) {
        enforce_budget();
      }
    });
  } catch (const Error& error) {
    if (error.is_fatal()) {
      throw;
    }
    log_warning("cannot load a summary of the primary's hot set: {}", error.what());
  }
  enforce_budget();
}

void CacheWarmer::pause_until(TimePoint deadline) {
  UniqueLock lock(mutex_);
  state_changed_.wait_until(
      lock, [&]() REQUIRES(mutex_) { return get_monotonic_time() < promotion_wait_end_; },
      deadline);
}

}  // namespace walshift::node
