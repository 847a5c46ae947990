#include <algorithm>

#include "common/bytes.h"
#include "runtime/background_job.h"
#include "runtime/task.h"
#include "storage/nonblocking_read.h"
#include "storage/range_cache.h"
#include "storage/rocksdb_adapter.h"
#include "storage/store.h"

namespace walshift::storage {
namespace {

// Copies entries out of RocksDB in growing chunks. It reads on the calling thread until a block
// needs the disk, and from then on reads each chunk on the I/O pool. A long scan also moves there,
// and reads one chunk ahead of its caller.
class ChunkedIterator final : public Iterator {
 public:
  ChunkedIterator(rocksdb::DB& database, SnapshotPtr snapshot, KeyRange range, Direction direction)
      : database_(database),
        snapshot_(std::move(snapshot)),
        range_(std::move(range)),
        is_forward_(direction == Direction::kForward),
        is_exhausted_(range_.begin >= range_.end) {
    advance();
  }

  bool is_valid() const override { return is_valid_; }
  std::string_view get_key() const override { return key_; }
  VersionedValue get_value() const override { return decode_versioned_value(value_); }

  void advance() override {
    while (reader_.is_at_end() && !is_exhausted_) {
      load_chunk();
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
    if (std::exchange(is_valid_, false)) {
      last_key_ = key_;
    }
    const bool reads_ahead =
        read_size_ >= kLongScanBytes && runtime::Task::get_current().is_coroutine();
    if (!uses_io_pool_ && (reads_ahead || !try_copy_entries())) {
      uses_io_pool_ = true;
      iterator_.reset();
      exclude_returned_keys();
    }
    if (readahead_) {
      readahead_->finish();
      readahead_.reset();
    } else if (uses_io_pool_) {
      runtime::run_blocking([this] { copy_entries(); });
    }
    check_status(iterator_->status(), "scan");
    is_exhausted_ = !iterator_->Valid();
    chunk_.swap(next_chunk_);
    read_size_ += chunk_.size();
    reader_ = ByteReader(chunk_);
    chunk_entry_count_ = std::min(chunk_entry_count_ * 4, kMaxChunkEntryCount);
    if (reads_ahead && !is_exhausted_) {
      readahead_.emplace([this] { copy_entries(); });
    }
  }

  // If this returns false, neither the chunk nor the iterator is usable.
  bool try_copy_entries() {
    const NonblockingReadScope scope;
    copy_entries();
    return !scope.has_failed_read() && !iterator_->status().IsIncomplete();
  }

  void exclude_returned_keys() {
    if (!last_key_) {
      return;
    }
    if (is_forward_) {
      range_.begin = *last_key_ + '\0';
    } else {
      range_.end = *last_key_;
    }
  }

  void open_iterator() {
    lower_bound_ = range_.begin;
    upper_bound_ = range_.end;
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_.get();
    options.iterate_lower_bound = &lower_bound_;
    options.iterate_upper_bound = &upper_bound_;
    // The code of RocksDB 7.8 that skips erased ranges can drop a checksum error, and rows with it.
    options.ignore_range_deletions = true;
    options.adaptive_readahead = true;
    options.max_skippable_internal_keys = uses_io_pool_ ? 0 : kMaxSkippedKeyCount;
    iterator_.reset(database_.NewIterator(options));
    is_forward_ ? iterator_->SeekToFirst() : iterator_->SeekToLast();
  }

  void copy_entries() {
    if (iterator_ == nullptr) {
      open_iterator();
    }
    // A local variable, which shares no cache line with the caller's position.
    std::string chunk = std::move(next_chunk_);
    chunk.clear();
    ByteWriter writer(chunk);
    rocksdb::Iterator& iterator = *iterator_;
    const bool is_forward = is_forward_;
    for (size_t count = chunk_entry_count_;
         count > 0 && chunk.size() < kMaxChunkBytes && iterator.Valid(); --count) {
      writer.write_string(iterator.key().ToStringView());
      writer.write_string(iterator.value().ToStringView());
      is_forward ? iterator.Next() : iterator.Prev();
    }
    next_chunk_ = std::move(chunk);
  }

  rocksdb::DB& database_;
  const SnapshotPtr snapshot_;
  KeyRange range_;
  rocksdb::Slice lower_bound_;
  rocksdb::Slice upper_bound_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
  const bool is_forward_;
  bool is_exhausted_;
  bool uses_io_pool_ = false;
  std::optional<std::string> last_key_;  // Of the previous chunk.

  size_t chunk_entry_count_ = 4;
  size_t read_size_ = 0;
  std::string chunk_;
  std::string next_chunk_;
  ByteReader reader_{{}};
  bool is_valid_ = false;
  std::string_view key_;
  std::string_view value_;
  // Uses iterator_ and next_chunk_. It is the last member, so that it ends first.
  std::optional<runtime::BackgroundJob> readahead_;
};

}  // namespace

std::unique_ptr<Iterator> create_stored_iterator(rocksdb::DB& database, SnapshotPtr snapshot,
                                                 KeyRange range, Direction direction) {
  return std::make_unique<ChunkedIterator>(database, std::move(snapshot), std::move(range),
                                           direction);
}

std::unique_ptr<Iterator> Store::create_iterator(SnapshotPtr snapshot, KeyRange range,
                                                 Direction direction) const {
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
  return create_caching_iterator(*range_cache_, sequence, std::move(range), std::move(read_range));
}

}  // namespace walshift::storage
