#include "types/json.h"

#include <simdjson.h>

#include "common/error.h"
#include "runtime/task.h"
#include "types/input_memory.h"
#include "types/json_scanner.h"
#include "types/key_codec.h"
#include "types/numeric.h"
#include "types/text.h"

namespace walshift::types {
namespace {

constexpr size_t kMaxDepth = 100;

constexpr auto is_plain_character = [](unsigned char byte) {
  return byte >= ' ' && byte != '"' && byte != '\\';
};

// Checks syntax and finds the extent of values. simdjson's DOM rejects numbers beyond 64 bits and
// does not keep the source text.
class JsonReader {
 public:
  explicit JsonReader(std::string_view text) : text_(text), scanner_(text) {}

  void read_document() {
    read_value(0);
    check_syntax(scanner_.is_at_end());
  }

  // Also skips the colon.
  std::string_view read_key(size_t depth) {
    const std::string_view key = read_value(depth);
    check_syntax(key.starts_with('"') && scanner_.consume(':'));
    return key;
  }

  size_t get_offset() const { return text_.size() - scanner_.get_remaining_size(); }

 private:
  void check_syntax(bool is_valid) const {
    if (!is_valid) {
      throw Error(sql_state::kInvalidTextRepresentation, "invalid input syntax for type json")
          .with_detail(fmt::format("Unexpected input near byte {}.", get_offset()));
    }
  }

  void skip_whitespace() {
    scanner_.read_while(
        [](char byte) { return byte == ' ' || byte == '\n' || byte == '\t' || byte == '\r'; });
  }

  // Also skips the surrounding whitespace.
  std::string_view read_value(size_t depth) {
    skip_whitespace();
    const size_t start_offset = get_offset();
    if (scanner_.consume('"')) {
      read_string();
    } else if (scanner_.consume('[')) {
      read_members(']', depth + 1);
    } else if (scanner_.consume('{')) {
      read_members('}', depth + 1);
    } else if (const std::string_view word = scanner_.read_while(absl::ascii_isalpha);
               word.empty()) {
      read_number();
    } else {
      check_syntax(word == "null" || word == "true" || word == "false");
    }
    const std::string_view json = text_.substr(start_offset, get_offset() - start_offset);
    skip_whitespace();
    return json;
  }

  void read_members(char closing_bracket, size_t depth) {
    if (depth > kMaxDepth) {
      throw Error(sql_state::kStatementTooComplex, "JSON value is nested more than {} levels deep",
                  kMaxDepth);
    }
    skip_whitespace();
    if (scanner_.consume(closing_bracket)) {
      return;
    }
    do {
      runtime::yield_if_due();
      if (closing_bracket == '}') {
        read_key(depth);
      }
      read_value(depth);
    } while (scanner_.consume(','));
    check_syntax(scanner_.consume(closing_bracket));
  }

  void read_string() {
    while (!scanner_.consume('"')) {
      runtime::yield_if_due();
      if (!scanner_.consume('\\')) {
        check_syntax(!scanner_.read_while(is_plain_character).empty());
      } else if (scanner_.consume('u')) {
        for (int index = 0; index < 4; ++index) {
          check_syntax(absl::ascii_isxdigit(scanner_.read_character()));
        }
      } else {
        check_syntax(std::string_view("\"\\/bfnrt").find(scanner_.read_character()) !=
                     std::string_view::npos);
      }
    }
  }

  void read_number() {
    scanner_.consume('-');
    check_syntax(scanner_.consume('0') || !scanner_.read_digits().empty());
    check_syntax(!scanner_.consume('.') || !scanner_.read_digits().empty());
    if (scanner_.consume('e') || scanner_.consume('E')) {
      scanner_.read_sign();
      check_syntax(!scanner_.read_digits().empty());
    }
  }

  std::string_view text_;
  Scanner scanner_;
};

void append_sort_bytes(std::string& output, std::string_view json) {
  const JsonKind kind = get_json_kind(json);
  output += static_cast<char>(kind);
  if (!is_json_container(json)) {
    append_key(output,
               Value::from_text(kind == JsonKind::kString ? decode_json_string(json) : json),
               kind == JsonKind::kNumber ? kNumeric : kText);
    return;
  }
  append_key(output, Value::from_integer(static_cast<int64_t>(count_json_members(json))), kInt8);
  for (JsonMemberReader reader(json); const auto member = reader.read_member();) {
    append_key(output, Value::from_text(member->key), kText);
    append_sort_bytes(output, member->json);
  }
}

// Shorter keys come first, and the last duplicate is kept.
std::vector<JsonMember> list_sorted_members(std::string_view object) {
  std::vector<JsonMember> members = list_json_members(object);
  const auto get_order = [&](const JsonMember& member) {
    return std::tuple(member.key.size(), std::string_view(member.key),
                      object.data() - member.json.data());
  };
  std::ranges::sort(members, [&](const JsonMember& left, const JsonMember& right) {
    runtime::yield_if_due();
    return get_order(left) < get_order(right);
  });
  members.erase(std::ranges::unique(members, {}, &JsonMember::key).begin(), members.end());
  return members;
}

void append_normalized_json(std::string& output, std::string_view json) {
  std::string_view separator;
  switch (get_json_kind(json)) {
    case JsonKind::kString:
      append_json_string(output, decode_json_string(json));
      break;
    case JsonKind::kNumber:
      output += parse_numeric(json).get_text();
      break;
    case JsonKind::kArray:
      output += '[';
      for (JsonMemberReader reader(json); const auto member = reader.read_member();) {
        append_normalized_json(output.append(std::exchange(separator, ", ")), member->json);
      }
      output += ']';
      break;
    case JsonKind::kObject:
      output += '{';
      for (const JsonMember& member : list_sorted_members(json)) {
        append_json_string(output.append(std::exchange(separator, ", ")), member.key);
        append_normalized_json(output.append(": "), member.json);
      }
      output += '}';
      break;
    default:
      output += json;
  }
  check_new_value_size(output.size());
}

// Converts "2020-01-02 03:04:05+06" to "2020-01-02T03:04:05+06:00".
void convert_to_iso_8601(std::string& timestamp) {
  const size_t time_offset = timestamp.find(' ');
  if (time_offset == std::string::npos) {
    return;
  }
  timestamp[time_offset] = 'T';
  const size_t zone_offset = timestamp.find_first_of("+-", time_offset);
  if (zone_offset != std::string::npos && timestamp.find(':', zone_offset) == std::string::npos) {
    timestamp.insert(zone_offset + 3, ":00");
  }
}

void append_scalar_as_json(std::string& output, std::string text, Oid type) {
  const bool is_number = is_integer_type(type) || is_float_type(type) || type == kNumeric;
  if (is_json_type(type) || (is_number && absl::ascii_isdigit(text.back()))) {
    output += text;
    return;
  }
  if (type == kTimestamp || type == kTimestamptz) {
    convert_to_iso_8601(text);
  }
  append_json_string(output, text);
}

}  // namespace

void check_json(std::string_view text) { JsonReader(text).read_document(); }

JsonKind get_json_kind(std::string_view json) {
  switch (trim_spaces(json).front()) {
    case 'n':
      return JsonKind::kNull;
    case '"':
      return JsonKind::kString;
    case 't':
    case 'f':
      return JsonKind::kBoolean;
    case '[':
      return JsonKind::kArray;
    case '{':
      return JsonKind::kObject;
    default:
      return JsonKind::kNumber;
  }
}

JsonMemberReader::JsonMemberReader(std::string_view json)
    : is_object_(get_json_kind(json) == JsonKind::kObject) {
  if (is_json_container(json)) {
    json = trim_spaces(json);
    unread_text_ = trim_spaces(json.substr(1, json.size() - 2));
  }
}

std::optional<JsonMember> JsonMemberReader::read_member() {
  if (unread_text_.empty()) {
    return std::nullopt;
  }
  std::string_view text = unread_text_.substr(0, skip_json_members(unread_text_, 1).size);
  // A comma follows each member but the last.
  unread_text_.remove_prefix(std::min(text.size() + 1, unread_text_.size()));
  std::string key;
  if (is_object_) {
    JsonReader reader(text);
    key = decode_json_string(reader.read_key(1));
    text.remove_prefix(reader.get_offset());
  }
  runtime::yield_if_due();
  return JsonMember{std::move(key), trim_spaces(text)};
}

size_t JsonMemberReader::skip_members(size_t max_count) {
  if (unread_text_.empty() || max_count == 0) {
    return 0;
  }
  const auto [count, size] = skip_json_members(unread_text_, max_count);
  unread_text_.remove_prefix(std::min(size + 1, unread_text_.size()));
  return count;
}

size_t count_json_members(std::string_view json) {
  return JsonMemberReader(json).skip_members(SIZE_MAX);
}

std::vector<JsonMember> list_json_members(std::string_view json) {
  std::vector<JsonMember> members;
  for (JsonMemberReader reader(json); auto member = reader.read_member();) {
    // A growing vector has its old and its new elements at once.
    check_new_value_size(2 * members.size() * sizeof(JsonMember));
    members.push_back(std::move(*member));
  }
  return members;
}

std::string format_json_container(JsonKind kind, std::span<const JsonMember> members) {
  const bool is_object = kind == JsonKind::kObject;
  std::string output = is_object ? "{" : "[";
  for (const JsonMember& member : members) {
    output += output.size() == 1 ? "" : ", ";
    if (is_object) {
      append_json_string(output, member.key);
      output += ": ";
    }
    continue_building_value(output.append(member.json).size());
  }
  output += is_object ? '}' : ']';
  return output;
}

std::string decode_json_string(std::string_view json) {
  json = trim_spaces(json);
  if (json.find('\\') == std::string_view::npos) {
    return std::string(json.substr(1, json.size() - 2));
  }
  simdjson::dom::parser parser;
  std::string_view text;
  if (parser.parse(json.data(), json.size()).get(text) != simdjson::SUCCESS ||
      !simdjson::validate_utf8(text)) {
    throw Error(sql_state::kInvalidTextRepresentation,
                "JSON string has an unpaired Unicode surrogate");
  }
  if (text.find('\0') != std::string_view::npos) {
    throw Error(sql_state::kUntranslatableCharacter, "\\u0000 cannot be converted to text");
  }
  return std::string(text);
}

void append_json_string(std::string& output, std::string_view text) {
  constexpr std::string_view kSpecialCharacters = "\"\\\b\f\n\r\t";
  constexpr std::string_view kEscapeLetters = "\"\\bfnrt";
  Scanner scanner(text);
  output += '"';
  for (output += scanner.read_while(is_plain_character); !scanner.is_at_end();
       output += scanner.read_while(is_plain_character)) {
    const char character = scanner.read_character();
    const size_t index = kSpecialCharacters.find(character);
    output += index == std::string_view::npos ? fmt::format("\\u{:04x}", int{character})
                                              : std::string{'\\', kEscapeLetters[index]};
  }
  output += '"';
}

std::string normalize_json(std::string_view json) {
  std::string output;
  append_normalized_json(output, trim_spaces(json));
  return output;
}

std::string make_jsonb_sort_bytes(std::string_view json) {
  std::string output;
  // In PostgreSQL, an empty array at the top level precedes even null.
  if (json != "[]") {
    append_sort_bytes(output, json);
  }
  return output;
}

void append_as_json(std::string& output, const Value& value, Oid type,
                    const FormatOptions& options) {
  if (value.is_null()) {
    output += "null";
  } else if (type == kBool) {
    output += value.get_bool() ? "true" : "false";
  } else if (value.get_kind() == Value::Kind::kArray) {
    output += '[';
    const char* separator = "";
    for (const Value& element : value.get_array().elements) {
      output += std::exchange(separator, ",");
      append_as_json(output, element, get_element_type(type), options);
    }
    output += ']';
  } else if (is_record_type(type)) {
    const Record& record = value.get_record();
    output += '{';
    for (size_t index = 0; index < record.fields.size(); ++index) {
      output += index == 0 ? "" : ",";
      append_json_string(output, record.field_names.get_array().elements[index].get_text());
      output += ':';
      append_as_json(output, record.fields[index], record.field_types[index], options);
    }
    output += '}';
  } else if (type == kDate || type == kTimestamp || type == kTimestamptz) {
    append_scalar_as_json(output, format_text(value, type, {options.time_zone}),
                          type);  // In any DateStyle.
  } else {
    append_scalar_as_json(output, format_text(value, type, options), type);
  }
  continue_building_value(output.size());
}

}  // namespace walshift::types
