#include "runtime/crash_report.h"

#include <absl/debugging/symbolize.h>
#include <execinfo.h>
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <span>

namespace walshift::runtime {
namespace {

constexpr size_t kSignalStackSize = size_t{128} << 10;
constexpr int kMaxFrameCount = 64;

std::atomic<CrashObserver*> crash_observer = nullptr;

// Neither allocates nor locks, unlike the logger.
template <typename... Arguments>
void write_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  char line[512];
  char* end =
      fmt::format_to_n(line, sizeof(line) - 1, format, std::forward<Arguments>(arguments)...).out;
  *end++ = '\n';
  std::ignore = ::write(STDERR_FILENO, line, end - line);
}

void report_crash(int signal_number) {
  alarm(3);  // Ends the process if the report hangs.
  write_line("fatal signal SIG{}; backtrace:", sigabbrev_np(signal_number));
  if (CrashObserver* observer = crash_observer.exchange(nullptr)) {
    observer->handle_crash();
  }
  void* frames[kMaxFrameCount];
  for (void* address : std::span(frames, backtrace(frames, kMaxFrameCount))) {
    char name[400];
    // A return address can be past the end of its function.
    const bool has_name = absl::Symbolize(static_cast<char*>(address) - 1, name, sizeof(name));
    write_line("  {} {}", address, has_name ? name : "(unknown)");
  }
  raise(signal_number);
}

}  // namespace

void install_crash_handler() {
  void* frame = nullptr;
  backtrace(&frame, 1);  // The first call loads the unwinder, which allocates.
  struct sigaction action{};
  action.sa_handler = report_crash;
  action.sa_flags = SA_ONSTACK | SA_RESETHAND;
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT}) {
    sigaction(signal_number, &action, nullptr);
  }
}

void set_crash_observer(CrashObserver* observer) { crash_observer = observer; }

SignalStack::SignalStack() : memory_(std::make_unique_for_overwrite<char[]>(kSignalStackSize)) {
  const stack_t stack{.ss_sp = memory_.get(), .ss_size = kSignalStackSize};
  sigaltstack(&stack, &previous_stack_);
}

SignalStack::~SignalStack() { sigaltstack(&previous_stack_, nullptr); }

}  // namespace walshift::runtime
