#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "decoding/decoder.h"

namespace walshift::server {

// One stream's handle to the framed messages of recent transactions, which all streams with the
// same output format share. The first stream to reach a transaction decodes it, and the others copy
// its bytes. A handle is not thread-safe; different handles may be used concurrently.
class OutputCache {
 public:
  struct Entry {
    Lsn start_lsn = kInvalidLsn;
    decoding::OutputDependencies dependencies;
    std::string bytes;
  };

  // `format` lists everything but the WAL that determines the output.
  explicit OutputCache(const std::vector<std::string>& format);

  bool has_other_streams() const { return shared_.use_count() > 1; }

  // Returns null or the entry of the record at `start_lsn`, which must increase with each call. The
  // entry is valid until the next call. A hit is usually lock-free.
  const Entry* find_entry(Lsn start_lsn, WallTime now);

  // Offers the output of the record for which find_entry was last called. It is ignored if the
  // cache has that or a later record, or if work memory is short.
  void add_entry(Lsn start_lsn, const decoding::OutputDependencies& dependencies,
                 std::string_view bytes, WallTime now);

  // Invalidates the last entry, so that a stalled stream does not keep its block in memory.
  void release_block() { block_ = nullptr; }

 private:
  struct Block;
  struct SharedState;

  // Returns true if `block_` has an entry at or after `start_lsn`, and sets `index_` to the first.
  bool seek_entry(Lsn start_lsn);

  std::shared_ptr<SharedState> shared_;
  std::shared_ptr<const Block> block_;
  size_t index_ = 0;
};

}  // namespace walshift::server
