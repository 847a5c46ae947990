#include "server/copy/encoding.h"

#include <absl/strings/ascii.h>
#include <iconv.h>

#include <map>
#include <span>

#include "common/error.h"
#include "types/text.h"

namespace walshift::server {
namespace {

std::shared_ptr<void> open_converter(const char* target_name, const char* source_name) {
  const iconv_t converter = iconv_open(target_name, source_name);
  if (reinterpret_cast<intptr_t>(converter) == -1) {
    throw Error(sql_state::kInternalError, R"(iconv_open failed for encoding "{}" to "{}")",
                source_name, target_name);
  }
  return {converter, iconv_close};
}

// Stops at the first character that has no equivalent, which then starts `input`.
std::string convert_prefix(void* converter, std::span<char>& input, size_t max_size) {
  std::string result(max_size, '\0');
  char* next_input = input.data();
  char* output = result.data();
  size_t input_size = input.size();
  size_t free_size = result.size();
  iconv(converter, &next_input, &input_size, &output, &free_size);
  input = input.last(input_size);
  result.resize(result.size() - free_size);
  return result;
}

}  // namespace

std::shared_ptr<CopyEncoding> CopyEncoding::find_by_name(std::string name) {
  static const std::map<std::string, const char*> kIconvNames = {{"latin1", "ISO-8859-1"},
                                                                 {"iso88591", "ISO-8859-1"},
                                                                 {"win1252", "WINDOWS-1252"},
                                                                 {"windows1252", "WINDOWS-1252"}};
  std::erase_if(name, [](char character) { return !absl::ascii_isalnum(character); });
  const auto entry = kIconvNames.find(absl::AsciiStrToLower(name));
  return entry != kIconvNames.end() ? std::make_shared<CopyEncoding>(entry->second) : nullptr;
}

CopyEncoding::CopyEncoding(const char* iconv_name)
    : name_(iconv_name),
      decoder_(open_converter("UTF-8", iconv_name)),
      encoder_(open_converter(iconv_name, "UTF-8")) {}

std::string CopyEncoding::convert_to_utf8(std::string text) {
  constexpr size_t kMaxCharacterSize = 3;
  std::span<char> input(text);
  std::string result = convert_prefix(decoder_.get(), input, kMaxCharacterSize * text.size());
  if (!input.empty()) {
    throw Error(sql_state::kUntranslatableCharacter,
                R"(byte {:#x} in encoding "{}" has no equivalent in encoding "UTF8")",
                static_cast<uint8_t>(input.front()), name_);
  }
  return result;
}

void CopyEncoding::convert_from_utf8(std::string& text, size_t offset) {
  std::span<char> input = std::span(text).subspan(offset);
  const size_t character_count = types::count_characters({input.data(), input.size()});
  const std::string result = convert_prefix(encoder_.get(), input, input.size());
  // glibc drops the tag characters, from U+E0000 on, without an error.
  if (result.size() != character_count) {
    const std::string_view rest(input.data(), input.size());
    throw Error(sql_state::kUntranslatableCharacter,
                R"({} in encoding "UTF8" has no equivalent in encoding "{}")",
                rest.empty()
                    ? "a tag character"
                    : fmt::format("character \"{}\"", types::get_character_prefix(rest, 1)),
                name_);
  }
  text.replace(offset, std::string::npos, result);
}

}  // namespace walshift::server
