#pragma once

#include <atomic>
#include <memory>

#include "common/clock.h"
#include "decoding/shared_batch.h"

namespace walshift::wal {
class Wal;
}

namespace walshift::server {

// One stream's handle to the node's decoding::SharedBatch objects. A batch exists only while a
// stream is a short distance before it. A handle is not thread-safe; different handles may be used
// concurrently. `wal` and `history` must outlive it.
class BatchCache {
 public:
  BatchCache(const wal::Wal& wal, const catalog::History& history);
  BatchCache(const BatchCache&) = delete;
  BatchCache& operator=(const BatchCache&) = delete;
  ~BatchCache();

  // Returns the `applied_lsn` of the first call with this `round_time`. Streams that stop there
  // read a few large batches, instead of one for each group of commits.
  Lsn get_round_limit(TimePoint round_time, Lsn applied_lsn);

  // Returns a batch with the record at `lsn`, which can extend past the applied `limit_lsn`.
  // Returns null if the stream should read that record itself, because it is large or no other
  // stream will need it soon. Throws like wal::Wal::read_batch.
  std::shared_ptr<const decoding::SharedBatch> find_batch(Lsn lsn, Lsn limit_lsn) {
    return lsn < private_end_lsn_ ? nullptr : load_batch(lsn, limit_lsn);
  }

 private:
  struct SharedState;

  std::shared_ptr<const decoding::SharedBatch> load_batch(Lsn lsn, Lsn limit_lsn);

  const wal::Wal& wal_;
  const catalog::History& history_;
  std::shared_ptr<SharedState> shared_;
  std::atomic<Lsn> next_lsn_ = kMaxLsn;  // Where this stream will next need a batch.
  Lsn private_end_lsn_ = kInvalidLsn;
};

}  // namespace walshift::server
