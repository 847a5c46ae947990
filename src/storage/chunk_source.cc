#include "storage/chunk_source.h"

#include "common/bytes.h"

namespace walshift::storage {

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
                         Direction direction)
    : range_(std::move(range)), is_forward_(direction == Direction::kForward) {
  options.iterate_lower_bound = &lower_bound_;
  options.iterate_upper_bound = &upper_bound_;
  // The code of RocksDB 7.8 that skips erased ranges can drop a checksum error, and rows with it.
  options.ignore_range_deletions = true;
  options.adaptive_readahead = true;
  iterator_.reset(database.NewIterator(options));
  is_forward_ ? iterator_->SeekToFirst() : iterator_->SeekToLast();
}

void ChunkSource::read_chunk(size_t max_entry_count, size_t max_size, Chunk& chunk) {
  chunk.entries.clear();
  ByteWriter writer(chunk.entries);
  rocksdb::Iterator& iterator = *iterator_;
  for (size_t count = 0;
       count < max_entry_count && chunk.entries.size() < max_size && iterator.Valid(); ++count) {
    chunk.last_entry_offset = chunk.entries.size();
    writer.write_string(iterator.key().ToStringView());
    writer.write_string(iterator.value().ToStringView());
    is_forward_ ? iterator.Next() : iterator.Prev();
  }
}

}  // namespace walshift::storage
