#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

// Blocking file I/O. Failures throw 53100 (disk full), 58P01 (no such file) or 58030. A failed
// sync aborts the process: the kernel may have dropped the dirty pages, so a retry proves nothing.
namespace walshift {

using Path = std::filesystem::path;

// An open file. Reads and writes are positional and thread-safe.
class File {
 public:
  enum class Mode {
    kRead,
    kReadWrite,  // Creates the file if it is missing, with permissions 0600.
    kOverwrite,  // Like kReadWrite, and discards the contents.
  };

  File(Path path, Mode mode);
  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  // Returns the number of bytes read, which is less than `size` only at the end of the file.
  size_t read_at(uint64_t offset, char* output, size_t size) const;
  void write_at(uint64_t offset, std::string_view bytes);
  void truncate(uint64_t size);
  void sync();

  // Syncs the file and evicts it from the page cache, so that reads return only durable bytes. The
  // cache outlives a process that ended before a sync, and keeps the pages of a failed one.
  void sync_and_evict();

  // Like sync, also for a directory, but throws 53100 or 58030. For a file that the caller can
  // write again from the start.
  void sync_or_throw();

  // Drops the file's clean pages from the page cache.
  void evict_cached_pages() const;

  // Starts writing a range to the disk, and does not wait for it.
  void start_writeback(uint64_t offset, uint64_t size);

  // Allocates disk blocks without changing the size. Returns false only if the disk is full; a file
  // system that cannot allocate ahead does nothing.
  bool try_allocate(uint64_t offset, uint64_t size);

  // Takes an exclusive advisory lock until this process closes any descriptor of the file. It
  // covers the bytes from `offset` on. Returns false if another process has it.
  bool try_lock(uint64_t offset = 0);

  // Returns the id of the other process whose lock covers the byte at `offset`.
  std::optional<int> get_lock_holder(uint64_t offset = 0) const;

  uint64_t get_size() const;

 private:
  friend void sync_directory(const Path& directory);

  [[noreturn]] void throw_errno(std::string_view operation) const;

  Path path_;
  int descriptor_;
};

// On a copy-on-write file system such as Btrfs, lets overwrites work without free space: in `path`
// if it is an empty file, and in its future files if it is a directory. Ignores failures.
void disable_copy_on_write(const Path& path);

// Makes the creations, renames and removals in `directory` durable.
void sync_directory(const Path& directory);

// Creates `directory` and its missing parents. Returns false if it already existed.
bool create_directories_durably(const Path& directory);

std::string read_file(const Path& path);

// Replaces `path` durably. After a crash it has the old or the new contents.
// `is_overwritten_later` applies disable_copy_on_write.
void write_file_atomically(const Path& path, std::string_view contents,
                           bool is_overwritten_later = false);

// Replaces a small file that holds a checksum, `format_version` and `payload`.
void write_state_file(const Path& path, uint32_t format_version, std::string_view payload);

// Returns the payload, or nullopt if `path` does not exist. Throws XX001 for a wrong checksum and
// 55000 for a version above `format_version`.
std::optional<std::string> read_state_file(const Path& path, uint32_t format_version);

// Throws 55000 unless `found_version` is between 1 and `supported_version`.
void check_format_version(const Path& path, uint32_t found_version, uint32_t supported_version);

}  // namespace walshift
