#pragma once

#include <algorithm>

#include "common/error.h"
#include "common/memory_budget.h"
#include "types/value.h"

// Bounds the memory that one client message can make the node allocate.
namespace walshift::types {

// A message, a statement or a value of this size needs no work memory, so that ordinary sessions
// proceed while others hold all of it.
inline constexpr size_t kUnchargedInputSize = size_t{16} << 20;

// Reserves the part of `size` above kUnchargedInputSize, or throws 53200.
inline MemoryReservation reserve_input_memory(size_t size, std::string_view purpose) {
  MemoryReservation reservation;
  reservation.add_bytes(size - std::min(size, kUnchargedInputSize), purpose);
  return reservation;
}

// Like check_value_size, but also throws 53200 if `size` exceeds all of the work memory. Not for a
// stored value, which must stay readable with any memory budget.
inline void check_new_value_size(size_t size) {
  if (size > kUnchargedInputSize) [[unlikely]] {
    check_value_size(size);
    if (size > get_work_memory_limit()) {
      throw Error(sql_state::kOutOfMemory, "value size {} exceeds the work memory of {} bytes",
                  size, get_work_memory_limit())
          .with_hint("Increase \"memory_budget\".");
    }
  }
}

// Throws 53200 if `value`, which an expression has computed, is large and all large values together
// exceed the memory budget. That leaves room for a function's argument and result, or for a sort
// that holds all of the work memory.
inline void check_computed_value(const Value& value) {
  if (value.get_shared_size() >= kLargeValueSize) [[unlikely]] {
    if (const size_t size = get_large_value_memory(); size > get_memory_budget()) {
      throw Error(sql_state::kOutOfMemory,
                  "large values use {} bytes, which exceeds the memory budget of {} bytes", size,
                  get_memory_budget())
          .with_hint("Increase \"memory_budget\".");
    }
  }
}

}  // namespace walshift::types
