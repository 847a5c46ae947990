#include "types/json.h"

#include <simdjson.h>

#include "common/error.h"
#include "types/input_memory.h"
#include "types/key_codec.h"
#include "types/numeric.h"
#include "types/text.h"

namespace walshift::types {
namespace {

constexpr size_t kMaxDepth = 100;

// Checks syntax and finds the extent of values. simdjson's DOM rejects numbers beyond 64 bits and
// does not keep the source text.
class JsonReader {
 public:
  explicit JsonReader(std::string_view text) : text_(text), scanner_(text) {}

  void read_document(std::vector<JsonMember>* members) {
    read_value(0, members);
    check_syntax(scanner_.is_at_end());
  }

 private:
  size_t get_offset() const { return text_.size() - scanner_.get_remaining_size(); }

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

  // Also skips the surrounding whitespace. Adds a container's members to `members` if it is set.
  std::string_view read_value(size_t depth, std::vector<JsonMember>* members = nullptr) {
    skip_whitespace();
    const size_t start_offset = get_offset();
    if (scanner_.consume('"')) {
      read_string();
    } else if (scanner_.consume('[')) {
      read_members(']', depth + 1, members);
    } else if (scanner_.consume('{')) {
      read_members('}', depth + 1, members);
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

  void read_members(char closing_bracket, size_t depth, std::vector<JsonMember>* members) {
    if (depth > kMaxDepth) {
      throw Error(sql_state::kStatementTooComplex, "JSON value is nested more than {} levels deep",
                  kMaxDepth);
    }
    skip_whitespace();
    if (scanner_.consume(closing_bracket)) {
      return;
    }
    do {
      std::string_view key = "\"\"";
      if (closing_bracket == '}') {
        key = read_value(depth);
        check_syntax(key.starts_with('"') && scanner_.consume(':'));
      }
      const std::string_view value = read_value(depth);
      if (members != nullptr) {
        members->push_back({decode_json_string(key), value});
      }
    } while (scanner_.consume(','));
    check_syntax(scanner_.consume(closing_bracket));
  }

  void read_string() {
    while (!scanner_.consume('"')) {
      if (!scanner_.consume('\\')) {
        check_syntax(static_cast<unsigned char>(scanner_.read_character()) >= ' ');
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
  const std::vector<JsonMember> members = list_json_members(json);
  append_key(output, Value::from_integer(std::ssize(members)), kInt8);
  for (const JsonMember& member : members) {
    append_key(output, Value::from_text(member.key), kText);
    append_sort_bytes(output, member.json);
  }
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

void check_json(std::string_view text) { JsonReader(text).read_document(nullptr); }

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

std::vector<JsonMember> list_json_members(std::string_view json) {
  std::vector<JsonMember> members;
  JsonReader(json).read_document(&members);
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
    output += member.json;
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
  const auto is_plain = [](unsigned char byte) {
    return byte >= ' ' && byte != '"' && byte != '\\';
  };
  Scanner scanner(text);
  output += '"';
  for (output += scanner.read_while(is_plain); !scanner.is_at_end();
       output += scanner.read_while(is_plain)) {
    const char character = scanner.read_character();
    const size_t index = kSpecialCharacters.find(character);
    output += index == std::string_view::npos ? fmt::format("\\u{:04x}", int{character})
                                              : std::string{'\\', kEscapeLetters[index]};
  }
  output += '"';
}

std::string normalize_json(std::string_view json) {
  json = trim_spaces(json);
  const JsonKind kind = get_json_kind(json);
  if (kind == JsonKind::kString) {
    std::string output;
    append_json_string(output, decode_json_string(json));
    return output;
  }
  if (!is_json_container(json)) {
    return std::string(kind == JsonKind::kNumber ? parse_numeric(json).get_text() : json);
  }
  std::vector<JsonMember> members = list_json_members(json);
  if (kind == JsonKind::kObject) {
    // Shorter keys come first, and the last duplicate is kept.
    std::ranges::sort(members, {}, [&](const JsonMember& member) {
      return std::tuple(member.key.size(), std::string_view(member.key),
                        json.data() - member.json.data());
    });
    members.erase(std::ranges::unique(members, {}, &JsonMember::key).begin(), members.end());
  }
  std::vector<std::string> values(members.size());
  size_t total_size = 0;
  for (size_t index = 0; index < members.size(); ++index) {
    members[index].json = values[index] = normalize_json(members[index].json);
    check_new_value_size(total_size += values[index].size());
  }
  return format_json_container(kind, members);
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
  } else if (type == kRecord) {
    const Record& record = value.get_record();
    output += '{';
    for (size_t index = 0; index < record.fields.size(); ++index) {
      output += index == 0 ? "" : ",";
      append_json_string(output, record.field_names.get_array().elements[index].get_text());
      output += ':';
      append_as_json(output, record.fields[index], record.field_types[index], options);
    }
    output += '}';
  } else {
    append_scalar_as_json(output, format_text(value, type, options), type);
  }
  check_value_size(output.size());
}

}  // namespace walshift::types
