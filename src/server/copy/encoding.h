#pragma once

#include <memory>
#include <string>

namespace walshift::server {

// Converts input to UTF-8. Not thread-safe.
class InputEncoding {
 public:
  // Returns null unless `name` is one of PostgreSQL's spellings of LATIN1 or WIN1252.
  static std::shared_ptr<InputEncoding> find_by_name(std::string name);

  explicit InputEncoding(const char* iconv_name);

  // Throws 22P05 for a byte that stands for no character.
  std::string convert_to_utf8(std::string text);

 private:
  const char* name_;
  std::shared_ptr<void> converter_;
};

}  // namespace walshift::server
