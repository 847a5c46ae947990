#include <algorithm>

#include "common/bytes.h"
#include "runtime/task.h"
#include "storage/nonblocking_read.h"
#include "storage/range_cache.h"
#include "storage/readahead.h"
#include "storage/rocksdb_adapter.h"
#include "storage/store.h"

namespace walshift::storage {
namespace {

// Returns RocksDB's entries without a copy, until a block needs the disk. From then on it copies
// growing chunks on the I/O pool. A long scan of a coroutine continues with a Readahead.
class StoredIterator final : public Iterator {
 public:
  StoredIterator(rocksdb::DB& database, SnapshotPtr snapshot, KeyRange range, Direction direction)
      : database_(database),
        snapshot_(std::move(snapshot)),
        range_(std::move(range)),
        direction_(direction) {
    if (range_.begin < range_.end) {
      advance();
    }
  }

  bool is_valid() const override { return is_valid_; }
  std::string_view get_key() const override { return key_; }
  VersionedValue get_value() const override { return decode_versioned_value(value_); }

  void advance() override {
    if (read_size_ >= next_check_size_) [[unlikely]] {
      adapt_to_long_scan();
    }
    is_valid_ = false;
    if (!uses_io_pool_ && !try_read_entry()) {
      close_source();
      uses_io_pool_ = true;
    }
    if (uses_io_pool_) {
      read_copied_entry();
    }
  }

 private:
  static constexpr size_t kMaxChunkEntryCount = 4096;
  // A longer run of deleted keys moves to the pool.
  static constexpr size_t kMaxSkippedKeyCount = 4096;
  static constexpr size_t kMaxChunkBytes = size_t{256} << 10;
  // Later blocks do not enter the block cache.
  static constexpr size_t kShortScanBytes = size_t{64} << 10;
  static constexpr size_t kLongScanBytes = size_t{2} << 20;

  void adapt_to_long_scan() {
    if (next_check_size_ == kShortScanBytes) {
      close_source();
      next_check_size_ = kLongScanBytes;
      return;
    }
    next_check_size_ = SIZE_MAX;
    if (runtime::Task::get_current().is_coroutine()) {
      close_source();
      uses_io_pool_ = true;
      readahead_.emplace(database_, snapshot_, range_, direction_);
    }
  }

  void open_source() {
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_.get();
    options.max_skippable_internal_keys = uses_io_pool_ ? 0 : kMaxSkippedKeyCount;
    options.fill_cache = read_size_ < kShortScanBytes;
    source_.emplace(database_, options, range_, direction_);
  }

  // The next source starts after key_.
  void close_source() {
    source_.reset();
    reader_ = ByteReader({});
    if (read_size_ > 0) {
      exclude_read_keys(range_, key_, direction_);
    }
  }

  void set_entry(std::string_view key, std::string_view value) {
    is_valid_ = true;
    key_ = key;
    value_ = value;
    read_size_ += key.size() + value.size();
  }

  // If this returns false, source_ is not usable.
  bool try_read_entry() {
    const NonblockingReadScope scope;
    source_ ? source_->advance() : open_source();
    if (scope.has_failed_read()) {
      return false;
    }
    if (!source_->is_exhausted()) {
      set_entry(source_->get_key(), source_->get_value());
      return true;
    }
    if (source_->get_status().IsIncomplete()) {
      return false;
    }
    check_status(source_->get_status(), "scan");
    return true;
  }

  void read_copied_entry() {
    while (reader_.is_at_end()) {
      if (readahead_ ? readahead_->is_exhausted() : source_ && source_->is_exhausted()) {
        return;
      }
      readahead_ ? readahead_->read_chunk(chunk_) : read_source_chunk();
      reader_ = ByteReader(chunk_.entries);
    }
    const std::string_view key = reader_.read_string();
    set_entry(key, reader_.read_string());
  }

  void read_source_chunk() {
    runtime::run_blocking([this] {
      if (!source_) {
        open_source();
      }
      source_->read_chunk(chunk_entry_count_, kMaxChunkBytes, chunk_);
    });
    check_status(source_->get_status(), "scan");
    chunk_entry_count_ = std::min(chunk_entry_count_ * 4, kMaxChunkEntryCount);
  }

  rocksdb::DB& database_;
  const SnapshotPtr snapshot_;
  KeyRange range_;  // Of source_ or readahead_.
  const Direction direction_;
  std::optional<ChunkSource> source_;
  std::optional<Readahead> readahead_;  // Replaces source_.
  bool uses_io_pool_ = false;
  size_t read_size_ = 0;
  size_t next_check_size_ = kShortScanBytes;

  size_t chunk_entry_count_ = 4;
  Chunk chunk_;
  ByteReader reader_{{}};
  bool is_valid_ = false;
  std::string key_;  // A copy, from which the scan continues if source_ fails.
  std::string_view value_;
};

}  // namespace

std::unique_ptr<Iterator> create_stored_iterator(rocksdb::DB& database, SnapshotPtr snapshot,
                                                 KeyRange range, Direction direction) {
  return std::make_unique<StoredIterator>(database, std::move(snapshot), std::move(range),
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
    return create_stored_iterator(*database_, snapshot, std::move(keys), direction);
  };
  if (direction == Direction::kBackward) {
    return read_range(std::move(range));
  }
  return create_caching_iterator(*range_cache_, sequence, std::move(range), std::move(read_range),
                                 fill_counter);
}

}  // namespace walshift::storage
