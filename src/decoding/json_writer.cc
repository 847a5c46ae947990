#include "decoding/json_writer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace walshift::decoding {

JsonWriter& JsonWriter::write_key(std::string_view key) {
  if (!std::exchange(containers_.back().is_empty, false)) {
    output_ += ',';
  }
  begin_line();
  write_string(key);
  output_ += is_pretty_ ? ": " : ":";
  return *this;
}

void JsonWriter::write_string(std::string_view text) {
  constexpr std::string_view kSpecialCharacters = "\"\\\b\f\n\r\t";
  constexpr std::string_view kEscapeLetters = "\"\\bfnrt";
  const auto needs_escape = [](unsigned char byte) {
    return byte < ' ' || byte == '"' || byte == '\\';
  };
  write_token("\"");
  while (true) {
    const size_t plain_size = std::ranges::find_if(text, needs_escape) - text.begin();
    output_ += text.substr(0, plain_size);
    if (plain_size == text.size()) {
      break;
    }
    const size_t index = kSpecialCharacters.find(text[plain_size]);
    output_ += index == std::string_view::npos ? fmt::format("\\u{:04x}", int{text[plain_size]})
                                               : std::string{'\\', kEscapeLetters[index]};
    text.remove_prefix(plain_size + 1);
  }
  output_ += '"';
}

void JsonWriter::write_token(std::string_view token) {
  begin_value();
  output_ += token;
}

void JsonWriter::end_object() {
  containers_.pop_back();
  begin_line();
  output_ += '}';
}

void JsonWriter::end_array() {
  containers_.pop_back();
  output_ += ']';
}

void JsonWriter::begin_container(char bracket, bool separates_values) {
  begin_value();
  output_ += bracket;
  containers_.push_back({separates_values});
}

void JsonWriter::begin_value() {
  if (!containers_.empty() && containers_.back().separates_values &&
      !std::exchange(containers_.back().is_empty, false)) {
    output_ += is_pretty_ ? ", " : ",";
  }
}

void JsonWriter::begin_line() {
  if (is_pretty_) {
    output_.append("\n").append(containers_.size(), '\t');
  }
}

}  // namespace walshift::decoding
