#pragma once

#include <atomic>

#include "transaction/spill_directory.h"

namespace walshift::transaction {

// A temporary, append-only file of records. Not thread-safe, except that readers of flushed records
// may run concurrently.
class SpillFile {
 public:
  // Reads flushed records, on the I/O pool. Fastest in file order.
  class Reader {
   public:
    // A record of up to `random_read_size` bytes takes one read.
    explicit Reader(const SpillFile& file, size_t random_read_size = size_t{4} << 10)
        : file_(file), random_read_size_(random_read_size) {}

    // Returns the record at `offset`, valid until the next call, and moves `offset` past it.
    std::string_view read_record(uint64_t& offset);

   private:
    std::string_view read_bytes(uint64_t offset, size_t size, size_t read_size);

    const SpillFile& file_;
    size_t random_read_size_;
    uint64_t buffer_offset_ = 0;
    std::string buffer_;
  };

  explicit SpillFile(SpillDirectory& directory) : directory_(directory) {}
  SpillFile(const SpillFile&) = delete;
  SpillFile& operator=(const SpillFile&) = delete;
  ~SpillFile();

  // Only buffers `record`.
  void append_record(std::string_view record);

  // Spares the buffer from growing while `size` more bytes are appended.
  void reserve_buffer(size_t size) { buffer_.reserve(buffer_.size() + size); }

  // Writes the buffered records. Blocks the thread. Throws 53100.
  void flush();

  // Removes the records from `offset` on, which no reader may have seen.
  void truncate(uint64_t offset);

  // Includes the buffered records, so it is the offset of the next one.
  uint64_t get_size() const { return flushed_size_ + buffer_.size(); }
  size_t get_buffered_size() const { return buffer_.size(); }

 private:
  SpillDirectory& directory_;
  std::optional<File> file_;  // Created by the first flush.
  std::atomic<uint64_t> flushed_size_ = 0;
  uint64_t synced_size_ = 0;
  std::string buffer_;
};

}  // namespace walshift::transaction
