#include "replication/boot_state_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/checksum.h"
#include "common/log.h"

namespace walshift::replication {
namespace {

constexpr uint64_t kLayoutVersion = 2;

// The peer address separates a node from a copy of it on the same machine.
std::string format_name(const Options& options) {
  return fmt::format("/walshift-{}-{}-{}-{:x}", ::geteuid(), options.system_identifier,
                     options.node_id,
                     compute_checksum(get_member(options, options.node_id).peer_address));
}

uint64_t compute_directory_checksum(const Path& directory) {
  return compute_checksum(directory.native(), kLayoutVersion);
}

void* map_shared_memory(const std::string& name, size_t size) {
  const auto make_error = [&](int code) {
    return Error(sql_state::kIoError, "cannot map \"/dev/shm{}\": {}", name,
                 std::generic_category().message(code));
  };
  const int descriptor = ::shm_open(name.c_str(), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR);
  if (descriptor < 0) {
    throw make_error(errno);
  }
  const absl::Cleanup closer = [descriptor] { ::close(descriptor); };
  // Every user can create files in that directory.
  if (struct stat status{}; ::fstat(descriptor, &status) != 0 || status.st_uid != ::geteuid()) {
    throw make_error(EACCES);
  }
  // A store to an unallocated page of a full file system would raise SIGBUS.
  if (const int code = ::posix_fallocate(descriptor, 0, static_cast<off_t>(size)); code != 0) {
    throw make_error(code);
  }
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) {
    throw make_error(errno);
  }
  return address;
}

}  // namespace

BootStateFile::BootStateFile(const Options& options, const wal::Wal& wal) {
  try {
    contents_ = static_cast<Contents*>(map_shared_memory(format_name(options), sizeof(Contents)));
  } catch (const Error& error) {
    log_warning("{}; each restart of this node will count as a reboot", error.what());
  }
  const uint64_t checksum = compute_directory_checksum(options.directory);
  if (contents_->directory_checksum != checksum) {
    *contents_ = {.directory_checksum = checksum};
  }
  // Release 0.1.0 can still open this directory, and makes promises without updating the
  // BootScopedState.
  if (wal.get_cluster_version() == kFormatVersion1 && wal.get_flush_position().term > 0) {
    contents_->boot_state.is_complete = false;
  }
}

BootStateFile::~BootStateFile() {
  if (contents_ != &private_contents_) {
    ::munmap(contents_, sizeof(Contents));
  }
}

bool BootStateFile::has_stored_wal(const Options& options, const Path& directory) try {
  auto* const contents =
      static_cast<Contents*>(map_shared_memory(format_name(options), sizeof(Contents)));
  const absl::Cleanup unmap = [contents] { ::munmap(contents, sizeof(Contents)); };
  return contents->directory_checksum == compute_directory_checksum(directory) &&
         contents->boot_state.flush_position.term > 0;
} catch (const Error&) {
  return false;  // The constructor logs the cause.
}

void BootStateFile::remove_file(const Options& options) {
  ::shm_unlink(format_name(options).c_str());
}

}  // namespace walshift::replication
