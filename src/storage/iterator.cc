#include <algorithm>

#include "common/bytes.h"
#include "runtime/task.h"
#include "storage/block_repair.h"
#include "storage/hot_set.h"
#include "storage/nonblocking_read.h"
#include "storage/range_cache.h"
#include "storage/readahead.h"
#include "storage/rocksdb_adapter.h"
#include "storage/store.h"

namespace walshift::storage {
namespace {

// Copies entries out of RocksDB in growing chunks. It reads on the calling thread until a block
// needs the disk, and from then on reads each chunk on the I/O pool. A long scan of a coroutine
// continues with a Readahead.
class ChunkedIterator final : public Iterator {
 public:
  ChunkedIterator(rocksdb::DB& database, SnapshotPtr snapshot, KeyRange range, Direction direction,
                  GapCache* gaps = nullptr)
      : database_(database),
        gaps_(gaps),
        snapshot_(std::move(snapshot)),
        range_(std::move(range)),
        direction_(direction),
        is_exhausted_(range_.begin >= range_.end) {
    advance();
  }

  bool is_valid() const override { return is_valid_; }
  std::string_view get_key() const override { return key_; }
  VersionedValue get_value() const override { return decode_versioned_value(value_); }

  void advance() override {
    while (reader_.is_at_end() && !is_exhausted_) {
      load_chunk();
      if (reader_.is_at_end() && !is_exhausted_) {
        runtime::yield_after_long_step();  // A run of deleted keys can be arbitrarily long.
      }
    }
    is_valid_ = !reader_.is_at_end();
    if (is_valid_) {
      key_ = reader_.read_string();
      value_ = reader_.read_string();
    }
  }

 private:
  static constexpr size_t kMaxChunkEntryCount = 4096;
  static constexpr size_t kMaxSkippedKeyCount =
      4096;  // A longer run of deleted keys moves to the pool.
  static constexpr size_t kMaxChunkBytes = size_t{256} << 10;
  static constexpr size_t kLongScanBytes = size_t{2} << 20;

  void load_chunk() {
    is_valid_ = false;
    if (readahead_) {
      readahead_->read_chunk(chunk_);
      is_exhausted_ = readahead_->is_exhausted();
    } else {
      read_source_chunk();
    }
    reader_ = ByteReader(chunk_.entries);
  }

  void read_source_chunk() {
    if (!uses_io_pool_ && !try_copy_entries()) {
      uses_io_pool_ = true;
      source_.reset();
    }
    if (uses_io_pool_) {
      const runtime::WaitScope scope(runtime::WaitEvent::kRowRead);
      runtime::run_blocking([this] {
        copy_entries();
        for (BlockRepair repair(database_.GetName()); repair.try_repair(source_->get_status());) {
          source_.reset();
          copy_entries();
        }
      });
    }
    if (!source_->has_reached_skip_limit()) {
      check_read_status(database_, source_->get_status(), "scan");
    }
    source_->report_gaps();
    is_exhausted_ = source_->is_exhausted();
    if (is_exhausted_) {
      return;
    }
    source_->exclude_passed_keys(chunk_, range_);
    if (source_->has_reached_skip_limit()) {
      source_.reset();
    }
    chunk_entry_count_ = std::min(chunk_entry_count_ * 4, kMaxChunkEntryCount);
    read_size_ += chunk_.entries.size();
    if (range_.begin < range_.end && read_size_ >= kLongScanBytes &&
        runtime::Task::get_current().is_coroutine()) {
      source_.reset();
      readahead_.emplace(database_, snapshot_, range_, direction_);
    }
  }

  // If this returns false, neither chunk_ nor source_ is usable.
  bool try_copy_entries() {
    const NonblockingReadScope scope;
    copy_entries();
    return !scope.has_failed_read() && source_->get_status().ok();
  }

  void copy_entries() {
    if (!source_) {
      rocksdb::ReadOptions options;
      options.snapshot = snapshot_.get();
      options.max_skippable_internal_keys =
          uses_io_pool_ ? ChunkSource::kMaxSkippedCount : kMaxSkippedKeyCount;
      source_.emplace(database_, options, range_, direction_, gaps_);
    }
    source_->read_chunk(chunk_entry_count_, kMaxChunkBytes, chunk_);
  }

  rocksdb::DB& database_;
  GapCache* const gaps_;
  const SnapshotPtr snapshot_;
  KeyRange range_;  // What source_ has not returned yet.
  const Direction direction_;
  std::optional<ChunkSource> source_;
  std::optional<Readahead> readahead_;  // Replaces source_.
  bool is_exhausted_;
  bool uses_io_pool_ = false;

  size_t chunk_entry_count_ = 4;
  size_t read_size_ = 0;
  Chunk chunk_;
  ByteReader reader_{{}};
  bool is_valid_ = false;
  std::string_view key_;
  std::string_view value_;
};

}  // namespace

std::unique_ptr<Iterator> create_stored_iterator(rocksdb::DB& database, SnapshotPtr snapshot,
                                                 KeyRange range, Direction direction) {
  return std::make_unique<ChunkedIterator>(database, std::move(snapshot), std::move(range),
                                           direction);
}

std::unique_ptr<Iterator> Store::create_iterator(SnapshotPtr snapshot, KeyRange range,
                                                 Direction direction,
                                                 CacheFillCounter* fill_counter) const {
  if (!snapshot) {
    snapshot = create_snapshot();
  }
  const Sequence sequence = snapshot->GetSequenceNumber();
  auto read_range = [this, snapshot = std::move(snapshot), direction](KeyRange keys) {
    hot_set_->record_scan(keys, direction);
    return std::make_unique<ChunkedIterator>(*database_, snapshot, std::move(keys), direction,
                                             &range_cache_->get_gaps());
  };
  if (direction == Direction::kBackward) {
    return create_backward_caching_iterator(*range_cache_, sequence, std::move(range),
                                            std::move(read_range), fill_counter);
  }
  return create_caching_iterator(*range_cache_, sequence, std::move(range), std::move(read_range),
                                 fill_counter);
}

}  // namespace walshift::storage
