#include "types/numeric.h"

#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>

#include "types/text.h"
#include "types/type.h"

namespace walshift::types {
namespace {

using BigInteger = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>,
                                                 boost::multiprecision::et_off>;

constexpr int kMaxIntegerDigits = 131072;
constexpr std::string_view kNan = "NaN";
constexpr std::string_view kInfinity = "Infinity";
constexpr std::string_view kNegativeInfinity = "-Infinity";

// PostgreSQL stores groups of four digits, which show in its binary format and division scale.
constexpr int kGroupSize = 4;
constexpr uint16_t kNegativeSignCode = 0x4000;
constexpr uint16_t kInfinityScale = 32;  // PostgreSQL sends it; receivers ignore it.
constexpr std::pair<std::string_view, uint16_t> kSpecialSignCodes[] = {
    {kNan, 0xC000}, {kInfinity, 0xD000}, {kNegativeInfinity, 0xF000}};

struct DigitGroups {
  int weight = 0;               // The first group is multiplied by 10000^weight.
  std::vector<int16_t> groups;  // Without leading or trailing zeros.
};

DigitGroups split_into_groups(const NumericParts& parts) {
  std::string digits(kGroupSize - parts.integer_digits.size() % kGroupSize, '0');
  digits.append(parts.integer_digits).append(parts.fraction_digits);
  digits.resize(digits.find_last_not_of('0') + 1);
  if (digits.empty()) {
    return {};
  }
  digits.append(kGroupSize - 1, '0');
  DigitGroups result{static_cast<int>(parts.integer_digits.size()) / kGroupSize};
  for (size_t offset = 0; offset + kGroupSize <= digits.size(); offset += kGroupSize) {
    const auto group = static_cast<int16_t>(std::stoi(digits.substr(offset, kGroupSize)));
    if (group == 0 && result.groups.empty()) {
      --result.weight;
    } else {
      result.groups.push_back(group);
    }
  }
  return result;
}

[[noreturn]] void throw_overflow() {
  throw Error(sql_state::kNumericValueOutOfRange, "value overflows numeric format");
}

// Returns `digits` / 10^`scale` in the canonical form.
Value make_from_digits(bool is_negative, std::string digits, int64_t scale) {
  digits.erase(0, digits.find_first_not_of('0'));
  const bool is_zero = digits.empty();
  if (scale > kMaxNumericScale || (!is_zero && std::ssize(digits) - scale > kMaxIntegerDigits)) {
    throw_overflow();
  }
  if (scale <= 0) {
    digits.append(is_zero ? 1 : -scale, '0');
  } else {
    digits.insert(0, std::max<int64_t>(scale + 1 - std::ssize(digits), 0), '0');
    digits.insert(digits.size() - scale, 1, '.');
  }
  return Value::from_text(is_negative && !is_zero ? '-' + digits : digits);
}

Value make_from_coefficient(const BigInteger& coefficient, int64_t scale) {
  const BigInteger magnitude = abs(coefficient);
  return make_from_digits(
      coefficient < 0,
      magnitude <= UINT64_MAX ? fmt::to_string(magnitude.convert_to<uint64_t>()) : magnitude.str(),
      scale);
}

BigInteger compute_power_of_ten(int64_t exponent) {
  return pow(BigInteger(10), static_cast<unsigned>(exponent));
}

int64_t get_scale(const Value& value) { return std::ssize(split_numeric(value).fraction_digits); }

// Returns `value` * 10^`scale`. `scale` must be at least that of `value`.
BigInteger get_coefficient(const Value& value, int64_t scale) {
  const NumericParts parts = split_numeric(value);
  // Boost's string conversions would dominate the arithmetic of small values.
  if (std::ssize(parts.integer_digits) + scale <= std::numeric_limits<int64_t>::digits10) {
    int64_t magnitude = 0;
    for (const char digit : parts.integer_digits) {
      magnitude = magnitude * 10 + (digit - '0');
    }
    for (int64_t index = 0; index < scale; ++index) {
      magnitude =
          magnitude * 10 +
          (index < std::ssize(parts.fraction_digits) ? parts.fraction_digits[index] - '0' : 0);
    }
    return parts.is_negative ? -magnitude : magnitude;
  }
  std::string digits(parts.integer_digits);
  digits.append(parts.fraction_digits).append(scale - parts.fraction_digits.size(), '0');
  // Boost reads a leading zero as an octal prefix.
  const BigInteger magnitude(digits.erase(0, digits.find_first_not_of('0')));
  return parts.is_negative ? -magnitude : magnitude;
}

BigInteger divide_and_round(const BigInteger& dividend, const BigInteger& divisor,
                            Rounding rounding) {
  BigInteger quotient;
  BigInteger remainder;
  divide_qr(dividend, divisor, quotient, remainder);
  const int direction = remainder.sign() * divisor.sign();
  const bool is_rounded_away =
      rounding == Rounding::kHalfAwayFromZero
          ? abs(remainder) * 2 >= abs(divisor)
          : rounding == (direction < 0 ? Rounding::kFloor : Rounding::kCeiling);
  return is_rounded_away ? quotient + direction : quotient;
}

bool are_finite(const Value& left, const Value& right) {
  return is_finite_numeric(left) && is_finite_numeric(right);
}

// With a non-finite operand, the result follows from IEEE arithmetic on the other operand's sign.
double convert_to_ieee_operand(const Value& value) {
  return get_numeric_sign(value) * (is_finite_numeric(value) ? 1.0 : HUGE_VAL);
}

Value convert_from_ieee_result(double result) {
  if (std::isinf(result)) {
    return Value::from_text(result > 0 ? kInfinity : kNegativeInfinity);
  }
  return Value::from_text(std::isnan(result) ? kNan : "0");
}

void check_divisor(const Value& dividend, const Value& divisor) {
  if (dividend.get_text() != kNan && convert_to_ieee_operand(divisor) == 0) {
    throw_division_by_zero();
  }
}

// Gives the quotient at least 16 significant digits, as PostgreSQL does.
int64_t select_division_scale(const Value& left, const Value& right) {
  const DigitGroups dividend = split_into_groups(split_numeric(left));
  const DigitGroups divisor = split_into_groups(split_numeric(right));
  int64_t weight = dividend.weight - divisor.weight;
  if (dividend.groups.empty() || dividend.groups[0] <= divisor.groups[0]) {
    --weight;
  }
  return std::min<int64_t>(std::max({16 - weight * kGroupSize, get_scale(left), get_scale(right)}),
                           1000);
}

std::string convert_to_decimal_digits(std::string digits, int base) {
  const unsigned digit_bits = std::countr_zero(static_cast<unsigned>(base));
  if (digits.size() * digit_bits > size_t{kMaxIntegerDigits} * 4) {
    throw_overflow();
  }
  std::ranges::transform(digits, digits.begin(), get_digit_value);
  BigInteger integer;
  return import_bits(integer, digits.begin(), digits.end(), digit_bits).str();
}

Value parse_special_value(std::string_view text) {
  Scanner scanner(trim_spaces(text));
  const bool has_sign = !absl::ascii_isalpha(scanner.peek_character());
  const int sign = scanner.read_sign();
  const std::string word = convert_to_lower(scanner.read_while(absl::ascii_isalpha));
  if (!scanner.is_at_end() ||
      (word != "inf" && word != "infinity" && (word != "nan" || has_sign))) {
    throw_invalid_text(kNumeric, text);
  }
  return convert_from_ieee_result(word == "nan" ? NAN : sign * HUGE_VAL);
}

}  // namespace

void throw_division_by_zero() { throw Error(sql_state::kDivisionByZero, "division by zero"); }

bool is_finite_numeric(const Value& value) { return absl::ascii_isdigit(value.get_text().back()); }

NumericParts split_numeric(const Value& value) {
  Scanner scanner(value.get_text());
  const bool is_negative = scanner.consume('-');
  scanner.consume('0');
  const std::string_view integer_digits = scanner.read_digits();
  scanner.consume('.');
  return {is_negative, integer_digits, scanner.read_digits()};
}

int get_numeric_sign(const Value& value) {
  const std::string_view text = value.get_text();
  if (text == kNan || text.find_first_not_of("0.") == std::string_view::npos) {
    return 0;
  }
  return text[0] == '-' ? -1 : 1;
}

Value parse_numeric(std::string_view text) {
  Scanner scanner(trim_spaces(text));
  const bool is_negative = scanner.read_sign() < 0;
  const int base = scanner.read_base_prefix();
  std::string digits = scanner.read_grouped_digits(base);
  int64_t scale = 0;
  if (base == 10 && scanner.consume('.')) {
    const std::string fraction = scanner.read_grouped_digits(10);
    digits += fraction;
    scale = std::ssize(fraction);
  }
  if (digits.empty()) {
    return parse_special_value(text);
  }
  if (base != 10) {
    digits = convert_to_decimal_digits(digits, base);
  } else if (scanner.consume('e') || scanner.consume('E')) {
    const int sign = scanner.read_sign();
    const std::string exponent = scanner.read_grouped_digits(10);
    if (exponent.empty()) {
      throw_invalid_text(kNumeric, text);
    }
    scale -= sign * std::min<int64_t>(std::strtol(exponent.c_str(), nullptr, 10), INT32_MAX);
  }
  if (!scanner.is_at_end()) {
    throw_invalid_text(kNumeric, text);
  }
  return make_from_digits(is_negative, std::move(digits), scale);
}

Value make_numeric(__int128 coefficient, int scale) {
  return make_from_digits(coefficient < 0,
                          fmt::format("{}", coefficient < 0 ? -coefficient : coefficient), scale);
}

__int128 convert_numeric_to_integer(const Value& value) {
  if (!is_finite_numeric(value)) {
    throw Error(sql_state::kFeatureNotSupported, "cannot convert {} to integer", value.get_text());
  }
  const BigInteger limit = BigInteger(1) << 100;
  return std::clamp(get_coefficient(round_numeric(value, 0), 0), -limit, limit)
      .convert_to<__int128>();
}

Value negate_numeric(const Value& value) {
  const int sign = get_numeric_sign(value);
  const std::string text(value.get_text());
  return sign == 0 ? value : Value::from_text(sign < 0 ? text.substr(1) : '-' + text);
}

Value add_numerics(const Value& left, const Value& right) {
  if (!are_finite(left, right)) {
    return convert_from_ieee_result(convert_to_ieee_operand(left) + convert_to_ieee_operand(right));
  }
  const int64_t scale = std::max(get_scale(left), get_scale(right));
  return make_from_coefficient(get_coefficient(left, scale) + get_coefficient(right, scale), scale);
}

Value subtract_numerics(const Value& left, const Value& right) {
  return add_numerics(left, negate_numeric(right));
}

Value multiply_numerics(const Value& left, const Value& right) {
  if (!are_finite(left, right)) {
    return convert_from_ieee_result(convert_to_ieee_operand(left) * convert_to_ieee_operand(right));
  }
  const int64_t exact_scale = get_scale(left) + get_scale(right);
  const int64_t scale = std::min<int64_t>(exact_scale, kMaxNumericScale);
  const BigInteger product =
      get_coefficient(left, get_scale(left)) * get_coefficient(right, get_scale(right));
  return make_from_coefficient(divide_and_round(product, compute_power_of_ten(exact_scale - scale),
                                                Rounding::kHalfAwayFromZero),
                               scale);
}

Value divide_numerics(const Value& left, const Value& right) {
  check_divisor(left, right);
  if (!are_finite(left, right)) {
    return convert_from_ieee_result(convert_to_ieee_operand(left) / convert_to_ieee_operand(right));
  }
  const int64_t scale = select_division_scale(left, right);
  const int64_t input_scale = std::max(get_scale(left), get_scale(right));
  return make_from_coefficient(
      divide_and_round(get_coefficient(left, input_scale + scale),
                       get_coefficient(right, input_scale), Rounding::kHalfAwayFromZero),
      scale);
}

Value compute_numeric_remainder(const Value& left, const Value& right) {
  check_divisor(left, right);
  if (!are_finite(left, right)) {
    return is_finite_numeric(left) && right.get_text() != kNan ? left : Value::from_text(kNan);
  }
  const int64_t scale = std::max(get_scale(left), get_scale(right));
  return make_from_coefficient(get_coefficient(left, scale) % get_coefficient(right, scale), scale);
}

Value round_numeric(const Value& value, int64_t scale, Rounding rounding) {
  if (!is_finite_numeric(value) || scale == get_scale(value)) {
    return value;
  }
  scale = std::clamp<int64_t>(scale, -kMaxIntegerDigits - 1, kMaxNumericScale);
  const int64_t input_scale = std::max(get_scale(value), scale);
  return make_from_coefficient(
      divide_and_round(get_coefficient(value, input_scale),
                       compute_power_of_ten(input_scale - scale), rounding),
      scale);
}

Value constrain_numeric(const Value& value, int precision, int scale) {
  Value rounded = round_numeric(value, scale);
  const NumericParts parts = split_numeric(rounded);
  const auto exponent = parts.integer_digits.empty()
                            ? -static_cast<int64_t>(parts.fraction_digits.find_first_not_of('0'))
                            : std::ssize(parts.integer_digits);
  if (get_numeric_sign(rounded) != 0 &&
      (!is_finite_numeric(rounded) || exponent > precision - scale)) {
    throw Error(sql_state::kNumericValueOutOfRange, "numeric field overflow")
        .with_detail(fmt::format(
            "A field with precision {}, scale {} must round to an absolute value less than 10^{}.",
            precision, scale, precision - scale));
  }
  return rounded;
}

std::string make_numeric_sort_bytes(const Value& value) {
  // The first byte ranks -Infinity, negative values, zero, positive values, Infinity and NaN.
  const int sign = get_numeric_sign(value);
  if (!is_finite_numeric(value)) {
    return {static_cast<char>(sign == 0 ? 6 : 3 + 2 * sign)};
  }
  const NumericParts parts = split_numeric(value);
  std::string bytes;
  ByteWriter(bytes).write_big_endian(static_cast<uint32_t>(parts.integer_digits.size()));
  bytes.append(parts.integer_digits);
  bytes.append(parts.fraction_digits, 0, parts.fraction_digits.find_last_not_of('0') + 1);
  if (sign < 0) {
    bytes += '\0';
    std::ranges::transform(bytes, bytes.begin(), std::bit_not<char>());
  }
  return static_cast<char>(3 + sign) + bytes;
}

void append_numeric_binary(std::string& output, const Value& value) {
  const NumericParts parts = split_numeric(value);
  const DigitGroups digits = split_into_groups(parts);
  uint16_t sign_code = parts.is_negative ? kNegativeSignCode : 0;
  for (const auto& [text, code] : kSpecialSignCodes) {
    sign_code = value.get_text() == text ? code : sign_code;
  }
  ByteWriter writer(output);
  writer.write_big_endian(static_cast<uint16_t>(digits.groups.size()));
  writer.write_big_endian(static_cast<int16_t>(digits.weight));
  writer.write_big_endian(sign_code);
  const bool is_infinite = value.get_text().ends_with(kInfinity);
  writer.write_big_endian<uint16_t>(is_infinite ? kInfinityScale : parts.fraction_digits.size());
  for (const int16_t group : digits.groups) {
    writer.write_big_endian(group);
  }
}

Value read_numeric_binary(ByteReader& reader) {
  const int64_t group_count = reader.read_big_endian<uint16_t>();
  const int64_t weight = reader.read_big_endian<int16_t>();
  const auto sign_code = reader.read_big_endian<uint16_t>();
  const int64_t scale = reader.read_big_endian<uint16_t>();
  for (const auto& [text, code] : kSpecialSignCodes) {
    if (sign_code == code) {
      return Value::from_text(text);
    }
  }
  std::string digits;
  for (int64_t i = 0; i < group_count; ++i) {
    digits += fmt::format("{:04}", reader.read_big_endian<uint16_t>());
  }
  if ((sign_code & ~kNegativeSignCode) != 0 || scale > kMaxNumericScale ||
      std::ssize(digits) != group_count * kGroupSize) {
    throw Error(sql_state::kInvalidBinaryRepresentation,
                "invalid sign, scale or digit in external \"numeric\" value");
  }
  digits.resize(std::max<int64_t>((weight + 1) * kGroupSize + scale, 0), '0');
  return make_from_digits(sign_code == kNegativeSignCode, std::move(digits), scale);
}

}  // namespace walshift::types
