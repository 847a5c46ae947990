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

  friend Amount operator+(const Amount& left, const Amount& right);
  friend Amount operator-(const Amount& left, const Amount& right);
  friend Amount operator*(const Amount& left, const Amount& right);
  friend std::strong_ordering operator<=>(const Amount& left, const Amount& right);
  bool operator==(const Amount& other) const { return std::is_eq(*this <=> other); }
  void operator+=(const Amount& other) { *this = *this + other; }
  void operator-=(const Amount& other) { *this = *this - other; }

 private:
  explicit Amount(types::Value value);
  static Amount from_integer(__int128 number);

  bool is_integer() const { return numeric_.is_null(); }
  bool is_bigint() const { return is_integer() && integer_ == static_cast<int64_t>(integer_); }

  __int128 integer_ = 0;  // The bounds that a bigint's range implies exceed 64 bits.
  types::Value numeric_;  // NULL for an integer.
};

}  // namespace walshift::transaction
