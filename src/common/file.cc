#include "common/file.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/error.h"
#include "common/log.h"
#include "common/quota.h"

namespace walshift {
namespace {

int get_open_flags(File::Mode mode) {
  switch (mode) {
    case File::Mode::kRead:
      return O_RDONLY;
    case File::Mode::kReadWrite:
      return O_RDWR | O_CREAT;
    case File::Mode::kOverwrite:
      return O_RDWR | O_CREAT | O_TRUNC;
  }
}

[[noreturn]] void throw_file_error(std::string_view operation, const Path& path) {
  const int code = errno;
  SqlState state = sql_state::kIoError;
  if (record_space_refusal(code)) {
    state = sql_state::kDiskFull;
  } else if (code == ENOENT) {
    state = sql_state::kUndefinedFile;
  }
  throw Error(state, "cannot {} \"{}\": {}", operation, path.native(),
              std::generic_category().message(code));
}

void check_sync_result(int result, const Path& path) {
  if (result != 0) {
    log_fatal("cannot sync \"{}\": {}", path.native(), std::generic_category().message(errno));
  }
}

}  // namespace

File::File(Path path, Mode mode)
    : path_(std::move(path)),
      descriptor_(::open(path_.c_str(), get_open_flags(mode) | O_CLOEXEC, 0600)) {
  if (descriptor_ < 0) {
    throw_errno("open");
  }
}

File::File(File&& other) noexcept
    : path_(std::move(other.path_)), descriptor_(std::exchange(other.descriptor_, -1)) {}

File& File::operator=(File&& other) noexcept {
  std::swap(path_, other.path_);
  std::swap(descriptor_, other.descriptor_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

size_t File::read_at(uint64_t offset, char* output, size_t size) const {
  size_t total = 0;
  while (total < size) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::pread(descriptor_, output + total, size - total, offset + total));
    if (count < 0) {
      throw_errno("read");
    }
    if (count == 0) {
      break;
    }
    total += count;
  }
  return total;
}

void File::write_at(uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::pwrite(descriptor_, bytes.data(), bytes.size(), offset));
    if (count < 0) {
      throw_errno("write");
    }
    bytes.remove_prefix(count);
    offset += count;
  }
}

void File::truncate(uint64_t size) {
  if (::ftruncate(descriptor_, size) != 0) {
    throw_errno("truncate");
  }
}

void File::sync() { check_sync_result(::fdatasync(descriptor_), path_); }

void File::sync_and_evict() {
  sync();
  evict_cached_pages();
}

void File::sync_or_throw() {
  if (::fsync(descriptor_) != 0) {
    throw_errno("sync");
  }
}

void File::evict_cached_pages() const { ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }

void File::start_writeback(uint64_t offset, uint64_t size) {
  if (::sync_file_range(descriptor_, static_cast<off_t>(offset), static_cast<off_t>(size),
                        SYNC_FILE_RANGE_WRITE) != 0) {
    throw_errno("write");
  }
}

bool File::try_allocate(uint64_t offset, uint64_t size) {
  return ::fallocate(descriptor_, FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                     static_cast<off_t>(size)) == 0 ||
         !record_space_refusal(errno);
}

bool File::try_lock(uint64_t offset) {
  struct flock request = {.l_type = F_WRLCK, .l_start = static_cast<off_t>(offset)};
  if (::fcntl(descriptor_, F_SETLK, &request) == 0) {
    return true;
  }
  if (errno != EAGAIN && errno != EACCES) {
    throw_errno("lock");
  }
  return false;
}

std::optional<int> File::get_lock_holder(uint64_t offset) const {
  struct flock request = {.l_type = F_WRLCK, .l_start = static_cast<off_t>(offset), .l_len = 1};
  if (::fcntl(descriptor_, F_GETLK, &request) != 0) {
    throw_errno("query the lock of");
  }
  return request.l_type == F_UNLCK ? std::nullopt : std::optional(request.l_pid);
}

uint64_t File::get_size() const {
  struct stat status{};
  if (::fstat(descriptor_, &status) != 0) {
    throw_errno("stat");
  }
  return status.st_size;
}

void File::throw_errno(std::string_view operation) const { throw_file_error(operation, path_); }

void disable_copy_on_write(const Path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return;
  }
  if (int flags = 0; ::ioctl(descriptor, FS_IOC_GETFLAGS, &flags) == 0) {
    flags |= FS_NOCOW_FL;
    ::ioctl(descriptor, FS_IOC_SETFLAGS, &flags);
  }
  ::close(descriptor);
}

void sync_directory(const Path& directory) {
  // fsync(2) promises durable directory entries only for fsync, not for fdatasync.
  check_sync_result(::fsync(File(directory, File::Mode::kRead).descriptor_), directory);
}

bool create_directories_durably(const Path& directory) {
  bool is_created = false;
  Path path = ".";
  for (const Path& name : directory) {
    if (std::filesystem::create_directory(path / name)) {
      sync_directory(path);
      is_created = true;
    }
    path /= name;
  }
  return is_created;
}

std::string read_file(const Path& path) {
  const File file(path, File::Mode::kRead);
  std::string contents(file.get_size(), '\0');
  contents.resize(file.read_at(0, contents.data(), contents.size()));
  return contents;
}

void write_file_atomically(const Path& path, std::string_view contents, bool is_overwritten_later) {
  const Path temporary_path = path.native() + ".tmp";
  File file(temporary_path, File::Mode::kOverwrite);
  if (is_overwritten_later) {
    disable_copy_on_write(temporary_path);
  }
  file.write_at(0, contents);
  file.sync();
  if (::rename(temporary_path.c_str(), path.c_str()) != 0) {
    throw_file_error("replace", path);
  }
  sync_directory(std::filesystem::absolute(path).parent_path());
}

void write_state_file(const Path& path, uint32_t format_version, std::string_view payload) {
  std::string contents;
  ByteWriter writer(contents);
  writer.write_fixed(compute_checksum(payload, format_version));
  writer.write_fixed(format_version);
  writer.write_bytes(payload);
  write_file_atomically(path, contents);
}

std::optional<std::string> read_state_file(const Path& path, uint32_t format_version) {
  if (!std::filesystem::exists(path)) {
    return std::nullopt;
  }
  const std::string contents = read_file(path);
  ByteReader reader(contents);
  const auto checksum = reader.read_fixed<uint64_t>();
  const auto found_version = reader.read_fixed<uint32_t>();
  if (checksum != compute_checksum(reader.get_remaining(), found_version)) {
    throw Error(sql_state::kDataCorrupted, "checksum mismatch in \"{}\"", path.native());
  }
  check_format_version(path, found_version, format_version);
  return std::string(reader.get_remaining());
}

void check_format_version(const Path& path, uint32_t found_version, uint32_t supported_version) {
  if (found_version == 0 || found_version > supported_version) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "\"{}\" has format version {}, but this binary supports versions up to {}",
                path.native(), found_version, supported_version)
        .with_hint("Run the Walshift release that wrote the file, or a later one.");
  }
}

}  // namespace walshift
