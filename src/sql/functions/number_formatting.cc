#include <re2/re2.h>

#include <cfloat>

#include "common/error.h"
#include "sql/functions/builtins.h"
#include "types/numeric.h"
#include "types/text.h"

// to_char of a number.
namespace walshift::sql {
namespace {

using namespace types;

struct NumberFormat {
  bool is_padded;  // False with the prefix FM.
  std::string prefix;
  std::string integer_pattern;
  std::string fraction_pattern;
  std::string suffix;
};

NumberFormat parse_number_format(std::string_view text) {
  static const RE2 syntax("(FM|fm)?([$ ]*)([90](?:[,G]?[90]){0,100})(?:[.D]([90]{1,200}))?([% ]*)");
  NumberFormat format;
  std::string fill_mode;
  if (!RE2::FullMatch({text.data(), text.size()}, syntax, &fill_mode, &format.prefix,
                      &format.integer_pattern, &format.fraction_pattern, &format.suffix)) {
    throw_unsupported(fmt::format("number format \"{}\"", text));
  }
  format.is_padded = fill_mode.empty();
  return format;
}

// Returns `value` in decimal notation with `scale` fraction digits.
std::string format_rounded_value(const Value& value, Oid type, int64_t scale) {
  if (!is_float_type(type)) {
    const Value rounded =
        round_numeric(type == kNumeric ? value : make_numeric(value.get_integer()), scale);
    return std::string(rounded.get_text());
  }
  if (std::ssize(fmt::format("{:.0f}", std::abs(value.get_float()))) + scale >
      (type == kFloat4 ? FLT_DIG : DBL_DIG)) {
    throw_unsupported("to_char with more digits than the floating-point type holds");
  }
  return fmt::format("{:.{}f}", value.get_float(), scale);
}

Value format_number(const FunctionCall& call) {
  const NumberFormat format = parse_number_format(call[1].get_text());
  const std::string number = format_rounded_value(call[0], call.argument_types[0].oid,
                                                  std::ssize(format.fraction_pattern));
  Scanner scanner(number);
  const bool is_negative = scanner.consume('-');
  std::string integer(scanner.read_digits());
  std::string fraction(scanner.consume('.') ? scanner.read_digits() : "");
  if (integer.empty()) {
    throw_unsupported(fmt::format("to_char of {}", number));
  }
  const size_t capacity = std::ranges::count_if(format.integer_pattern, absl::ascii_isdigit);
  if (integer.size() > capacity) {
    integer.assign(capacity, '#');
    fraction.assign(fraction.size(), '#');
  }
  while (!format.is_padded && fraction.ends_with('0') &&
         format.fraction_pattern[fraction.size() - 1] == '9') {
    fraction.pop_back();
  }
  if (integer == "0" && !fraction.empty()) {
    integer.clear();
  }
  integer.insert(0, capacity - integer.size(), ' ');

  // The output starts at the first significant digit or the first 0 of the pattern.
  std::string digits;
  auto next_digit = integer.begin();
  for (const char symbol : format.integer_pattern) {
    if (!absl::ascii_isdigit(symbol)) {
      digits += digits.empty() ? "" : ",";
    } else if (const char digit = *next_digit++; digit != ' ' || symbol == '0' || !digits.empty()) {
      digits += digit == ' ' ? '0' : digit;
    }
  }
  digits.insert(0, is_negative ? "-" : "");
  digits.insert(0, format.is_padded ? format.integer_pattern.size() + 1 - digits.size() : 0, ' ');
  return Value::from_text(format.prefix + digits + (format.fraction_pattern.empty() ? "" : ".") +
                          fraction + format.suffix);
}

}  // namespace

void add_number_formatting(FunctionRegistry& registry) {
  for (const Oid type : {kInt4, kInt8, kNumeric, kFloat4, kFloat8}) {
    registry.add_scalar("to_char", {type, kText}, kText, format_number, Volatility::kStable);
  }
}

}  // namespace walshift::sql
