#include "storage/range_erasure.h"

#include "common/bytes.h"
#include "storage/chunk_source.h"

namespace walshift::storage {
namespace {

constexpr size_t kMaxKeyCount = 512;
constexpr size_t kMaxRangeSize = size_t{64} << 10;
constexpr size_t kMaxRangeCount = 64;

// Returns false, and changes nothing, if `range` is large or cannot be read.
bool try_erase_keys(rocksdb::DB& database, const KeyRange& range, Batch& batch) {
  const rocksdb::Range bounds(range.begin, range.end);
  if (uint64_t file_size = 0;
      !database.GetApproximateSizes(&bounds, 1, &file_size).ok() || file_size > kMaxRangeSize) {
    return false;
  }
  rocksdb::ReadOptions options;
  options.max_skippable_internal_keys = kMaxKeyCount;
  ChunkSource source(database, options, range, Direction::kForward);
  Chunk chunk;
  source.read_chunk(kMaxKeyCount, kMaxRangeSize, chunk);
  if (!source.get_status().ok() || !source.is_exhausted()) {
    return false;
  }
  std::vector<std::string_view> keys;
  for (ByteReader reader(chunk.entries); !reader.is_at_end(); reader.read_string()) {
    keys.push_back(reader.read_string());
  }
  for (const Mutation& mutation : batch.get_mutations()) {
    if (mutation.key >= range.begin && mutation.key < range.end) {
      keys.push_back(mutation.key);
    }
  }
  if (keys.size() > kMaxKeyCount) {
    return false;
  }
  for (const std::string_view key : keys) {
    batch.add_mutation({MutationType::kErase, kInvalidLsn, key});
  }
  return true;
}

}  // namespace

void expand_small_erased_ranges(rocksdb::DB& database, Batch& batch) {
  for (size_t range_count = 0; KeyRange & range : batch.take_erased_ranges()) {
    if (++range_count > kMaxRangeCount || !try_erase_keys(database, range, batch)) {
      batch.erase_range(std::move(range));
    }
  }
}

}  // namespace walshift::storage
