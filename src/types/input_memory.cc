#include "types/input_memory.h"

#include "runtime/task.h"

namespace walshift::types {
namespace {

void check_large_value_memory(size_t additional_size) {
  if (const size_t size = get_large_value_memory() + additional_size; size > get_memory_budget()) {
    throw Error(sql_state::kOutOfMemory,
                "large values need {} bytes, which exceeds the memory budget of {} bytes", size,
                get_memory_budget())
        .with_hint("Increase \"memory_budget\".");
  }
}

}  // namespace

void internal::check_large_new_value(size_t size) {
  check_value_size(size);
  check_large_value_memory(2 * size);
}

void internal::check_shared_computed_value(const Value& value) {
  const size_t expanded_size = get_expanded_size(value);
  if (expanded_size < kLargeValueSize) {
    return;
  }
  if (expanded_size > get_work_memory_limit() && value.get_kind() != Value::Kind::kBytes) {
    check_new_value_size(expanded_size);
  }
  check_large_value_memory(0);
  runtime::yield_after_long_step();
}

void continue_building_value(size_t size) {
  check_new_value_size(size);
  runtime::yield_if_due();
}

}  // namespace walshift::types
