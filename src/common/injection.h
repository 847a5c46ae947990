#pragma once

#include <cstdint>
#include <string_view>

// Named points at which a test holds or crashes a node. In the release binary, kEnabled is false
// and the points compile to nothing. Thread-safe.
namespace walshift::injection {

inline constexpr bool kEnabled = WALSHIFT_INJECTION_POINTS;

enum class Action { kCount, kHold, kCrash };

// Sets the action of the point `name` and resets its hit count.
void attach_point(std::string_view name, Action action);
void detach_point(std::string_view name);

// Returns how often `name` was reached since it was last attached.
uint64_t get_hit_count(std::string_view name);

namespace internal {
bool evaluate_point(std::string_view name, bool is_new_hit);
}

// Counts a hit, kills the process for kCrash, and returns true for kHold. The caller then defers
// its next step until is_held returns false.
inline bool reach_point(std::string_view name) {
  return kEnabled && internal::evaluate_point(name, true);
}

inline bool is_held(std::string_view name) {
  return kEnabled && internal::evaluate_point(name, false);
}

}  // namespace walshift::injection
