#include "cli/directory_guards.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/polling.h"
#include "common/error.h"

namespace walshift::cli {

DirectoryLock::DirectoryLock(const Path& directory)
    : descriptor_(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
  const auto make_error = [&] {
    return std::filesystem::filesystem_error("cannot lock the directory", directory,
                                             {errno, std::generic_category()});
  };
  if (descriptor_ < 0) {
    throw make_error();
  }
  const auto try_lock = [&] {
    const bool is_locked = ::flock(descriptor_, LOCK_EX | LOCK_NB) == 0;
    if (!is_locked && errno != EWOULDBLOCK) {
      throw make_error();
    }
    return is_locked;
  };
  wait_until(try_lock, fmt::format("another walshift command on \"{}\"", directory.native()));
}

DirectoryLock::~DirectoryLock() { ::close(descriptor_); }

void check_directory_owner(const Path& directory) {
  struct stat status{};
  if (::geteuid() == 0 && ::stat(directory.c_str(), &status) == 0 && status.st_uid != 0) {
    throw Error(sql_state::kInsufficientPrivilege,
                "\"{}\" belongs to user {}, who could not open files that root creates",
                directory.native(), status.st_uid)
        .with_hint(
            fmt::format("Run the command as the owner: sudo -u '#{}' walshift ...", status.st_uid));
  }
}

void check_node_directory_owner(const Path& directory) {
  check_directory_owner(exists(directory) ? directory : directory.parent_path());
}

}  // namespace walshift::cli
