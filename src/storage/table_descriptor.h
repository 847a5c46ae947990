#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <string>

#include "storage/filter_bypass.h"

namespace walshift::storage {

// An open table file, which decides for each point read whether it bypasses the page cache. When
// the files far exceed the memory, most blocks are evicted before their next use. Caching them
// would triple the CPU time of their reads, and displace indexes, filters and the upper levels
// (journal/uncached-reads.md). Thread-safe.
class TableDescriptor {
 public:
  // Takes the ownership of the descriptor `number`.
  TableDescriptor(std::string path, int number);
  ~TableDescriptor();

  // No read is direct while all open table files together have at most `size` bytes. The default is
  // get_machine_memory_size().
  static void set_direct_read_threshold(uint64_t size);

  const std::string& get_path() const { return path_; }
  int get_number() const { return number_; }
  uint64_t get_original_size() const { return original_size_; }
  FilterBypass& get_filter_bypass() { return filter_bypass_; }

  // Returns false unless the page cache has the block. A recent kernel then starts to read it.
  bool try_read_cached(uint64_t offset, std::span<char> output) const;

  // Returns true if the block is neither in the page cache nor was recently passed to this method,
  // and a direct read is possible. Does not wait for the disk.
  bool should_read_directly(uint64_t offset, size_t size);

  // These are valid once should_read_directly has returned true. The alignment applies to the
  // offset, the size and the buffer.
  int get_direct_number() const { return direct_number_; }
  size_t get_direct_alignment() const { return direct_alignment_; }

 private:
  void open_for_direct_reads();

  const std::string path_;
  const int number_;
  const uint64_t original_size_;
  FilterBypass filter_bypass_;
  std::once_flag direct_open_flag_;
  int direct_number_ = -1;
  size_t direct_alignment_ = 0;
};

}  // namespace walshift::storage
