#pragma once

#include <compare>
#include <optional>

#include "types/type.h"
#include "types/value.h"

namespace walshift::transaction {

// An exact, finite number. Arithmetic uses 128-bit integers until it overflows, and numeric from
// then on, so the sum of many reservations cannot wrap around.
class Amount {
 public:
  Amount(int64_t number = 0) : integer_(number) {}

  // `value` is an integer or a numeric. Returns nullopt for NULL, NaN, an infinity, or a number so
  // long that its arithmetic could yield.
  static std::optional<Amount> from_value(const types::Value& value);

  // `value` is not NULL. Its `type` is numeric, or an integer type whose range includes the sum.
  types::Value add_to_value(const types::Value& value, Oid type) const;
  types::Value to_numeric() const;

  friend Amount operator+(const Amount& left, const Amount& right) {
    __int128 sum = 0;
    return are_integers(left, right) && !__builtin_add_overflow(left.integer_, right.integer_, &sum)
               ? from_integer(sum)
               : add_numerics(left, right);
  }
  friend Amount operator-(const Amount& left, const Amount& right) {
    __int128 difference = 0;
    return are_integers(left, right) &&
                   !__builtin_sub_overflow(left.integer_, right.integer_, &difference)
               ? from_integer(difference)
               : add_numerics(left, multiply_large(right, -1));
  }
  friend Amount operator*(const Amount& left, const Amount& right) {
    return left.is_bigint() && right.is_bigint() ? from_integer(left.integer_ * right.integer_)
                                                 : multiply_large(left, right);
  }
  friend std::strong_ordering operator<=>(const Amount& left, const Amount& right) {
    return are_integers(left, right) ? left.integer_ <=> right.integer_
                                     : compare_numerics(left, right);
  }
  bool operator==(const Amount& other) const { return std::is_eq(*this <=> other); }
  void operator+=(const Amount& other) { *this = *this + other; }
  void operator-=(const Amount& other) { *this = *this - other; }

 private:
  explicit Amount(types::Value value);
  static Amount from_integer(__int128 number) {
    Amount amount;
    amount.integer_ = number;
    return amount;
  }

  [[gnu::cold]] static Amount add_numerics(const Amount& left, const Amount& right);
  [[gnu::cold]] static Amount multiply_large(const Amount& left, const Amount& right);
  [[gnu::cold]] static std::strong_ordering compare_numerics(const Amount& left,
                                                             const Amount& right);

  static bool are_integers(const Amount& left, const Amount& right) {
    return left.is_integer() && right.is_integer();
  }
  bool is_integer() const { return numeric_.is_null(); }
  bool is_bigint() const { return is_integer() && integer_ == static_cast<int64_t>(integer_); }

  __int128 integer_ = 0;  // The bounds that a bigint's range implies exceed 64 bits.
  types::Value numeric_;  // NULL for an integer.
};

}  // namespace walshift::transaction
