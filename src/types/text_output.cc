#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "common/bytes.h"
#include "runtime/task.h"
#include "types/byte_loops.h"
#include "types/bytea.h"
#include "types/enum.h"
#include "types/format.h"
#include "types/input_memory.h"
#include "types/interval.h"
#include "types/network_address.h"

namespace walshift::types {
namespace {

// Returns true if `text` is closer to `value` than to any other Float.
template <typename Float>
bool identifies_value(const std::string& text, Float value) {
  Float parsed = 0;
  std::from_chars(text.data(), text.data() + text.size(), parsed);
  // A long double holds a midpoint exactly. The digit count excludes text that only rounds to one.
  const long double number = std::strtold(text.c_str(), nullptr);
  const Float neighbor = std::nexttoward(value, number);
  const bool is_midpoint = neighbor != value && number - value == neighbor - number &&
                           std::to_string(std::abs(number)).find_last_not_of("0.") <
                               std::numeric_limits<Float>::max_digits10;
  return parsed == value && !is_midpoint;
}

template <typename Float>
std::string format_shortest(Float value) {
  const bool is_small = value != 0 && std::abs(value) < static_cast<Float>(1e-4);
  const bool is_large = std::abs(value) >= std::pow(10.0, std::numeric_limits<Float>::digits10);
  const auto format_digits = [&](auto... precision) {
    char buffer[32];
    const auto notation =
        is_small || is_large ? std::chars_format::scientific : std::chars_format::fixed;
    return std::string(buffer,
                       std::to_chars(buffer, std::end(buffer), value, notation, precision...).ptr);
  };
  // Unlike PostgreSQL, to_chars may print the midpoint between two large values, such as 1e+23.
  std::string text = format_digits();
  for (int precision = 1; is_large && !identifies_value(text, value); ++precision) {
    text = format_digits(precision);
  }
  return text;
}

template <typename Float>
void append_float(std::string& output, Float value, int extra_digits) {
  constexpr int kDigits = std::numeric_limits<Float>::digits10;
  if (!std::isfinite(value)) {
    output += std::isnan(value) ? "NaN" : value < 0 ? "-Infinity" : "Infinity";
  } else if (extra_digits <= 0) {
    output += fmt::format("{:.{}g}", value, std::max(kDigits + extra_digits, 1));
  } else {
    output += format_shortest(value);
  }
}

std::string format_object_name(Oid oid, Oid alias_type, const FormatOptions& options) {
  std::optional<std::string> name;
  if (oid == kInvalidOid) {
    name = "-";
  } else if (alias_type == kRegtype && !is_user_type(oid) && find_type(oid) != nullptr) {
    name = format_type(oid);
  } else if (options.object_names != nullptr) {
    name = options.object_names->find_object_name(alias_type, oid);
  }
  return name.value_or(std::to_string(oid));
}

// An array escapes a quote or backslash with a backslash, and a record doubles it.
void append_member(std::string& output, std::string_view text, bool is_in_array) {
  const char* special = is_in_array ? "{},\"\\ \t\n\r\v\f" : "(),\"\\ \t\n\r\v\f";
  if (!text.empty() && text.find_first_of(special) == std::string_view::npos &&
      !(is_in_array && convert_to_lower(text) == "null")) {
    output += text;
    return;
  }
  output += '"';
  YieldCounter counter;
  for (const char character : text) {
    counter.count_iteration();
    if (character == '"' || character == '\\') {
      output += is_in_array ? '\\' : character;
    }
    output += character;
  }
  output += '"';
}

void append_array(std::string& output, const Array& array, Oid type, const FormatOptions& options) {
  const bool is_vector = is_vector_type(type);
  const Oid element_type = get_element_type(type);
  if (!is_vector && array.lower_bound != 1) {
    output += fmt::format("[{}:{}]=", array.lower_bound,
                          array.lower_bound + std::ssize(array.elements) - 1);
  }
  output += is_vector ? "" : "{";
  const char* separator = "";
  for (const Value& element : array.elements) {
    runtime::yield_if_due();
    output += std::exchange(separator, is_vector ? " " : ",");
    if (element.is_null()) {
      output += "NULL";
    } else {
      append_member(output, format_text(element, element_type, options), true);
    }
  }
  output += is_vector ? "" : "}";
}

void append_record(std::string& output, const Record& record, const FormatOptions& options) {
  const size_t start_offset = output.size();
  output += '(';
  for (size_t i = 0; i < record.fields.size(); ++i) {
    output += i == 0 ? "" : ",";
    if (!record.fields[i].is_null()) {
      append_member(output, format_text(record.fields[i], record.field_types[i], options), false);
    }
  }
  output += ')';
  // Each level of nesting doubles the quotes.
  continue_building_value(output.size() - start_offset);
}

void append_uuid(std::string& output, std::string_view bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  append_bounded(output, 2 * bytes.size() + 4, [&](BufferWriter& writer) {
    for (size_t index = 0; index < bytes.size(); ++index) {
      if (index == 4 || index == 6 || index == 8 || index == 10) {
        writer.write_fixed('-');
      }
      writer.write_fixed(kDigits[static_cast<uint8_t>(bytes[index]) >> 4]);
      writer.write_fixed(kDigits[bytes[index] & 15]);
    }
  });
}

}  // namespace

void append_text(std::string& output, const Value& value, Oid type, const FormatOptions& options) {
  switch (type) {
    case kBool:
      output += value.get_bool() ? 't' : 'f';
      break;
    case kInt2:
    case kInt4:
    case kInt8:
    case kOid:
    case kXid: {
      const fmt::format_int digits(value.get_integer());
      output.append(digits.data(), digits.size());
      break;
    }
    case kXid8:
      output += std::to_string(static_cast<Xid>(value.get_integer()));
      break;
    case kTid:
      output += fmt::format("({},{})", value.get_integer() >> 16, value.get_integer() & UINT16_MAX);
      break;
    case kPgLsn:
      output += format_lsn(value.get_lsn());
      break;
    case kFloat4:
      append_float(output, static_cast<float>(value.get_float()), options.extra_float_digits);
      break;
    case kFloat8:
      append_float(output, value.get_float(), options.extra_float_digits);
      break;
    case kChar: {
      const char text[] = {static_cast<char>(value.get_integer()), '\0'};
      output += absl::ascii_isascii(text[0]) ? text : encode_escape(text);
      break;
    }
    case kBytea:
      output.append("\\x").append(encode_hex(value.get_bytes()));
      break;
    case kInet:
    case kCidr:
      output += NetworkAddress::from_value(value).format_text(/*has_length=*/type == kCidr);
      break;
    case kUuid:
      append_uuid(output, value.get_bytes());
      break;
    case kDate:
    case kTime:
    case kTimestamp:
    case kTimestamptz:
      append_datetime(output, value.get_integer(), type, options.time_zone, options.datetime_style);
      break;
    case kInterval:
      append_interval(output, Interval::from_value(value), options.datetime_style.interval);
      break;
    case kRegclass:
    case kRegnamespace:
    case kRegproc:
    case kRegprocedure:
    case kRegtype:
      output += format_object_name(static_cast<Oid>(value.get_integer()), type, options);
      break;
    case kVoid:
      break;
    default:
      if (value.get_kind() == Value::Kind::kArray) {
        append_array(output, value.get_array(), type, options);
      } else if (is_record_type(type)) {
        append_record(output, value.get_record(), options);
      } else {
        output += is_enum_type(type) ? get_enum_label(value) : value.get_text();
      }
  }
}

std::string format_text(const Value& value, Oid type, const FormatOptions& options) {
  std::string text;
  append_text(text, value, type, options);
  return text;
}

}  // namespace walshift::types
