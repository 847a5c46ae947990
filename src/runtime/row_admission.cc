#include "runtime/row_admission.h"

#include <absl/container/flat_hash_map.h>

#include "common/mutex.h"

namespace walshift::runtime {
namespace {

Mutex instances_mutex;
absl::flat_hash_map<const Task*, RowAdmission*> instances GUARDED_BY(instances_mutex);

}  // namespace

RowAdmission::RowAdmission() {
  const LockGuard lock(instances_mutex);
  instances[&Task::get_current()] = this;
}

RowAdmission::~RowAdmission() {
  const LockGuard lock(instances_mutex);
  instances.erase(&Task::get_current());
}

RowAdmission* RowAdmission::find_current() {
  const LockGuard lock(instances_mutex);
  const auto entry = instances.find(&Task::get_current());
  return entry == instances.end() ? nullptr : entry->second;
}

}  // namespace walshift::runtime
