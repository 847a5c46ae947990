#include "cli/progress_bar.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

namespace walshift::cli {

ProgressBar::ProgressBar(uint64_t total_size)
    : is_terminal_(::isatty(STDERR_FILENO) != 0), total_size_(total_size) {}

ProgressBar::~ProgressBar() { print_bar(/*is_last=*/true); }

void ProgressBar::add_bytes(uint64_t size) {
  const LockGuard guard(mutex_);
  copied_size_ += size;
  if (const TimePoint now = get_monotonic_time();
      now - printed_at_ > (is_terminal_ ? 100ms : 10s)) {
    printed_at_ = now;
    print_bar(/*is_last=*/false);
  }
}

void ProgressBar::print_bar(bool is_last) const {
  constexpr uint64_t kWidth = 40;
  constexpr double kMebibyte = 1 << 20;
  const auto total_size = std::max<uint64_t>({total_size_, copied_size_, 1});
  const std::string line = fmt::format(
      "[{:<{}}] {:3}% {:.1f}/{:.1f} MiB{}", std::string(kWidth * copied_size_ / total_size, '='),
      kWidth, 100 * copied_size_ / total_size, static_cast<double>(copied_size_) / kMebibyte,
      static_cast<double>(total_size) / kMebibyte, is_terminal_ && !is_last ? '\r' : '\n');
  std::fputs(line.c_str(), stderr);
}

}  // namespace walshift::cli
