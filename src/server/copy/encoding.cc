#include "server/copy/encoding.h"

#include <absl/strings/ascii.h>
#include <iconv.h>

#include <map>

#include "common/error.h"

namespace walshift::server {

std::shared_ptr<InputEncoding> InputEncoding::find_by_name(std::string name) {
  static const std::map<std::string, const char*> kIconvNames = {{"latin1", "ISO-8859-1"},
                                                                 {"iso88591", "ISO-8859-1"},
                                                                 {"win1252", "WINDOWS-1252"},
                                                                 {"windows1252", "WINDOWS-1252"}};
  std::erase_if(name, [](char character) { return !absl::ascii_isalnum(character); });
  const auto entry = kIconvNames.find(absl::AsciiStrToLower(name));
  return entry != kIconvNames.end() ? std::make_shared<InputEncoding>(entry->second) : nullptr;
}

InputEncoding::InputEncoding(const char* iconv_name) : name_(iconv_name) {
  const iconv_t converter = iconv_open("UTF-8", iconv_name);
  if (reinterpret_cast<intptr_t>(converter) == -1) {
    throw Error(sql_state::kInternalError, "iconv_open failed for encoding \"{}\"", iconv_name);
  }
  converter_.reset(converter, iconv_close);
}

std::string InputEncoding::convert_to_utf8(std::string text) {
  constexpr size_t kMaxCharacterSize = 3;
  std::string result(kMaxCharacterSize * text.size(), '\0');
  char* input = text.data();
  char* output = result.data();
  size_t input_size = text.size();
  size_t free_size = result.size();
  iconv(converter_.get(), &input, &input_size, &output, &free_size);
  if (input_size > 0) {
    throw Error(sql_state::kUntranslatableCharacter,
                R"(byte {:#x} in encoding "{}" has no equivalent in encoding "UTF8")",
                static_cast<uint8_t>(*input), name_);
  }
  result.resize(result.size() - free_size);
  return result;
}

}  // namespace walshift::server
