#pragma once

#include <list>
#include <map>
#include <string>

#include "common/mutex.h"
#include "runtime/task.h"

namespace walshift::runtime {

// The tasks that wait for an unauthenticated peer, by host and in the order of their start. A
// listener that is at its limit ends the oldest of the host that has the most, so that neither idle
// sockets nor one host's flood lock others out. Thread-safe.
class HandshakeQueue {
 public:
  // Keeps the constructing task in `queue`, which must outlive it.
  class Entry {
   public:
    Entry(HandshakeQueue& queue, std::string host);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() { end_handshake(); }

    void end_handshake();

   private:
    friend class HandshakeQueue;

    void remove_unlocked() REQUIRES(queue_.mutex_);

    HandshakeQueue& queue_;
    const std::string host_;
    Task& task_ = Task::get_current();
    const TimePoint start_time_ = get_monotonic_time();
    std::optional<std::list<Entry*>::iterator> position_;  // The queue's mutex guards it.
  };

  // Gives that task a fatal 08006, for a connection from `new_host`. Returns false if there is
  // none, or if it has not waited for `min_duration` and `new_host` has at least half as many.
  bool interrupt_oldest(const std::string& new_host, Duration min_duration = {});

 private:
  Mutex mutex_;
  std::map<std::string, std::list<Entry*>> entries_ GUARDED_BY(mutex_);  // No list is empty.
};

}  // namespace walshift::runtime
