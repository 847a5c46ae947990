#pragma once

#include <set>

#include "common/mutex.h"
#include "runtime/transport.h"

namespace walshift::runtime {

// Ends the tasks whose peers are gone, whatever they are doing: a task that computes or waits for a
// lock does not use its transport. Thread-safe. See journal/dead-clients.md.
class PeerMonitor {
 public:
  // Monitors `transport` for the constructing task. Both arguments must outlive it.
  class Entry {
   public:
    Entry(PeerMonitor& monitor, Transport& transport);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

   private:
    friend class PeerMonitor;

    void check_peer();

    PeerMonitor& monitor_;
    Transport& transport_;
    Task& task_ = Task::get_current();
    int failed_check_count_ = 0;  // Consecutive ones. Only check_peer uses it.
  };

  // Gives a task a fatal 08006 within 4 s of Transport::is_peer_lost.
  [[noreturn]] void run();

 private:
  Mutex mutex_;
  std::set<Entry*> entries_ GUARDED_BY(mutex_);
};

}  // namespace walshift::runtime
