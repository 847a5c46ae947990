#include "common/mutex.h"

#include "common/log.h"

namespace walshift {
namespace {

thread_local int held_mutex_count = 0;

}  // namespace

void HeldMutexCount::add_on_this_thread(int difference) { held_mutex_count += difference; }

void HeldMutexCount::check_on_this_thread() {
  if (held_mutex_count != 0) {
    log_fatal("a coroutine must not wait or yield under a mutex, but held_mutex_count is {}",
              held_mutex_count);
  }
}

}  // namespace walshift
