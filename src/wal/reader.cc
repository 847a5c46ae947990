#include "wal/reader.h"

namespace walshift::wal {

constexpr size_t kBatchSize = size_t{256} << 10;

Batch Reader::read_batch(Lsn limit_lsn) const {
  if (limiter_ == nullptr) {
    return wal_.read_batch(lsn_, limit_lsn, kBatchSize);
  }
  const size_t max_size = limiter_->get_batch_size();
  Batch batch = wal_.read_batch(lsn_, limit_lsn, max_size, max_size);
  if (const size_t size = batch.bytes.size() + batch.unread_record_size; size > max_size) {
    batch = {};  // The wait must not keep the record in memory.
    limiter_->reserve_record(size);
    batch = wal_.read_batch(lsn_, limit_lsn, size);
  }
  return batch;
}

std::optional<Record> Reader::read_record(Lsn limit_lsn) {
  if (lsn_ >= batch_.get_end_lsn()) {
    // An idle reader must not keep a large record in memory.
    release_memory();
    if (lsn_ < limit_lsn) {
      batch_ = read_batch(limit_lsn);
    }
    records_ = batch_.iterate_records();
  }
  const std::optional<Record> record = lsn_ < limit_lsn ? records_.read_record() : std::nullopt;
  if (record) {
    check_record_type(*record);
    lsn_ = record->end_lsn;
  }
  return record;
}

}  // namespace walshift::wal
