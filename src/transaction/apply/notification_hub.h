#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/identifiers.h"
#include "common/mutex.h"
#include "runtime/wait.h"

namespace walshift::transaction {

// Passes the notifications of applied commits to a node's listeners, in commit order. It keeps the
// most recent ones for sessions that arrive from another node. See journal/notifications.md.
class NotificationHub {
 public:
  struct Entry {
    Lsn commit_lsn = kInvalidLsn;
    std::string value;  // From encode_notification.
  };
  using EntryPtr = std::shared_ptr<const Entry>;
  using Channels = std::set<std::string, std::less<>>;

  struct Limits {
    size_t history_size = size_t{4} << 20;
    // For the entries that some listener has not taken. Above it, the largest backlog is lost.
    size_t backlog_size = size_t{64} << 20;
  };

  // The queue of one session, whose task is unparked when it changes. Must not outlive its hub.
  class Listener {
   public:
    explicit Listener(NotificationHub& hub) : hub_(hub) {}
    Listener(const Listener&) = delete;
    ~Listener();

    // These select the entries of later commits.
    void add_channel(const std::string& channel);
    void remove_channel(const std::string& channel);
    // For a new listener, which also gets the entries of the commits after `lsn`.
    void resume_channels(const Channels& channels, Lsn lsn);

    // Returns nullopt if the listener has missed an entry.
    std::optional<std::vector<EntryPtr>> take_entries();

   private:
    friend class NotificationHub;

    NotificationHub& hub_;
    const std::shared_ptr<runtime::Task> task_ = runtime::Task::get_current().shared_from_this();
    Channels channels_;
    // The hub's mutex guards the rest.
    std::vector<EntryPtr> entries_;
    size_t backlog_size_ = 0;
    bool has_missed_entry_ = false;
  };

  // The hub sees the records after `start_lsn`.
  NotificationHub(Lsn start_lsn, Limits limits)
      : start_lsn_(start_lsn), limits_(limits), history_start_lsn_(start_lsn) {}

  // The other methods are for the applier thread.
  void add_notification(std::string_view value, Lsn commit_lsn);
  void add_chunk_notification(Lsn begin_lsn, std::string_view value);
  void commit_chunked_transaction(Lsn begin_lsn, Lsn commit_lsn);
  void abort_chunked_transaction(Lsn begin_lsn) { chunked_values_.erase(begin_lsn); }
  void abort_chunked_transactions() { chunked_values_.clear(); }

  // Call it when the commits of the added notifications are visible, and before they are confirmed.
  void publish_notifications() {
    if (!new_entries_.empty()) [[unlikely]] {
      dispatch_entries();
    }
  }

  // Returns the used fraction of Limits::backlog_size. Thread-safe.
  double get_usage() const;

 private:
  void dispatch_entries();
  void add_channel(Listener& listener, const std::string& channel) REQUIRES(mutex_);
  void queue_entry(Listener& listener, const EntryPtr& entry) REQUIRES(mutex_);
  std::vector<EntryPtr> clear_backlog(Listener& listener) REQUIRES(mutex_);
  void drop_backlog(Listener& listener, runtime::WakeupList& wakeups) REQUIRES(mutex_);

  const Lsn start_lsn_;
  const Limits limits_;
  std::vector<EntryPtr> new_entries_;
  std::map<Lsn, std::vector<std::string>> chunked_values_;  // By begin LSN.

  mutable Mutex mutex_;
  absl::flat_hash_set<Listener*> listeners_ GUARDED_BY(mutex_);
  absl::flat_hash_map<std::string, absl::flat_hash_set<Listener*>> channels_ GUARDED_BY(mutex_);
  // Listeners share entries, so each counts once in `backlog_size_`.
  absl::flat_hash_map<const Entry*, size_t> reference_counts_ GUARDED_BY(mutex_);
  size_t backlog_size_ GUARDED_BY(mutex_) = 0;
  std::deque<EntryPtr> history_ GUARDED_BY(mutex_);
  size_t history_size_ GUARDED_BY(mutex_) = 0;
  Lsn history_start_lsn_ GUARDED_BY(mutex_);  // The history has all commits after it.
};

}  // namespace walshift::transaction
