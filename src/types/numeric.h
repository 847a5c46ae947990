#pragma once

#include <string>
#include <string_view>

#include "common/bytes.h"
#include "types/value.h"

// The exact type numeric, with PostgreSQL's result scales. A value is its output text, such as
// "-0.50", "NaN" or "Infinity", so storage and output need no conversion. A result with more than
// 131072 integer digits throws 22003.
namespace walshift::types {

inline constexpr int kMaxNumericScale = 16383;

enum class Rounding { kHalfAwayFromZero, kTowardZero, kFloor, kCeiling };

// The parts of a finite value, which point into it.
struct NumericParts {
  bool is_negative;
  std::string_view integer_digits;  // Empty if the magnitude is below 1.
  std::string_view fraction_digits;
};

bool is_finite_numeric(const Value& value);
NumericParts split_numeric(const Value& value);

// Returns the number of fraction digits.
int64_t get_scale(const Value& value);
// Returns -1, 0 or 1, and 0 for NaN.
int get_numeric_sign(const Value& value);

Value parse_numeric(std::string_view text);

// Returns `coefficient` / 10^`scale`.
Value make_numeric(__int128 coefficient, int scale = 0);

// Rounds to an integer and saturates at 2^100, so that the caller's range check fails. Throws
// 0A000 unless `value` is finite.
__int128 convert_numeric_to_integer(const Value& value);

Value negate_numeric(const Value& value);
Value add_numerics(const Value& left, const Value& right);
Value subtract_numerics(const Value& left, const Value& right);
Value multiply_numerics(const Value& left, const Value& right);
// Returns `left` * `right` + `addend` as an intermediate result, which can exceed the type's
// limits.
Value multiply_and_add_exactly(const Value& left, const Value& right, const Value& addend);
Value divide_numerics(const Value& left, const Value& right);
Value compute_numeric_remainder(const Value& left, const Value& right);

// Returns `value` with `scale` fraction digits. A negative `scale` rounds integer digits.
Value round_numeric(const Value& value, int64_t scale,
                    Rounding rounding = Rounding::kHalfAwayFromZero);

// Rounds `value` for numeric(`precision`, `scale`). Throws 22003 if it does not fit.
Value constrain_numeric(const Value& value, int precision, int scale);

// Returns a negative number, 0 or a positive number. NaN equals NaN and follows all other values.
int compare_numerics(const Value& left, const Value& right);

// Returns a string whose byte order is the numeric order.
std::string make_numeric_sort_bytes(const Value& value);

void append_numeric_binary(std::string& output, const Value& value);
Value read_numeric_binary(ByteReader& reader);

// A sum that adds small values of one scale as integers, without formatting each partial result.
class NumericSum {
 public:
  void add_value(const Value& value);
  Value get_result() const { return add_numerics(rest_, make_numeric(coefficient_, scale_)); }

 private:
  __int128 coefficient_ = 0;
  int scale_ = 0;
  Value rest_ = make_numeric(0);
};

// Throws 22012.
[[noreturn]] void throw_division_by_zero();

}  // namespace walshift::types
