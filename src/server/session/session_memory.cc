#include "server/session/session_memory.h"

#include <algorithm>
#include <atomic>

#include "common/error.h"

namespace walshift::server {
namespace {

// Enough for the statement cache of a driver with default settings.
constexpr size_t kGuaranteedSize = size_t{128} << 10;

std::atomic<size_t> all_sessions_size = 0;

// Rounds as MemoryReservation does, so that a small session never writes the shared counter.
size_t round_down(size_t size) { return size - size % MemoryReservation::kGranularity; }

}  // namespace

void SessionMemory::grow_charge(Charge& charge, size_t size, std::string_view purpose) {
  const size_t increase = size - std::min(size, charge.size_);
  const size_t new_size = reservation_.get_size() + increase;
  const size_t shared_increase = round_down(new_size) - round_down(reservation_.get_size());
  if (new_size > kGuaranteedSize && shared_increase != 0 &&
      all_sessions_size + shared_increase > get_work_memory_limit() / 2) {
    throw Error(sql_state::kOutOfMemory, "out of memory for {}", purpose)
        .with_detail(fmt::format(
            "The session needs {} bytes between statements. All sessions have {} and may have {}.",
            new_size, all_sessions_size.load(), get_work_memory_limit() / 2))
        .with_hint(
            "Release cursors, savepoints or prepared statements, or increase \"memory_budget\".");
  }
  set_size(new_size);
  charge.memory_ = this;
  charge.size_ += increase;
}

void SessionMemory::set_size(size_t size) {
  const size_t old_size = reservation_.get_size();
  if (round_down(size) != round_down(old_size)) {
    all_sessions_size += round_down(size) - round_down(old_size);  // Wraps around for a release.
  }
  if (size > old_size) {
    reservation_.force_add_bytes(size - old_size);
  } else {
    reservation_.release_bytes(old_size - size);
  }
}

}  // namespace walshift::server
