#pragma once

#include "types/input_memory.h"
#include "types/key_codec.h"

namespace walshift::sql {

// types::append_key for a key of a query, which can repeat a large value many times. Throws the
// errors of check_new_value_size once the earlier values of `key` are too long.
inline void append_computed_key(std::string& key, const types::Value& value, Oid type,
                                types::KeyOrder order = {}) {
  types::check_new_value_size(2 * key.size());  // A growing string has both of its buffers at once.
  if (type == types::kOidVector && !value.is_null()) [[unlikely]] {
    // The equality of oidvector ignores the lower bound.
    types::append_key(key, types::Value::from_array(value.get_array().elements), type, order);
    return;
  }
  types::append_key(key, value, type, order);
}

}  // namespace walshift::sql
