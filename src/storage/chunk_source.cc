#include "storage/chunk_source.h"

#include <rocksdb/perf_context.h>

#include <algorithm>

#include "common/bytes.h"
#include "common/check.h"
#include "storage/gap_cache.h"

namespace walshift::storage {
namespace {

// Both are numbers of entries that RocksDB steps over.
constexpr uint64_t kSeekCost = 16;
constexpr uint64_t kMinGapCost = 48;

// Requires a perf level of at least kEnableCount, which is RocksDB's default.
uint64_t get_skipped_count(const rocksdb::PerfContext& context = *rocksdb::get_perf_context()) {
  return context.internal_delete_skipped_count + context.internal_key_skipped_count;
}

}  // namespace

std::string_view Chunk::get_first_key() const { return ByteReader(entries).read_string(); }

std::string_view Chunk::get_last_key() const {
  return ByteReader(std::string_view(entries).substr(last_entry_offset)).read_string();
}

void exclude_read_keys(KeyRange& range, std::string_view last_key, Direction direction) {
  if (direction == Direction::kForward) {
    range.begin = std::string(last_key) + '\0';
  } else {
    range.end = last_key;
  }
}

ChunkSource::ChunkSource(rocksdb::DB& database, rocksdb::ReadOptions options, KeyRange range,
                         Direction direction, GapCache* gaps)
    : database_(database),
      options_(std::move(options)),
      range_(std::move(range)),
      is_forward_(direction == Direction::kForward),
      gaps_(gaps) {
  KeyRange segment = take_segment();
  skipped_count_ = get_skipped_count();
  seek_segment(std::move(segment), options_.max_skippable_internal_keys);
  find_live_key(nullptr);
}

void ChunkSource::seek_segment(KeyRange segment, uint64_t max_skipped_count) {
  if (segment.begin >= segment.end) {
    return iterator_.reset(rocksdb::NewEmptyIterator());
  }
  iterator_.reset();
  segment_ = std::move(segment);
  lower_bound_ = segment_.begin;
  upper_bound_ = segment_.end;
  rocksdb::ReadOptions options = options_;
  options.iterate_lower_bound = &lower_bound_;
  options.iterate_upper_bound = &upper_bound_;
  options.max_skippable_internal_keys = max_skipped_count;
  // The code of RocksDB 7.8 that skips erased ranges can drop a checksum error, and rows with it.
  options.ignore_range_deletions = true;
  options.adaptive_readahead = true;
  iterator_.reset(database_.NewIterator(options));
  is_forward_ ? iterator_->SeekToFirst() : iterator_->SeekToLast();
}

// Removes the next segment, and the gaps around it, from unread_range_. Can replace iterator_.
KeyRange ChunkSource::take_segment() {
  while (gaps_ != nullptr && unread_range_.begin < unread_range_.end) {
    std::optional<GapCache::Lookup> gap =
        gaps_->find_gap(unread_range_, is_forward_ ? Direction::kForward : Direction::kBackward,
                        options_.snapshot->GetSequenceNumber());
    if (!gap) {
      break;
    }
    if (gap->needs_probe) {
      skipped_count_ -= get_skipped_count();
      seek_segment(gap->range, kSeekCost);
      skipped_count_ += get_skipped_count();
      gaps_->record_probe(gap->range, /*is_worth_skipping=*/!iterator_->status().ok());
    }
    KeyRange segment =
        is_forward_ ? KeyRange{std::exchange(unread_range_.begin, gap->range.end), gap->range.begin}
                    : KeyRange{gap->range.end, std::exchange(unread_range_.end, gap->range.begin)};
    if (segment.begin < segment.end) {
      return segment;
    }
  }
  return std::exchange(unread_range_, {});
}

// Continues in the next segments while iterator_ is at its end, and notes the range without live
// keys if passing it was expensive. The last key of `chunk`, if any, precedes that range.
void ChunkSource::find_live_key(const Chunk* chunk) {
  if (gaps_ == nullptr) {
    return;
  }
  uint64_t cost = 0;
  for (; !iterator_->Valid() && iterator_->status().ok() && unread_range_.begin < unread_range_.end;
       cost += kSeekCost) {
    seek_segment(take_segment(), options_.max_skippable_internal_keys);
  }
  const uint64_t previous_count = std::exchange(skipped_count_, get_skipped_count());
  if (cost + skipped_count_ - previous_count < kMinGapCost) [[likely]] {
    return;
  }
  KeyRange& gap = found_gaps_.emplace_back(range_);
  if (chunk != nullptr) {
    exclude_read_keys(gap, chunk->get_last_key(),
                      is_forward_ ? Direction::kForward : Direction::kBackward);
  }
  if (iterator_->Valid()) {
    exclude_read_keys(gap, iterator_->key().ToStringView(),
                      is_forward_ ? Direction::kBackward : Direction::kForward);
  } else if (has_reached_skip_limit()) {
    (is_forward_ ? gap.end : gap.begin) = get_skip_boundary();
  }
}

// Returns the bound between the keys that RocksDB has skipped and the remainder. The key at which
// it stopped belongs to the remainder, because it may be live.
std::string ChunkSource::get_skip_boundary() const {
  std::string key;
  WALSHIFT_CHECK(iterator_->GetProperty("rocksdb.iterator.internal-key", &key).ok());
  return std::clamp(is_forward_ ? key : key + '\0', segment_.begin, segment_.end);
}

void ChunkSource::exclude_passed_keys(const Chunk& chunk, KeyRange& range) const {
  if (!chunk.entries.empty()) {
    exclude_read_keys(range, chunk.get_last_key(),
                      is_forward_ ? Direction::kForward : Direction::kBackward);
  }
  if (!has_reached_skip_limit()) {
    return;
  }
  if (is_forward_) {
    range.begin = std::max(range.begin, get_skip_boundary());
  } else {
    range.end = std::min(range.end, get_skip_boundary());
  }
}

void ChunkSource::report_gaps() {
  for (const KeyRange& gap : std::exchange(found_gaps_, {})) {
    gaps_->record_gap(gap, options_.snapshot->GetSequenceNumber());
  }
}

void ChunkSource::read_chunk(size_t max_entry_count, size_t max_size, Chunk& chunk) {
  chunk.entries.clear();
  ByteWriter writer(chunk.entries);
  const rocksdb::PerfContext& context = *rocksdb::get_perf_context();
  skipped_count_ = get_skipped_count(context);  // The thread may have changed.
  const uint64_t max_skipped_count = skipped_count_ + kMaxSkippedCount;
  for (size_t count = 0; count < max_entry_count && chunk.entries.size() < max_size &&
                         iterator_->Valid() && get_skipped_count(context) < max_skipped_count;
       ++count) {
    chunk.last_entry_offset = chunk.entries.size();
    writer.write_string(iterator_->key().ToStringView());
    writer.write_string(iterator_->value().ToStringView());
    is_forward_ ? iterator_->Next() : iterator_->Prev();
    find_live_key(&chunk);
  }
}

}  // namespace walshift::storage
