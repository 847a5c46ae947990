#include "types/numeric.h"

#include <absl/container/inlined_vector.h>

#include <array>
#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>
#include <optional>

#include "runtime/task.h"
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
  int weight = 0;                           // The first group is multiplied by 10000^weight.
  absl::InlinedVector<int16_t, 12> groups;  // Without leading or trailing zeros.
};

DigitGroups split_into_groups(const NumericParts& parts) {
  DigitGroups result{static_cast<int>(parts.integer_digits.size()) / kGroupSize};
  int group = 0;
  size_t missing_digit_count = parts.integer_digits.size() % kGroupSize + 1;
  const auto add_digit = [&](char digit) {
    group = group * 10 + (digit - '0');
    if (--missing_digit_count > 0) {
      return;
    }
    missing_digit_count = kGroupSize;
    if (group == 0 && result.groups.empty()) {
      --result.weight;
    } else {
      result.groups.push_back(static_cast<int16_t>(std::exchange(group, 0)));
    }
  };
  for (const std::string_view digits : std::initializer_list<std::string_view>{
           "0", parts.integer_digits, parts.fraction_digits, "000"}) {
    std::ranges::for_each(digits, add_digit);
  }
  while (!result.groups.empty() && result.groups.back() == 0) {
    result.groups.pop_back();
  }
  return result.groups.empty() ? DigitGroups() : result;
}

// Values of up to this many digits use machine integers: __int128 holds the product of any two.
constexpr int kMaxSmallDigitCount = 18;
constexpr auto kPowersOfTen = [] {
  std::array<int64_t, kMaxSmallDigitCount + 1> powers{1};
  for (size_t index = 1; index < powers.size(); ++index) {
    powers[index] = powers[index - 1] * 10;
  }
  return powers;
}();

// `coefficient` / 10^`scale`.
struct SmallNumeric {
  int64_t coefficient;
  int scale;

  __int128 get_coefficient(int new_scale) const {
    return __int128{coefficient} * kPowersOfTen[new_scale - scale];
  }
};

// Returns nullopt unless `text` is a short number such as "-12.50".
std::optional<SmallNumeric> parse_small_numeric(std::string_view text) {
  const bool is_negative = text.starts_with('-');
  text.remove_prefix(is_negative ? 1 : 0);
  if (text.empty() || text.size() > kMaxSmallDigitCount) {
    return std::nullopt;
  }
  int64_t magnitude = 0;
  int scale = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    if (absl::ascii_isdigit(text[index])) {
      magnitude = magnitude * 10 + (text[index] - '0');
    } else if (text[index] == '.' && scale == 0 && index + 1 < text.size()) {
      scale = static_cast<int>(text.size() - index - 1);
    } else {
      return std::nullopt;
    }
  }
  return SmallNumeric{is_negative ? -magnitude : magnitude, scale};
}

auto parse_small_operands(const Value& left, const Value& right) {
  return std::pair(parse_small_numeric(left.get_text()), parse_small_numeric(right.get_text()));
}

[[noreturn]] void throw_overflow() {
  throw Error(sql_state::kNumericValueOutOfRange, "value overflows numeric format");
}

// Returns `digits` / 10^`scale` in the canonical form.
Value make_from_digits(bool is_negative, std::string digits, int64_t scale,
                       bool checks_limits = true) {
  digits.erase(0, digits.find_first_not_of('0'));
  const bool is_zero = digits.empty();
  if (checks_limits &&
      (scale > kMaxNumericScale || (!is_zero && std::ssize(digits) - scale > kMaxIntegerDigits))) {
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

BigInteger compute_power_of_ten(int64_t exponent) {
  return exponent <= kMaxSmallDigitCount ? BigInteger(kPowersOfTen[exponent])
                                         : pow(BigInteger(10), static_cast<unsigned>(exponent));
}

// Boost's decimal conversions take up to a second and cannot yield, so longer numbers are halved.
constexpr int64_t kMaxDirectDigitCount = 2000;

std::string format_magnitude(const BigInteger& magnitude) {
  if (magnitude <= ~__uint128_t{0}) {
    return fmt::format("{}", magnitude.convert_to<__uint128_t>());
  }
  const auto min_digit_count = static_cast<int64_t>(msb(magnitude)) * 3 / 10;
  if (min_digit_count <= kMaxDirectDigitCount) {
    return magnitude.str();
  }
  const int64_t low_digit_count = min_digit_count / 2;
  BigInteger high;
  BigInteger low;
  divide_qr(magnitude, compute_power_of_ten(low_digit_count), high, low);
  runtime::yield_after_long_step();
  return fmt::format("{}{:0>{}}", format_magnitude(high), format_magnitude(low), low_digit_count);
}

BigInteger parse_magnitude(std::string_view digits) {
  // Boost reads a leading zero as an octal prefix.
  digits.remove_prefix(std::min(digits.find_first_not_of('0'), digits.size()));
  if (std::ssize(digits) <= kMaxDirectDigitCount) {
    return BigInteger(std::string(digits));
  }
  runtime::yield_after_long_step();
  const std::string_view low_digits = digits.substr(digits.size() / 2);
  return parse_magnitude(digits.substr(0, digits.size() / 2)) *
             compute_power_of_ten(std::ssize(low_digits)) +
         parse_magnitude(low_digits);
}

Value make_from_coefficient(const BigInteger& coefficient, int64_t scale,
                            bool checks_limits = true) {
  return make_from_digits(coefficient < 0, format_magnitude(abs(coefficient)), scale,
                          checks_limits);
}

// Returns `value` * 10^`scale`. `scale` must be at least that of `value`.
BigInteger get_coefficient(const Value& value, int64_t scale) {
  // Boost's string conversions would dominate the arithmetic of small values.
  if (const auto small = parse_small_numeric(value.get_text())) {
    return small->coefficient * compute_power_of_ten(scale - small->scale);
  }
  const NumericParts parts = split_numeric(value);
  std::string digits(parts.integer_digits);
  digits.append(parts.fraction_digits).append(scale - parts.fraction_digits.size(), '0');
  const BigInteger magnitude = parse_magnitude(digits);
  return parts.is_negative ? -magnitude : magnitude;
}

template <typename Integer>
Integer divide_and_round(const Integer& dividend, const Integer& divisor, Rounding rounding) {
  using std::abs;
  Integer quotient = dividend / divisor;
  const Integer remainder = dividend - quotient * divisor;
  if (remainder == 0) {
    return quotient;
  }
  const int direction = (remainder < 0) == (divisor < 0) ? 1 : -1;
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

int64_t get_scale(const Value& value) { return std::ssize(split_numeric(value).fraction_digits); }

int get_numeric_sign(const Value& value) {
  const std::string_view text = value.get_text();
  if (text == kNan || text.find_first_not_of("0.") == std::string_view::npos) {
    return 0;
  }
  return text[0] == '-' ? -1 : 1;
}

Value parse_numeric(std::string_view text) {
  if (const auto small = parse_small_numeric(text)) {
    return make_numeric(small->coefficient, small->scale);
  }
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
  const __uint128_t magnitude = coefficient < 0 ? -coefficient : coefficient;
  if (magnitude > UINT64_MAX || scale < 0 || scale > kMaxSmallDigitCount) {
    return make_from_digits(coefficient < 0, fmt::format("{}", magnitude), scale);
  }
  char buffer[32];
  char* start = std::end(buffer);
  auto remaining = static_cast<uint64_t>(magnitude);
  for (int digit_count = 0; remaining != 0 || digit_count <= scale; remaining /= 10) {
    *--start = static_cast<char>('0' + remaining % 10);
    if (++digit_count == scale) {
      *--start = '.';
    }
  }
  if (coefficient < 0) {
    *--start = '-';
  }
  return Value::from_text({start, std::end(buffer)});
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
  if (const auto [first, second] = parse_small_operands(left, right); first && second) {
    const int scale = std::max(first->scale, second->scale);
    return make_numeric(first->get_coefficient(scale) + second->get_coefficient(scale), scale);
  }
  if (!are_finite(left, right)) {
    return convert_from_ieee_result(convert_to_ieee_operand(left) + convert_to_ieee_operand(right));
  }
  const int64_t scale = std::max(get_scale(left), get_scale(right));
  return make_from_coefficient(get_coefficient(left, scale) + get_coefficient(right, scale), scale);
}

void NumericSum::add_value(const Value& value) {
  const auto small = parse_small_numeric(value.get_text());
  if (small && coefficient_ == 0) {
    scale_ = std::max(scale_, small->scale);
  }
  if (small && small->scale == scale_) {
    coefficient_ += small->coefficient;
  } else {
    rest_ = add_numerics(rest_, value);
  }
}

Value subtract_numerics(const Value& left, const Value& right) {
  return add_numerics(left, negate_numeric(right));
}

Value multiply_numerics(const Value& left, const Value& right) {
  if (const auto [first, second] = parse_small_operands(left, right); first && second) {
    return make_numeric(__int128{first->coefficient} * second->coefficient,
                        first->scale + second->scale);
  }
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

Value multiply_and_add_exactly(const Value& left, const Value& right, const Value& addend) {
  const size_t total_size =
      left.get_text().size() + right.get_text().size() + addend.get_text().size();
  if (total_size < kMaxNumericScale || !are_finite(left, right)) {
    return add_numerics(multiply_numerics(left, right), addend);
  }
  if (!is_finite_numeric(addend)) {
    return addend;
  }
  const int64_t scale = std::max(get_scale(left) + get_scale(right), get_scale(addend));
  return make_from_coefficient(
      get_coefficient(left, scale - get_scale(right)) * get_coefficient(right, get_scale(right)) +
          get_coefficient(addend, scale),
      scale, /*checks_limits=*/false);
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
  if (const auto small = parse_small_numeric(value.get_text());
      small && scale >= 0 && scale < small->scale) {
    return make_numeric(
        divide_and_round(small->coefficient, kPowersOfTen[small->scale - scale], rounding),
        static_cast<int>(scale));
  }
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

int compare_numerics(const Value& left, const Value& right) {
  if (const auto [first, second] = parse_small_operands(left, right); first && second) {
    const int scale = std::max(first->scale, second->scale);
    const __int128 difference = first->get_coefficient(scale) - second->get_coefficient(scale);
    return (difference > 0) - (difference < 0);
  }
  return make_numeric_sort_bytes(left).compare(make_numeric_sort_bytes(right));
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
    const fmt::format_int group(reader.read_big_endian<uint16_t>());
    digits.append(kGroupSize - std::min<size_t>(group.size(), kGroupSize), '0');
    digits.append(group.data(), group.size());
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
