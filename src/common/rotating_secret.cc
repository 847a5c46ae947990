#include "common/rotating_secret.h"

#include <map>

#include "common/mutex.h"

namespace walshift {

struct RotatingSecret::State {
  Mutex mutex;
  std::vector<std::string> values GUARDED_BY(mutex);
  std::map<std::string, TimePoint> removal_times GUARDED_BY(mutex);
};

RotatingSecret::RotatingSecret(std::vector<std::string> values)
    : state_(std::make_shared<State>()) {
  replace_values(std::move(values));
}

std::vector<std::string> RotatingSecret::list_values(Duration grace_period) const {
  const LockGuard lock(state_->mutex);
  std::vector<std::string> values = state_->values;
  for (const auto& [value, removal_time] : state_->removal_times) {
    if (get_monotonic_time() < removal_time + grace_period) {
      values.push_back(value);
    }
  }
  return values;
}

void RotatingSecret::replace_values(std::vector<std::string> values) {
  const LockGuard lock(state_->mutex);
  for (const std::string& value : state_->values) {
    state_->removal_times[value] = get_monotonic_time();
  }
  for (const std::string& value : values) {
    state_->removal_times.erase(value);
  }
  state_->values = std::move(values);
}

}  // namespace walshift
