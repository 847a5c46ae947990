#include "sql/executor/key_set.h"

#include "sql/executor/spilled_map.h"

namespace walshift::sql {

KeySet::KeySet(Execution& execution) : execution_(execution), first_keys_(execution) {}
KeySet::KeySet(KeySet&&) noexcept = default;
KeySet::~KeySet() = default;

bool KeySet::insert_key(std::string_view key) {
  if (!spilled_keys_) {
    if (!exceeds_memory_share(first_keys_.get_memory_size(), execution_)) {
      return first_keys_.insert_key(key).second;
    }
    spilled_keys_ = make_spilled_map(execution_);
  }
  if (contains_key(key)) {
    return false;
  }
  spilled_keys_->put_value(key, "");
  return true;
}

bool KeySet::contains_key(std::string_view key) const {
  std::string value;
  return first_keys_.find_key(key) != nullptr ||
         (spilled_keys_ && spilled_keys_->read_value(key, value));
}

}  // namespace walshift::sql
