#include "transaction/lock/amount.h"

#include "types/numeric.h"

namespace walshift::transaction {

std::optional<Amount> Amount::from_value(const types::Value& value) {
  constexpr size_t kMaxTextSize = 100;
  const bool is_valid = value.get_kind() == types::Value::Kind::kBytes
                            ? value.get_bytes().size() <= kMaxTextSize && is_finite_numeric(value)
                            : !value.is_null();
  return is_valid ? std::optional(Amount(value)) : std::nullopt;
}

types::Value Amount::to_numeric() const {
  return is_integer() ? types::make_numeric(value_.get_integer()) : value_;
}

types::Value Amount::add_to_value(const types::Value& value, Oid type) const {
  const Amount sum = Amount(value) + *this;
  if (sum.is_integer() || type == types::kNumeric) {
    return sum.value_;
  }
  return types::Value::from_integer(
      static_cast<int64_t>(types::convert_numeric_to_integer(sum.value_)));
}

Amount operator+(const Amount& left, const Amount& right) {
  if (int64_t sum = 0;
      left.is_integer() && right.is_integer() &&
      !__builtin_add_overflow(left.value_.get_integer(), right.value_.get_integer(), &sum)) {
    return sum;
  }
  return Amount(types::add_numerics(left.to_numeric(), right.to_numeric()));
}

Amount operator-(const Amount& left, const Amount& right) { return left + right * -1; }

Amount operator*(const Amount& left, const Amount& right) {
  if (int64_t product = 0;
      left.is_integer() && right.is_integer() &&
      !__builtin_mul_overflow(left.value_.get_integer(), right.value_.get_integer(), &product)) {
    return product;
  }
  return Amount(types::multiply_numerics(left.to_numeric(), right.to_numeric()));
}

std::strong_ordering operator<=>(const Amount& left, const Amount& right) {
  return left.is_integer() && right.is_integer()
             ? left.value_.get_integer() <=> right.value_.get_integer()
             : types::compare_numerics(left.to_numeric(), right.to_numeric()) <=> 0;
}

}  // namespace walshift::transaction
