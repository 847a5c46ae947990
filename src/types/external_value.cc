#include "types/external_value.h"

#include "common/error.h"

namespace walshift::types {

void ExternalValue::set_contents(Value contents) {
  std::shared_ptr<const ValueSource> source;  // Released after the mutex.
  const LockGuard guard(mutex_);
  if (!is_loaded_) {
    contents_ = std::move(contents);
    source_.swap(source);
    is_loaded_ = true;
  }
}

std::shared_ptr<const ValueSource> ExternalValue::get_source() const {
  const LockGuard guard(mutex_);
  return source_;
}

const Value& ExternalValue::load_contents() {
  if (is_loaded_) {
    return contents_;
  }
  // The read can wait, so it runs without the mutex. Concurrent readers get equal contents.
  if (const std::shared_ptr<const ValueSource> source = get_source()) {
    set_contents(source->read_value(reference_));
  } else if (!is_loaded_) {
    throw Error(sql_state::kInternalError, "external value {} of term {} has no source",
                reference_.number, reference_.term);
  }
  return contents_;
}

}  // namespace walshift::types
