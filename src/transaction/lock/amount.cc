#include "transaction/lock/amount.h"

#include <fmt/format.h>

#include "types/numeric.h"

namespace walshift::transaction {

Amount::Amount(types::Value value) {
  if (value.get_kind() == types::Value::Kind::kInteger) {
    integer_ = value.get_integer();
  } else {
    numeric_ = std::move(value);
  }
}

std::optional<Amount> Amount::from_value(const types::Value& value) {
  constexpr size_t kMaxTextSize = 100;
  const bool is_valid = value.get_kind() == types::Value::Kind::kBytes
                            ? value.get_bytes().size() <= kMaxTextSize && is_finite_numeric(value)
                            : !value.is_null();
  return is_valid ? std::optional(Amount(value)) : std::nullopt;
}

types::Value Amount::to_numeric() const {
  if (is_bigint()) {
    return types::make_numeric(static_cast<int64_t>(integer_));
  }
  return is_integer() ? types::parse_numeric(fmt::format("{}", integer_)) : numeric_;
}

types::Value Amount::add_to_value(const types::Value& value, Oid type) const {
  const Amount sum = Amount(value) + *this;
  if (type == types::kNumeric) {
    return sum.to_numeric();
  }
  return types::Value::from_integer(static_cast<int64_t>(
      sum.is_integer() ? sum.integer_ : types::convert_numeric_to_integer(sum.numeric_)));
}

Amount Amount::add_numerics(const Amount& left, const Amount& right) {
  return Amount(types::add_numerics(left.to_numeric(), right.to_numeric()));
}

Amount Amount::multiply_large(const Amount& left, const Amount& right) {
  if (__int128 product = 0; left.is_integer() && right.is_integer() &&
                            !__builtin_mul_overflow(left.integer_, right.integer_, &product)) {
    return from_integer(product);
  }
  return Amount(types::multiply_numerics(left.to_numeric(), right.to_numeric()));
}

std::strong_ordering Amount::compare_numerics(const Amount& left, const Amount& right) {
  return types::compare_numerics(left.to_numeric(), right.to_numeric()) <=> 0;
}

}  // namespace walshift::transaction
