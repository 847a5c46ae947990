#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "common/memory_budget.h"
#include "decoding/decoder.h"

namespace walshift::server {

// The framed messages of recent transactions, shared by the streams of one thread that have the
// same output format. The first stream to reach a transaction decodes it, and the others copy its
// bytes. Not thread-safe.
class OutputCache {
 public:
  struct Entry {
    Lsn start_lsn;
    decoding::OutputDependencies dependencies;
    std::string bytes;
  };

  // Returns the calling thread's cache for `format`, which lists everything but the WAL that
  // determines the output.
  static std::shared_ptr<OutputCache> get_for_format(const std::vector<std::string>& format);

  // Returns null or the entry of the record at `start_lsn`, valid until the next add_entry.
  const Entry* find_entry(Lsn start_lsn, WallTime now) const;

  // Ignores an `entry` that precedes the newest one or exceeds the free work memory.
  void add_entry(Entry entry, WallTime now);

 private:
  bool is_expired(WallTime now) const;

  std::vector<Entry> entries_;  // Ascending by start_lsn.
  MemoryReservation reservation_;
  WallTime first_entry_time_ = 0;
};

}  // namespace walshift::server
