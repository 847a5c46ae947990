#include "decoding/json_writer.h"

#include <utility>

#include "types/json.h"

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
  begin_value();
  types::append_json_string(output_, text.substr(0, kBlockSize));
  for (size_t offset = kBlockSize; offset < text.size(); offset += kBlockSize) {
    // The quotes between two slices are removed.
    output_.pop_back();
    take_output_();
    const size_t quote_offset = output_.size();
    types::append_json_string(output_, text.substr(offset, kBlockSize));
    output_.erase(quote_offset, 1);
  }
  if (output_.size() >= 2 * kBlockSize) {
    take_output_();
  }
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
