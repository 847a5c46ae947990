#include "common/injection.h"

#include <csignal>
#include <cstdlib>
#include <map>
#include <string>

#include "common/log.h"
#include "common/mutex.h"

namespace walshift::injection {
namespace {

struct Point {
  Action action = Action::kCount;
  uint64_t hit_count = 0;
};

using PointMap = std::map<std::string, Point, std::less<>>;

PointMap make_initial_points() {
  const char* name = kEnabled ? std::getenv("WALSHIFT_HELD_POINT") : nullptr;
  return name != nullptr ? PointMap{{name, {.action = Action::kHold}}} : PointMap();
}

Mutex points_mutex;
PointMap points GUARDED_BY(points_mutex) = make_initial_points();

}  // namespace

void attach_point(std::string_view name, Action action) {
  const LockGuard lock(points_mutex);
  points[std::string(name)] = {.action = action};
}

void detach_point(std::string_view name) {
  const LockGuard lock(points_mutex);
  points[std::string(name)].action = Action::kCount;
}

uint64_t get_hit_count(std::string_view name) {
  const LockGuard lock(points_mutex);
  const auto entry = points.find(name);
  return entry == points.end() ? 0 : entry->second.hit_count;
}

bool internal::evaluate_point(std::string_view name, bool is_new_hit) {
  const LockGuard lock(points_mutex);
  const auto entry = points.find(name);
  if (entry == points.end()) {
    return false;
  }
  Point& point = entry->second;
  point.hit_count += is_new_hit;
  if (point.action == Action::kCrash) {
    log_warning("crashing at injection point \"{}\"", name);
    std::raise(SIGKILL);
  }
  return point.action == Action::kHold;
}

}  // namespace walshift::injection
