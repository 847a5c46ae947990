#pragma once

#include <list>
#include <mutex>

#include "runtime/task.h"

namespace walshift::runtime {

// The tasks that wait for an unauthenticated peer, in the order of their start. A listener that is
// at its limit ends the oldest, so that idle sockets cannot lock others out. Thread-safe.
class HandshakeQueue {
 public:
  // Keeps the constructing task in `queue`, which must outlive it.
  class Entry {
   public:
    explicit Entry(HandshakeQueue& queue);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() { end_handshake(); }

    void end_handshake();

   private:
    friend class HandshakeQueue;

    HandshakeQueue& queue_;
    Task& task_ = Task::get_current();
    const TimePoint start_time_ = get_monotonic_time();
    std::optional<std::list<Entry*>::iterator> position_;  // The queue's mutex guards it.
  };

  // Gives the oldest task a fatal 08006. Returns false if none has waited for `min_duration`.
  bool interrupt_oldest(Duration min_duration = {});

 private:
  std::mutex mutex_;
  std::list<Entry*> entries_;
};

}  // namespace walshift::runtime
