#include "node/disk_space.h"

#include <gtest/gtest.h>
#include <sys/quota.h>
#include <sys/syscall.h>

#include <array>

namespace {

std::array<dqblk, 2> quotas{};  // By USRQUOTA and GRPQUOTA.

}  // namespace

// The linker redirects syscall here, because a real quota needs privileges and kernel support.
// NOLINTBEGIN
extern "C" long __real_syscall(long number, ...);
extern "C" long __wrap_syscall(long number, long first, long second, long third, void* fourth,
                               long fifth, long sixth) {
  if (number != SYS_quotactl_fd) {
    return __real_syscall(number, first, second, third, fourth, fifth, sixth);
  }
  *static_cast<dqblk*>(fourth) = quotas.at(second & SUBCMDMASK);
  return 0;
}
// NOLINTEND

namespace walshift::node {
namespace {

TEST(DiskSpaceTest, TightestQuotaLimitsTheSpace) {
  const Path directory = testing::TempDir();
  quotas = {};
  ASSERT_GT(get_disk_space(directory).available_size, 2000 << 10);

  quotas[USRQUOTA] = {.dqb_bhardlimit = 2000, .dqb_curspace = 500 << 10};
  EXPECT_EQ(get_disk_space(directory).available_size, 1500 << 10);
  EXPECT_EQ(get_disk_space(directory).get_reserve_size(), 200 << 10);

  quotas[GRPQUOTA] = {.dqb_bhardlimit = 3000, .dqb_bsoftlimit = 1000, .dqb_curspace = 1001 << 10};
  EXPECT_EQ(get_disk_space(directory).available_size, 0);
  EXPECT_EQ(get_disk_space(directory).get_reserve_size(), 100 << 10);
}

}  // namespace
}  // namespace walshift::node
