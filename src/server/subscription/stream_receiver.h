#pragma once

#include <atomic>
#include <exception>

#include "common/mutex.h"
#include "runtime/wait.h"
#include "runtime/worker.h"
#include "server/subscription/publication_guard.h"
#include "server/subscription/publisher.h"
#include "server/subscription/status.h"

namespace walshift::server {

// The first byte of a message from the publisher.
inline constexpr char kChangeMessage = 'w';
inline constexpr char kKeepaliveMessage = 'k';

// Reads a started replication stream on its own thread, which also answers the publisher while the
// applier waits for a lock or a commit. The constructor's arguments must outlive it.
class StreamReceiver {
 public:
  StreamReceiver(Publisher& publisher, const PublicationGuard& publication_guard,
                 SubscriptionMonitor& monitor, Lsn confirmed_lsn);

  // Replaces `messages` with those received since the last call, each as ByteWriter::write_string
  // writes it. Waits up to `timeout` for one, or for an error.
  void take_messages(std::string& messages, Duration timeout);

  // Throws the stream's error, once its last message is taken.
  void check_stream();

  // Lets the publisher discard its WAL before `lsn`.
  void confirm_lsn(Lsn lsn) { confirmed_lsn_ = lsn; }

 private:
  [[noreturn]] void receive_messages();
  void read_available_messages();
  void enqueue_messages();
  void send_feedback_if_due();

  Publisher& publisher_;
  const PublicationGuard& publication_guard_;
  SubscriptionMonitor& monitor_;
  std::atomic<Lsn> confirmed_lsn_;

  // Only for the thread.
  std::string buffer_;
  Lsn received_lsn_;
  Lsn reported_lsn_ = kInvalidLsn;
  TimePoint next_feedback_time_;
  TimePoint receipt_time_ = get_monotonic_time();

  Mutex mutex_;
  runtime::WaitQueue queue_changed_ GUARDED_BY(mutex_);
  std::string queue_ GUARDED_BY(mutex_);
  std::exception_ptr error_ GUARDED_BY(mutex_);

  runtime::Worker worker_;
};

}  // namespace walshift::server
