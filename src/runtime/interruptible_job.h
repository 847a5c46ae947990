#pragma once

#include <functional>

namespace walshift::runtime {

// Like run_blocking, but an interrupt of the caller makes the next interrupt check of `function`
// throw. The caller throws its interrupt once `function` has ended.
void run_interruptible(const std::function<void()>& function);

}  // namespace walshift::runtime
