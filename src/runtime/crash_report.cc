#include "runtime/crash_report.h"

#include <absl/debugging/failure_signal_handler.h>

namespace walshift::runtime {

constexpr size_t kSignalStackSize = size_t{128} << 10;

void install_crash_handler() { absl::InstallFailureSignalHandler({}); }

SignalStack::SignalStack() : memory_(std::make_unique_for_overwrite<char[]>(kSignalStackSize)) {
  const stack_t stack{.ss_sp = memory_.get(), .ss_size = kSignalStackSize};
  sigaltstack(&stack, &previous_stack_);
}

SignalStack::~SignalStack() { sigaltstack(&previous_stack_, nullptr); }

}  // namespace walshift::runtime
