#pragma once

#include <memory>
#include <string>

namespace walshift::server {

// Converts between UTF-8 and an encoding with one byte per character. Not thread-safe.
class CopyEncoding {
 public:
  // Returns null unless `name` is one of PostgreSQL's spellings of LATIN1 or WIN1252.
  static std::shared_ptr<CopyEncoding> find_by_name(std::string name);

  explicit CopyEncoding(const char* iconv_name);

  // Throws 22P05 for a byte that stands for no character.
  std::string convert_to_utf8(std::string text);

  // Converts the part of `text` from `offset` on. Throws 22P05 for a character that it lacks.
  void convert_from_utf8(std::string& text, size_t offset);

 private:
  const char* name_;
  std::shared_ptr<void> decoder_;
  std::shared_ptr<void> encoder_;
};

}  // namespace walshift::server
