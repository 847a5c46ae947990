#include "runtime/crash_report.h"

#include <gtest/gtest.h>

#include "runtime/event_loop.h"

namespace walshift::runtime {
namespace {

[[gnu::noinline]] size_t recurse_deeply(size_t depth) {
  volatile size_t frame[16] = {depth};
  return depth == 0 ? 0 : recurse_deeply(depth - 1) + frame[0];
}

void overflow_coroutine_stack() {
  install_crash_handler();
  run_concurrently(1, [](EventLoop&, size_t) { recurse_deeply(EventLoop::kStackSize); });
}

TEST(CrashReportDeathTest, NamesTheFramesOfAnOverflowedCoroutineStack) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(overflow_coroutine_stack(), testing::KilledBySignal(SIGSEGV),
              "fatal signal SIGSEGV.*recurse_deeply.*recurse_deeply");
}

}  // namespace
}  // namespace walshift::runtime
