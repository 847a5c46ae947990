#include "wal/reader.h"

namespace walshift::wal {

constexpr size_t kBatchSize = size_t{256} << 10;

std::optional<Record> Reader::read_record(Lsn limit_lsn) {
  if (lsn_ >= batch_.get_end_lsn()) {
    // An idle reader must not keep a large record in memory.
    batch_ = lsn_ < limit_lsn ? wal_.read_batch(lsn_, limit_lsn, kBatchSize) : Batch{};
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
