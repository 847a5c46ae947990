#include "types/compare.h"

#include "common/error.h"
#include "runtime/task.h"
#include "types/sort_form.h"

namespace walshift::types {
namespace {

int compare_integers(__int128 left, __int128 right) { return (left > right) - (left < right); }

int compare_composites(const CompositeView& left, const CompositeView& right) {
  for (size_t i = 0; i < std::min(left.get_member_count(), right.get_member_count()); ++i) {
    runtime::yield_if_due();
    const Oid type = left.get_member_type(i);
    if (type != right.get_member_type(i)) {
      throw Error(sql_state::kDatatypeMismatch,
                  "cannot compare dissimilar column types {} and {} at record column {}",
                  format_type(type), format_type(right.get_member_type(i)), i + 1);
    }
    if (const int order = compare_values(left.get_member(i), right.get_member(i), type)) {
      return order;
    }
  }
  const int order = compare_integers(left.get_member_count(), right.get_member_count());
  return order != 0 ? order : compare_integers(left.get_lower_bound(), right.get_lower_bound());
}

}  // namespace

void check_comparable_type(Oid type) {
  if (type == kJson || get_element_type(type) == kJson) {
    throw Error(sql_state::kUndefinedFunction,
                "could not identify an equality or ordering operator for type {}",
                format_type(type))
        .with_hint("Use jsonb instead of json.");
  }
}

int compare_values(const Value& left, const Value& right, Oid type) {
  if (left.is_null() || right.is_null()) {
    return left.is_null() - right.is_null();
  }
  if (type == kText) {
    return left.get_text().compare(right.get_text());
  }
  if (has_sort_integer(left, type)) {
    return compare_integers(get_sort_integer(left, type), get_sort_integer(right, type));
  }
  if (type == kNumeric) {
    return compare_numerics(left, right);
  }
  if (left.get_kind() == Value::Kind::kBytes) {
    std::string left_buffer;
    std::string right_buffer;
    return get_sort_bytes(left, type, left_buffer)
        .compare(get_sort_bytes(right, type, right_buffer));
  }
  return compare_composites({left, type}, {right, type});
}

}  // namespace walshift::types
