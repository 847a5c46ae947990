#include "types/numeric_math.h"

#include <boost/multiprecision/cpp_dec_float.hpp>
#include <cmath>

#include "common/error.h"
#include "types/numeric.h"

namespace walshift::types {
namespace {

constexpr int kMaxDigits = 100;
constexpr int kGuardDigits = 20;
constexpr int64_t kMinSignificantDigits = 16;
// PostgreSQL's roundings of ln(10) and its inverse, which decide the scale near a power of ten.
constexpr double kNaturalLogarithmOfTen = 2.302585092994046;
constexpr double kDecimalLogarithmOfE = 0.434294481903252;

// The logarithm of a value near 1 can lose kMaxDigits to cancellation.
using Decimal = boost::multiprecision::number<
    boost::multiprecision::cpp_dec_float<2 * kMaxDigits + kGuardDigits>,
    boost::multiprecision::et_off>;

void check_digit_count(auto digit_count) {
  if (digit_count > kMaxDigits) {
    throw_unsupported(
        fmt::format("a numeric root, power or logarithm with more than {} digits", kMaxDigits));
  }
}

bool is_nan_or_positive_infinity(const Value& value) {
  return !is_finite_numeric(value) && get_numeric_sign(value) >= 0;
}

Decimal convert_to_decimal(const Value& value) {
  if (!is_finite_numeric(value)) {
    throw_unsupported(fmt::format("a numeric root, power or logarithm of {}", value.get_text()));
  }
  check_digit_count(std::ssize(split_numeric(value).integer_digits) + get_scale(value));
  return Decimal(std::string(value.get_text()));
}

Value round_to_scale(const Decimal& result, int64_t scale) {
  check_digit_count(result == 0 ? 0 : result.backend().order() + 1 + scale);
  // The first rounding restores a tie, such as 2^-17, that the computation missed slightly.
  return round_numeric(parse_numeric(result.str(kMaxDigits + kGuardDigits, std::ios::scientific)),
                       scale);
}

// PostgreSQL computes about eight extra digits, so it may round a near tie in either direction.
Value round_approximation(const Decimal& result, int64_t scale, bool allows_exact_tie = false) {
  Value rounded = round_to_scale(result, scale);
  const Decimal rounding_error = abs(result - Decimal(std::string(rounded.get_text())));
  const Decimal tie_distance = abs(rounding_error * pow(Decimal(10), scale) - 0.5);
  if (tie_distance < 1e-6 && !(allows_exact_tie && tie_distance < 1e-100)) {
    throw_unsupported("a numeric power or logarithm whose result is almost a rounding tie");
  }
  return rounded;
}

// Returns the exponent of the first digit of `value` in base 10000.
int get_group_weight(const Decimal& value) {
  return value == 0 ? 0 : static_cast<int>(std::floor(value.backend().order() / 4.0));
}

// Approximates the positive `value` as digits * 10^shift, with at most `group_count` digit groups.
std::pair<double, int> get_leading_groups(const Decimal& value, int group_count) {
  int shift = get_group_weight(value) * 4;
  Decimal digits = value * Decimal(fmt::format("1e{}", -shift));
  for (; group_count > 1 && digits != trunc(digits); --group_count) {
    digits *= 10000;
    shift -= 4;
  }
  return {static_cast<double>(digits.convert_to<int64_t>()), shift};
}

// Returns the decimal exponent of ln(`value`) as PostgreSQL estimates it, from two digit groups.
int estimate_logarithm_weight(const Decimal& value) {
  if (const Decimal distance = abs(value - 1); distance * 10 <= 1) {
    return distance == 0 ? 0 : distance.backend().order();
  }
  const auto [digits, shift] = get_leading_groups(value, 2);
  return static_cast<int>(std::log10(std::abs(std::log(digits) + shift * kNaturalLogarithmOfTen)));
}

// Returns the decimal exponent of e^`exponent`.
int estimate_exponential_weight(const Decimal& exponent) {
  const double weight = exponent.convert_to<double>() * kDecimalLogarithmOfE;
  check_digit_count(std::abs(weight));
  return static_cast<int>(weight);
}

// Returns the decimal exponent of `base`^`exponent` as PostgreSQL estimates it, from four groups.
int estimate_power_weight(const Decimal& base, int64_t exponent) {
  if (base == 0) {
    return 0;
  }
  const auto [digits, shift] = get_leading_groups(abs(base), 4);
  const double weight = static_cast<double>(exponent) * (std::log10(digits) + shift);
  check_digit_count(std::abs(weight));
  return static_cast<int>(weight);
}

Decimal convert_logarithm_argument(const Value& value) {
  Decimal argument = convert_to_decimal(value);
  if (argument <= 0) {
    throw Error(sql_state::kInvalidArgumentForLogarithm, "cannot take logarithm of {}",
                value.get_text());
  }
  return argument;
}

}  // namespace

Value compute_numeric_square_root(const Value& value) {
  if (is_nan_or_positive_infinity(value)) {
    return value;
  }
  const int weight = get_group_weight(convert_to_decimal(value)) * 2 + 1;
  return compute_numeric_square_root(value,
                                     std::max(kMinSignificantDigits - weight, get_scale(value)));
}

Value compute_numeric_square_root(const Value& value, int64_t scale) {
  if (get_numeric_sign(value) < 0) {
    throw Error(sql_state::kInvalidArgumentForPowerFunction,
                "cannot take square root of a negative number");
  }
  return round_to_scale(sqrt(convert_to_decimal(value)), scale);
}

Value compute_numeric_exponential(const Value& exponent) {
  if (is_nan_or_positive_infinity(exponent)) {
    return exponent;
  }
  const Decimal argument = convert_to_decimal(exponent);
  const int weight = estimate_exponential_weight(argument);
  return round_approximation(exp(argument),
                             std::max(kMinSignificantDigits - weight, get_scale(exponent)));
}

Value compute_numeric_natural_logarithm(const Value& value) {
  if (is_nan_or_positive_infinity(value)) {
    return value;
  }
  const Decimal argument = convert_logarithm_argument(value);
  const int weight = estimate_logarithm_weight(argument);
  return round_approximation(log(argument),
                             std::max(kMinSignificantDigits - weight, get_scale(value)));
}

Value compute_numeric_logarithm(const Value& base, const Value& value) {
  const Decimal decimal_base = convert_logarithm_argument(base);
  const Decimal argument = convert_logarithm_argument(value);
  if (decimal_base == 1) {
    throw_division_by_zero();
  }
  const int weight = estimate_logarithm_weight(argument) - estimate_logarithm_weight(decimal_base);
  return round_approximation(
      log(argument) / log(decimal_base),
      std::max({kMinSignificantDigits - weight, get_scale(base), get_scale(value)}));
}

Value compute_numeric_power(const Value& base, const Value& exponent) {
  const Decimal decimal_base = convert_to_decimal(base);
  const Decimal decimal_exponent = convert_to_decimal(exponent);
  const bool is_integer_exponent = decimal_exponent == trunc(decimal_exponent);
  if ((decimal_base == 0 && decimal_exponent < 0) || (decimal_base < 0 && !is_integer_exponent)) {
    throw Error(sql_state::kInvalidArgumentForPowerFunction,
                "{} raised to the power {} has no real result", base.get_text(),
                exponent.get_text());
  }
  const int64_t input_scale = std::max(get_scale(base), get_scale(exponent));
  if (is_integer_exponent && decimal_exponent >= INT32_MIN && decimal_exponent <= INT32_MAX) {
    const auto integer_exponent = decimal_exponent.convert_to<int64_t>();
    const int weight = estimate_power_weight(decimal_base, integer_exponent);
    return round_approximation(pow(decimal_base, integer_exponent),
                               std::max(kMinSignificantDigits - weight, input_scale), true);
  }
  if (decimal_base == 0) {
    return make_numeric(0, kMinSignificantDigits);
  }
  // PostgreSQL selects the scale from a logarithm with about eight significant digits.
  const Decimal logarithm = log(decimal_base);
  const Decimal factor = pow(Decimal(10), std::max(8 - estimate_logarithm_weight(decimal_base), 0));
  const int weight =
      estimate_exponential_weight(round(round(logarithm * factor) * decimal_exponent) / factor);
  return round_approximation(exp(logarithm * decimal_exponent),
                             std::max(kMinSignificantDigits - weight, input_scale));
}

}  // namespace walshift::types
