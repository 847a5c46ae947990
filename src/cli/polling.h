#pragma once

#include <functional>
#include <string>

#include "common/clock.h"

namespace walshift::cli {

// Polls `condition` on the calling thread. Returns false if `deadline` passes first. A long wait
// periodically prints "Waiting for " and `description`, which `condition` may update.
bool wait_until(const std::function<bool()>& condition, const std::string& description,
                TimePoint deadline = kNoDeadline);

}  // namespace walshift::cli
