#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace walshift::decoding {

// Appends JSON to `output`, which must outlive it and may be cleared between calls. The pretty
// layout is wal2json's: a line per member, indented with tabs, and arrays on one line.
class JsonWriter {
 public:
  static constexpr size_t kBlockSize = 32 << 10;

  // Escaping can enlarge a text sixfold, so `take_output` is called whenever a text has filled a
  // block of `output`, and should empty it.
  JsonWriter(std::string& output, bool is_pretty, std::function<void()> take_output)
      : output_(output), is_pretty_(is_pretty), take_output_(std::move(take_output)) {}

  // Starts a member of the current object. Its value must follow.
  JsonWriter& write_key(std::string_view key);

  void write_string(std::string_view text);
  void write_integer(int64_t value) { write_token(std::to_string(value)); }
  void write_boolean(bool value) { write_token(value ? "true" : "false"); }
  // Writes a number or keyword as it is.
  void write_token(std::string_view token);

  void begin_object() { begin_container('{', false); }
  void end_object();
  // Without `adds_separators`, the caller appends the text between the elements.
  void begin_array(bool adds_separators = true) { begin_container('[', adds_separators); }
  void end_array();

 private:
  struct Container {
    bool separates_values;
    bool is_empty = true;
  };

  void begin_container(char bracket, bool separates_values);
  void begin_value();
  void begin_line();

  std::string& output_;
  const bool is_pretty_;
  const std::function<void()> take_output_;
  std::vector<Container> containers_;
};

}  // namespace walshift::decoding
