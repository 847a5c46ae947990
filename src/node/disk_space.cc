#include "node/disk_space.h"

#include <fcntl.h>
#include <sys/quota.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "common/arithmetic.h"
#include "common/injection.h"

namespace walshift::node {
namespace {

// The call fails if the file system has no quota of `type`, and before Linux 5.14.
void apply_quota(int descriptor, unsigned type, unsigned id, std::filesystem::space_info& space) {
  dqblk quota{};
  if (::syscall(SYS_quotactl_fd, descriptor, QCMD(unsigned{Q_GETQUOTA}, type), id, &quota) != 0) {
    return;
  }
  // A soft limit refuses writes too, after its grace period.
  for (const uint64_t block_count : {quota.dqb_bsoftlimit, quota.dqb_bhardlimit}) {
    if (const uint64_t limit = block_count * QIF_DQBLKSIZE; limit != 0) {
      space.capacity = std::min<uint64_t>(space.capacity, limit);
      space.available = std::min<uint64_t>(
          space.available, subtract_saturating(limit, uint64_t{quota.dqb_curspace}));
    }
  }
}

}  // namespace

disk::Space get_disk_space(const Path& directory) {
  // statvfs reflects only a project quota.
  std::filesystem::space_info space = std::filesystem::space(directory);
  if (const int descriptor = ::open(directory.c_str(), O_PATH | O_CLOEXEC); descriptor >= 0) {
    struct stat status{};
    const bool inherits_group =
        ::fstat(descriptor, &status) == 0 && (status.st_mode & S_ISGID) != 0;
    apply_quota(descriptor, USRQUOTA, ::geteuid(), space);
    apply_quota(descriptor, GRPQUOTA, inherits_group ? status.st_gid : ::getegid(), space);
    ::close(descriptor);
  }
  return {injection::is_held("disk_full") ? 0 : space.available, space.capacity};
}

}  // namespace walshift::node
