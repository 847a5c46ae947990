#include <absl/strings/escaping.h>

#include "common/error.h"
#include "sql/functions/builtins.h"
#include "types/byte_loops.h"
#include "types/bytea.h"
#include "types/input_memory.h"
#include "types/text.h"
#include "types/text_search.h"

namespace walshift::sql {
namespace {

using namespace types;

std::string encode_base64(std::string_view bytes) {
  constexpr size_t kBytesPerLine = 57;
  std::string text;
  for (size_t offset = 0; offset < bytes.size(); offset += kBytesPerLine) {
    continue_building_value(text.size());
    const std::string line(bytes.substr(offset, kBytesPerLine));
    text.append(absl::Base64Escape(line)).append(line.size() == kBytesPerLine ? "\n" : "");
  }
  return text;
}

std::string decode_base64(std::string_view text) {
  std::string bytes;
  std::string symbols(text);
  std::erase_if(symbols, [](char byte) {
    return byte == ' ' || byte == '\t' || byte == '\n' || byte == '\r';
  });
  // Abseil would accept missing padding, periods as padding, and further white space.
  if (symbols.size() % 4 != 0 || symbols.find_first_of(".\f\v") != std::string::npos ||
      !absl::Base64Unescape(symbols, &bytes)) {
    throw Error(sql_state::kInvalidParameterValue, "invalid base64 sequence");
  }
  return bytes;
}

struct Codec {
  std::string_view name;
  std::string (*encode)(std::string_view);
  std::string (*decode)(std::string_view);
};

const Codec& get_codec(const Value& name) {
  static constexpr Codec kCodecs[] = {{"hex", encode_hex, decode_hex},
                                      {"base64", encode_base64, decode_base64},
                                      {"escape", encode_escape, decode_escape}};
  const Codec* codec = std::ranges::find(kCodecs, convert_to_lower(name.get_text()), &Codec::name);
  if (codec == std::end(kCodecs)) {
    throw Error(sql_state::kInvalidParameterValue, "unrecognized encoding: \"{}\"",
                name.get_text());
  }
  return *codec;
}

Value convert_character_encoding(const FunctionCall& call) {
  if (const std::string name = convert_to_lower(call[1].get_text());
      name != "utf8" && name != "utf-8") {
    throw_unsupported(fmt::format("encoding \"{}\"", name));
  }
  check_utf8(call[0].get_bytes());
  return call[0];
}

size_t get_byte_index(const FunctionCall& call) {
  const int64_t size = std::ssize(call[0].get_bytes());
  const int64_t index = call[1].get_integer();
  if (index < 0 || index >= size) {
    throw Error(sql_state::kArraySubscriptError, "index {} out of valid range, 0..{}", index,
                size - 1);
  }
  return index;
}

}  // namespace

void add_bytea_functions(FunctionRegistry& registry) {
  registry.add_scalar("encode", {kBytea, kText}, kText, [](const FunctionCall& call) {
    check_new_value_size(std::min(2 * call[0].get_bytes().size(), kMaxValueSize));
    return Value::from_text(get_codec(call[1]).encode(call[0].get_bytes()));
  });
  registry.add_scalar("decode", {kText, kText}, kBytea, [](const FunctionCall& call) {
    return Value::from_bytes(get_codec(call[1]).decode(call[0].get_text()));
  });
  registry.add_scalar("convert_from", {kBytea, kName}, kText, convert_character_encoding,
                      Volatility::kStable);
  registry.add_scalar("convert_to", {kText, kName}, kBytea, convert_character_encoding,
                      Volatility::kStable);
  registry.add_scalar("get_byte", {kBytea, kInt4}, kInt4, [](const FunctionCall& call) {
    return Value::from_integer(static_cast<uint8_t>(call[0].get_bytes()[get_byte_index(call)]));
  });
  registry.add_scalar("set_byte", {kBytea, kInt4, kInt4}, kBytea, [](const FunctionCall& call) {
    std::string bytes(call[0].get_bytes());
    bytes[get_byte_index(call)] = static_cast<char>(call[2].get_integer());
    return Value::from_bytes(bytes);
  });
  registry.add_scalar("position", {kBytea, kBytea}, kInt4, [](const FunctionCall& call) {
    return Value::from_integer(
        static_cast<int64_t>(find_substring(call[0].get_bytes(), call[1].get_bytes()) + 1));
  });
}

}  // namespace walshift::sql
