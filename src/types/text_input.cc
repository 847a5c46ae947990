#include <array>
#include <charconv>
#include <cmath>
#include <functional>
#include <map>

#include "common/error.h"
#include "types/bit_string.h"
#include "types/bytea.h"
#include "types/cast.h"
#include "types/identifier.h"
#include "types/input_memory.h"
#include "types/interval.h"
#include "types/json.h"
#include "types/network_address.h"
#include "types/numeric.h"
#include "types/record.h"
#include "types/typmod.h"
#include "types/xid_snapshot.h"

namespace walshift::types {
namespace {

[[noreturn]] void throw_out_of_range(Oid type, std::string_view text) {
  throw Error(sql_state::kNumericValueOutOfRange, "value \"{}\" is out of range for type {}", text,
              format_type(type));
}

// An unsigned type also accepts the negative values of its width, which wrap around.
template <typename Integer>
Value parse_integer(std::string_view text, Oid type) {
  Scanner scanner(trim_spaces(text));
  const __int128 sign = scanner.read_sign();
  // PostgreSQL reads the unsigned types with strtoul, for which a leading zero means octal.
  const bool is_octal = std::is_unsigned_v<Integer> && scanner.peek_character() == '0' &&
                        absl::ascii_isdigit(scanner.peek_character(1));
  const int base = is_octal ? 8 : scanner.read_base_prefix();
  const std::string digits = scanner.read_grouped_digits(base);
  if (digits.empty() || !scanner.is_at_end()) {
    throw_invalid_text(type, text);
  }
  uint64_t magnitude = 0;
  if (std::from_chars(digits.data(), digits.data() + digits.size(), magnitude, base).ec !=
          std::errc() ||
      sign * magnitude < std::numeric_limits<std::make_signed_t<Integer>>::min() ||
      sign * magnitude > std::numeric_limits<Integer>::max()) {
    throw_out_of_range(type, text);
  }
  return Value::from_integer(static_cast<int64_t>(static_cast<Integer>(sign * magnitude)));
}

double parse_float(std::string_view text, Oid type) {
  const std::string number(trim_spaces(text));
  char* end = nullptr;
  errno = 0;
  const double value =
      type == kFloat4 ? std::strtof(number.c_str(), &end) : std::strtod(number.c_str(), &end);
  if (number.empty() || *end != '\0') {
    throw_invalid_text(type, text);
  }
  // A subnormal result also sets ERANGE, but is valid.
  if (errno == ERANGE && (value == 0 || std::isinf(value))) {
    throw_out_of_range(type, text);
  }
  return value;
}

Value parse_uuid(std::string_view text) {
  static constexpr auto kDigitValues = [] {
    std::array<uint8_t, 256> values{};
    for (size_t character = 0; character < values.size(); ++character) {
      values[character] = get_digit_value(static_cast<char>(character));
    }
    return values;
  }();
  const bool has_braces = text.starts_with('{') && text.ends_with('}');
  std::string_view digits = has_braces ? text.substr(1, text.size() - 2) : text;
  char bytes[16];
  // A hyphen can follow each group of four digits but the last.
  for (size_t index = 0; index < sizeof(bytes); index += 2) {
    if (index != 0 && digits.starts_with('-')) {
      digits.remove_prefix(1);
    }
    if (digits.size() < 4) {
      throw_invalid_text(kUuid, text);
    }
    const auto get_digit = [&](size_t i) { return kDigitValues[static_cast<uint8_t>(digits[i])]; };
    if ((get_digit(0) | get_digit(1) | get_digit(2) | get_digit(3)) > 15) {
      throw_invalid_text(kUuid, text);
    }
    bytes[index] = static_cast<char>(get_digit(0) << 4 | get_digit(1));
    bytes[index + 1] = static_cast<char>(get_digit(2) << 4 | get_digit(3));
    digits.remove_prefix(4);
  }
  if (!digits.empty()) {
    throw_invalid_text(kUuid, text);
  }
  return Value::from_bytes({bytes, sizeof(bytes)});
}

uint8_t parse_char(std::string_view text) {
  const bool is_escape = text.size() == 4 && text[0] == '\\' &&
                         text.find_first_not_of("01234567", 1) == std::string_view::npos;
  return is_escape ? decode_escape(text)[0] : Scanner(text).peek_character();
}

Oid parse_type_name(std::string_view text) {
  static const std::map<std::string, Oid> aliases = {
      {"int", kInt4}, {"decimal", kNumeric}, {"float", kFloat8}, {"char", kBpchar}};
  std::string name = convert_to_lower(trim_spaces(text));
  if (name.ends_with("[]")) {
    return get_array_type(parse_type_name(name.substr(0, name.find('['))));
  }
  const size_t start = name.find('(');
  if (const size_t end = name.find(')', start);
      end != std::string::npos && !name.starts_with("float")) {
    name.erase(start, end + 1 - start);
  }
  const auto types = get_all_types();
  if (const auto type = std::ranges::find(types, name, &TypeInfo::sql_name); type != types.end()) {
    return type->oid;
  }
  if (aliases.contains(name)) {
    return aliases.at(name);
  }
  const std::vector<std::string> names = split_identifiers(name);
  return resolve_type(names.size() == 1 || names[0] == "pg_catalog" ? names.back() : name).oid;
}

Value parse_object_name(std::string_view text, Oid alias_type, const FormatOptions& options) {
  if (text == "-") {
    return Value::from_integer(kInvalidOid);
  }
  if (!text.empty() && std::ranges::all_of(text, absl::ascii_isdigit)) {
    return parse_integer<Oid>(text, kOid);
  }
  if (alias_type == kRegtype) {
    const Oid user_type =
        options.object_names != nullptr ? options.object_names->find_user_type(text) : kInvalidOid;
    return Value::from_integer(user_type != kInvalidOid ? user_type : parse_type_name(text));
  }
  if (options.object_names == nullptr) {
    throw_unsupported(
        fmt::format("the {} name \"{}\" in this context", format_type(alias_type), text));
  }
  return Value::from_integer(options.object_names->resolve_object_name(alias_type, text));
}

Value parse_vector(std::string_view text, Oid element_type) {
  std::vector<Value> elements;
  for (Scanner scanner(trim_spaces(text)); !scanner.is_at_end(); scanner.skip_spaces()) {
    continue_building_value(elements.size() * sizeof(Value));
    elements.push_back(
        parse_text(scanner.read_while(std::not_fn(absl::ascii_isspace)), element_type));
  }
  return Value::from_array(std::move(elements), 0);
}

class ArrayParser {
 public:
  explicit ArrayParser(std::string_view text) : text_(text), scanner_(trim_spaces(text)) {}

  Value parse_value(Type element_type, const FormatOptions& options) {
    int64_t lower_bound = 1;
    std::optional<int64_t> upper_bound;
    if (consume_token('[')) {
      upper_bound = read_bound();
      if (consume_token(':')) {
        lower_bound = *std::exchange(upper_bound, read_bound());
      }
      check_syntax(consume_token(']'));
      if (*upper_bound < lower_bound) {
        throw Error(sql_state::kArraySubscriptError, "upper bound {} is less than lower bound {}",
                    *upper_bound, lower_bound);
      }
      reject_dimension('[');
      check_syntax(consume_token('='));
    }
    check_syntax(consume_token('{'));
    reject_dimension('{');
    std::vector<Value> elements;
    if (!consume_token('}')) {
      size_t size = 0;
      do {
        const auto element = read_element();
        elements.push_back(element ? parse_text(*element, element_type, options) : Value());
        continue_building_value(size += sizeof(Value) + elements.back().get_shared_size());
      } while (consume_token(','));
      check_syntax(consume_token('}'));
    }
    check_syntax(scanner_.is_at_end() &&
                 (!upper_bound || *upper_bound - lower_bound + 1 == std::ssize(elements)));
    return Value::from_array(std::move(elements), static_cast<int32_t>(lower_bound));
  }

 private:
  void check_syntax(bool is_valid) const {
    if (!is_valid) {
      throw Error(sql_state::kInvalidTextRepresentation, "malformed array literal: \"{}\"", text_);
    }
  }

  bool consume_token(char expected) {
    scanner_.skip_spaces();
    return scanner_.consume(expected);
  }

  void reject_dimension(char opening_bracket) {
    if (consume_token(opening_bracket)) {
      throw_unsupported("a multidimensional array");
    }
  }

  int64_t read_bound() {
    const auto bound =
        scanner_.read_while([](char character) { return character != ':' && character != ']'; });
    return parse_text(bound, kInt4).get_integer();
  }

  // Returns nullopt for NULL.
  std::optional<std::string> read_element() {
    const bool is_quoted = consume_token('"');
    const std::string_view delimiters = is_quoted ? "\"" : "\"{},";
    std::string element;
    size_t significant_size = 0;
    bool has_quoting = is_quoted;
    while (delimiters.find(scanner_.peek_character()) == std::string_view::npos) {
      const bool is_literal = scanner_.consume('\\') || is_quoted;
      check_syntax(!scanner_.is_at_end());
      element += scanner_.read_character();
      has_quoting |= is_literal;
      if (is_literal || !absl::ascii_isspace(element.back())) {
        significant_size = element.size();
      }
    }
    element.resize(significant_size);
    check_syntax(is_quoted ? scanner_.consume('"') : !element.empty());
    if (!has_quoting && convert_to_lower(element) == "null") {
      return std::nullopt;
    }
    return element;
  }

  std::string_view text_;
  Scanner scanner_;
};

std::optional<int64_t> parse_tid(std::string_view text) {
  Scanner scanner(trim_spaces(text));
  const auto read_number = [&](char prefix) {
    const bool has_prefix = scanner.consume(prefix);
    scanner.skip_spaces();
    const std::string_view digits = scanner.read_digits();
    return has_prefix && !digits.empty() ? parse_digits(digits) : INT64_MAX;
  };
  const int64_t block_number = read_number('(');
  const int64_t offset = read_number(',');
  if (block_number > UINT32_MAX || offset > UINT16_MAX || !scanner.consume(')') ||
      !scanner.is_at_end()) {
    return std::nullopt;
  }
  return block_number << 16 | offset;
}

// Accepts the most frequent input, which needs no other check: decimal digits that fit `type`.
std::optional<int64_t> parse_plain_integer(std::string_view text, Oid type) {
  constexpr size_t kMaxDigitCount = 18;
  const bool is_negative = text.starts_with('-');
  text.remove_prefix(is_negative ? 1 : 0);
  if (text.empty() || text.size() > kMaxDigitCount) {
    return std::nullopt;
  }
  int64_t magnitude = 0;
  for (const char character : text) {
    if (character < '0' || character > '9') {
      return std::nullopt;
    }
    magnitude = 10 * magnitude + (character - '0');
  }
  if (type != kInt8 && magnitude > (type == kInt4 ? INT32_MAX : INT16_MAX)) {
    return std::nullopt;
  }
  return is_negative ? -magnitude : magnitude;
}

[[gnu::noinline]] Value parse_unconstrained_value(std::string_view text, Type full_type,
                                                  const FormatOptions& options) {
  const Oid type = full_type.oid;
  const auto require_valid = [&](auto result) {
    if (!result) {
      throw_invalid_text(type, text);
    }
    return *result;
  };
  switch (type) {
    case kText:
    case kVarchar:
    case kBpchar:
    case kUnknown:
    case kPgNodeTree:
      return Value::from_text(text);
    case kJson:
    case kJsonb:
      check_json(text);
      return Value::from_text(type == kJsonb ? normalize_json(text) : text);
    case kName:
      return Value::from_text(truncate_name(text));
    case kChar:
      return Value::from_integer(parse_char(text));
    case kBool:
      return Value::from_bool(require_valid(parse_bool(text)));
    case kInt2:
      return parse_integer<int16_t>(text, type);
    case kInt4:
      return parse_integer<int32_t>(text, type);
    case kInt8:
      return parse_integer<int64_t>(text, type);
    case kOid:
    case kXid:
      return parse_integer<uint32_t>(text, type);
    case kXid8:
      return parse_integer<uint64_t>(text, type);
    case kTid:
      return Value::from_integer(require_valid(parse_tid(text)));
    case kPgSnapshot:
      return Value::from_text(XidSnapshot::parse_text(text).format_text());
    case kPgLsn:
      return Value::from_lsn(require_valid(parse_lsn(text)));
    case kFloat4:
    case kFloat8:
      return Value::from_float(parse_float(text, type));
    case kNumeric:
      return parse_numeric(text);
    case kBytea:
      return Value::from_bytes(text.starts_with("\\x") ? decode_hex(text.substr(2))
                                                       : decode_escape(text));
    case kBit:
    case kVarbit:
      return Value::from_text(parse_bits(text));
    case kInet:
    case kCidr:
      return NetworkAddress::parse_text(text, type).to_value();
    case kUuid:
      return parse_uuid(text);
    case kDate:
    case kTime:
    case kTimestamp:
    case kTimestamptz:
      return Value::from_integer(
          parse_datetime(text, type, options.time_zone, options.datetime_style.order));
    case kInterval:
      return parse_interval(text, find_interval_field(full_type).value_or(TimeUnit::kSecond),
                            options.datetime_style.interval)
          .to_value();
    case kRegclass:
    case kRegnamespace:
    case kRegproc:
    case kRegprocedure:
    case kRegtype:
      return parse_object_name(text, type, options);
    case kInt2Vector:
    case kOidVector:
      return parse_vector(text, get_element_type(type));
    case kVoid:
      return Value::from_bytes({});
    default:
      if (is_enum_type(type) && options.enums != nullptr) {
        return options.enums->resolve_enum_label(type, text);
      }
      if (is_row_type(type)) {
        return parse_record(text, resolve_row_type(type, options), options);
      }
      if (!is_array_type(type)) {
        throw_unsupported("input of type " + format_type(type));
      }
      return ArrayParser(text).parse_value(get_element_type(type), options);
  }
}

}  // namespace

Value parse_text(std::string_view text, Type type, const FormatOptions& options) {
  if (is_integer_type(type.oid)) {
    if (const std::optional<int64_t> integer = parse_plain_integer(text, type.oid)) {
      return Value::from_integer(*integer);
    }
  }
  check_utf8(text);
  Value value = parse_unconstrained_value(text, type, options);
  return type.typmod < 0 ? std::move(value)
                         : apply_typmod(std::move(value), type, CastContext::kAssignment);
}

std::optional<bool> parse_bool(std::string_view text) {
  constexpr std::pair<std::string_view, bool> kSpellings[] = {
      {"true", true},   {"yes", true}, {"on", true},   {"1", true},
      {"false", false}, {"no", false}, {"off", false}, {"0", false}};
  const std::string prefix = convert_to_lower(trim_spaces(text));
  for (const auto& [spelling, value] : kSpellings) {
    if (!prefix.empty() && prefix != "o" && spelling.starts_with(prefix)) {
      return value;
    }
  }
  return std::nullopt;
}

}  // namespace walshift::types
