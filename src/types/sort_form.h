#pragma once

#include <bit>
#include <cmath>
#include <string>

#include "types/interval.h"
#include "types/json.h"
#include "types/numeric.h"
#include "types/text.h"
#include "types/type.h"

// The one definition of order that comparison and key encoding share. A non-NULL scalar
// sorts as an integer or as a byte string.
namespace walshift::types {

inline bool has_sort_integer(const Value& value, Oid type) {
  const Value::Kind kind = value.get_kind();
  return kind == Value::Kind::kInteger || kind == Value::Kind::kFloat || type == kInterval;
}

inline __int128 get_sort_integer(const Value& value, Oid type) {
  if (value.get_kind() == Value::Kind::kInteger) {
    return type == kPgLsn || type == kXid8 ? __int128{value.get_lsn()} : value.get_integer();
  }
  if (type == kInterval) {
    return Interval::from_value(value).get_total_microseconds();
  }
  // NaN follows infinity, and -0 equals 0.
  const double number = value.get_float();
  const auto magnitude = std::isnan(number) ? INT64_MAX : std::bit_cast<int64_t>(std::abs(number));
  return number < 0 ? -magnitude : magnitude;
}

// The result points into `value` or `buffer`.
inline std::string_view get_sort_bytes(const Value& value, Oid type, std::string& buffer) {
  if (type == kNumeric) {
    buffer = make_numeric_sort_bytes(value);
    return buffer;
  }
  if (type == kJsonb) {
    buffer = make_jsonb_sort_bytes(value.get_text());
    return buffer;
  }
  return type == kBpchar ? remove_padding(value.get_text()) : value.get_bytes();
}

// An array or record, which must outlive this view. It sorts by its members, then by their count,
// then by the lower bound.
class CompositeView {
 public:
  CompositeView(const Value& value, Oid type) {
    if (value.get_kind() == Value::Kind::kArray) {
      members_ = value.get_array().elements;
      lower_bound_ = value.get_array().lower_bound;
      element_type_ = get_element_type(type);
    } else {
      members_ = value.get_record().fields;
      field_types_ = value.get_record().field_types;
    }
  }

  size_t get_member_count() const { return members_.size(); }
  const Value& get_member(size_t index) const { return members_[index]; }
  Oid get_member_type(size_t index) const {
    return field_types_.empty() ? element_type_ : field_types_[index];
  }
  int32_t get_lower_bound() const { return lower_bound_; }

 private:
  std::span<const Value> members_;
  std::span<const Oid> field_types_;
  Oid element_type_ = kInvalidOid;
  int32_t lower_bound_ = 1;
};

}  // namespace walshift::types
