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

// Returns the size of `value` if it shared no members, which approximates that of its encodings.
size_t get_expanded_size(const Value& value);

namespace internal {
void check_large_new_value(size_t size);
void check_shared_computed_value(const Value& value);
}  // namespace internal

// Like check_value_size, but also throws 53200 unless the memory budget has room for all large
// values and twice `size`: the buffer in which a function builds a value, and the value. Not for a
// stored value, which must stay readable with any memory budget.
inline void check_new_value_size(size_t size) {
  if (size > kUnchargedInputSize) [[unlikely]] {
    internal::check_large_new_value(size);
  }
}

// For each iteration of a loop that builds a value, which has reached `size`. Also checks
// interrupts and yields, like runtime::yield_if_due.
void continue_building_value(size_t size);

// Throws 53200 if `value`, which an expression has computed, is large and all large values together
// exceed the memory budget, or if its expanded size exceeds the work memory. After a large value
// it also checks interrupts and yields.
inline void check_computed_value(const Value& value) {
  if (value.get_shared_size() >= kLargeValueSize || value.get_kind() >= Value::Kind::kArray)
      [[unlikely]] {
    internal::check_shared_computed_value(value);
  }
}

}  // namespace walshift::types
