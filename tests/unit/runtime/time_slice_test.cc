#include "runtime/time_slice.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <thread>

namespace walshift::runtime {
namespace {

TEST(TimeSlice, KeepsTheNiceValue) {
  std::jthread([] {
    ASSERT_EQ(setpriority(PRIO_PROCESS, gettid(), 19), 0);
    request_short_time_slice();
    EXPECT_EQ(getpriority(PRIO_PROCESS, gettid()), 19);
  });
}

}  // namespace
}  // namespace walshift::runtime
