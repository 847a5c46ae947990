#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <boost/locale/utf.hpp>

#include "sql/functions/builtins.h"
#include "sql/session_context.h"
#include "types/byte_loops.h"
#include "types/cast.h"
#include "types/datetime.h"
#include "types/identifier.h"
#include "types/input_memory.h"
#include "types/text.h"
#include "types/text_search.h"

namespace walshift::sql {
namespace {

using namespace types;

constexpr size_t kNotFound = std::string_view::npos;

Value make_count(size_t count) { return Value::from_integer(static_cast<int64_t>(count)); }

Value concatenate_bytes(const Value& left, const Value& right) {
  check_new_value_size(left.get_bytes().size() + right.get_bytes().size());
  return Value::from_bytes(std::string(left.get_bytes()).append(right.get_bytes()));
}

Value cast_to_text(const FunctionCall& call, size_t index) {
  return cast_value(call[index], call.argument_types[index].oid, kText, CastContext::kExplicit,
                    call.session.get_format_options());
}

Value quote_value(const FunctionCall& call) {
  return Value::from_text(call[0].is_null() ? "NULL"
                                            : quote_literal(cast_to_text(call, 0).get_text()));
}

std::string format_argument(const FunctionCall& call, size_t index) {
  return format_text(call[index], call.argument_types[index].oid,
                     call.session.get_format_options());
}

Value join_arguments(const FunctionCall& call, size_t first_index, std::string_view separator) {
  std::string text;
  std::string_view next_separator;
  for (size_t i = first_index; i < call.arguments.size(); ++i) {
    if (!call[i].is_null()) {
      text.append(std::exchange(next_separator, separator)).append(format_argument(call, i));
      check_new_value_size(text.size());
    }
  }
  return Value::from_text(text);
}

std::string apply_format_specifier(const FunctionCall& call, size_t index, char specifier) {
  if (specifier == '*') {
    throw_unsupported("a width argument (*) in format()");
  }
  if (specifier != 's' && specifier != 'I' && specifier != 'L') {
    throw Error(sql_state::kInvalidParameterValue, "format() type specifier must be s, I or L");
  }
  if (index == 0 || index >= call.arguments.size()) {
    throw Error(sql_state::kInvalidParameterValue, "format() has no argument {}", index);
  }
  if (!call[index].is_null()) {
    const std::string argument = format_argument(call, index);
    return specifier == 's'   ? argument
           : specifier == 'I' ? quote_identifier(argument)
                              : quote_literal(argument);
  }
  if (specifier == 'I') {
    throw Error(sql_state::kNullValueNotAllowed,
                "null values cannot be formatted as an SQL identifier");
  }
  return specifier == 'L' ? "NULL" : "";
}

Value apply_format(const FunctionCall& call) {
  if (call[0].is_null()) {
    return {};
  }
  std::string text;
  size_t index = 0;
  YieldCounter counter;
  for (Scanner scanner(call[0].get_text()); !scanner.is_at_end(); counter.count_iteration()) {
    if (!scanner.consume('%') || scanner.peek_character() == '%') {
      text += scanner.read_character();
      continue;
    }
    ++index;
    Scanner lookahead = scanner;
    if (const auto position = lookahead.read_digits(); lookahead.consume('$')) {
      index = parse_digits(position);
      scanner = lookahead;
    }
    const bool is_left_aligned = !scanner.read_while([](char flag) { return flag == '-'; }).empty();
    const size_t width = check_integer_range(parse_digits(scanner.read_digits()), kInt4);
    std::string field = apply_format_specifier(call, index, scanner.read_character());
    check_new_value_size(text.size() + width);
    text += field.insert(is_left_aligned ? field.size() : 0,
                         width - std::min(width, count_characters(field)), ' ');
  }
  return Value::from_text(text);
}

Value extract_substring(const FunctionCall& call) {
  const int64_t start = call[1].get_integer();
  const int64_t length = call.arguments.size() == 3 ? call[2].get_integer() : UINT32_MAX;
  if (length < 0) {
    throw Error(sql_state::kSubstringError, "negative substring length not allowed");
  }
  const auto get_prefix_before = [&](int64_t position) {
    const size_t count = std::max<int64_t>(position - 1, 0);
    return call.result_type.oid == kBytea ? call[0].get_bytes().substr(0, count)
                                          : get_character_prefix(call[0].get_text(), count);
  };
  return Value::from_bytes(
      get_prefix_before(start + length).substr(get_prefix_before(start).size()));
}

std::string_view remove_last_characters(std::string_view text, size_t count) {
  return get_character_prefix(text, std::max(count_characters(text), count) - count);
}

Value extract_left(const FunctionCall& call) {
  const std::string_view text = call[0].get_text();
  const int64_t count = call[1].get_integer();
  return Value::from_text(count < 0 ? remove_last_characters(text, -count)
                                    : get_character_prefix(text, count));
}

Value extract_right(const FunctionCall& call) {
  const std::string_view text = call[0].get_text();
  const int64_t count = call[1].get_integer();
  const auto prefix =
      count < 0 ? get_character_prefix(text, -count) : remove_last_characters(text, count);
  return Value::from_text(text.substr(prefix.size()));
}

// Removes the first character from `text` and returns it.
std::string_view take_character(std::string_view& text) {
  const std::string_view character = get_character_prefix(text, 1);
  text.remove_prefix(character.size());
  return character;
}

template <bool kTrimsLeft, bool kTrimsRight>
Value trim_characters(const FunctionCall& call) {
  std::string_view text = call[0].get_text();
  // The first characters are searched directly, and the others in a hash table.
  constexpr size_t kMaxSearchedSize = 64;
  const std::string_view first_characters = get_byte_prefix(call[1].get_text(), kMaxSearchedSize);
  absl::flat_hash_set<std::string_view> other_characters;
  YieldCounter counter;
  for (auto rest = call[1].get_text().substr(first_characters.size()); !rest.empty();
       counter.count_iteration()) {
    other_characters.insert(take_character(rest));
  }
  const auto get_trimmed_size = [&](std::string_view character) {
    counter.count_iteration();
    const bool is_trimmed =
        first_characters.find(character) != kNotFound || other_characters.contains(character);
    return is_trimmed ? character.size() : 0;
  };
  for (size_t size = 1; kTrimsLeft && size > 0 && !text.empty(); text.remove_prefix(size)) {
    size = get_trimmed_size(get_character_prefix(text, 1));
  }
  for (size_t size = 1; kTrimsRight && size > 0 && !text.empty(); text.remove_suffix(size)) {
    size = get_trimmed_size(text.substr(get_byte_prefix(text, text.size() - 1).size()));
  }
  return Value::from_text(text);
}

Value find_position(const FunctionCall& call) {
  const size_t offset = find_substring(call[0].get_text(), call[1].get_text());
  return make_count(
      offset == kNotFound ? 0 : count_characters(call[0].get_text().substr(0, offset)) + 1);
}

// Calls `visit` with each part of `text`, and returns their number.
int64_t visit_parts(std::string_view text, std::string_view delimiter, const auto& visit) {
  int64_t part_count = 1;
  for (size_t offset; !delimiter.empty() && (offset = find_substring(text, delimiter)) != kNotFound;
       ++part_count) {
    runtime::yield_if_due();
    visit(text.substr(0, offset));
    text.remove_prefix(offset + delimiter.size());
  }
  visit(text);
  return part_count;
}

Value replace_substrings(const FunctionCall& call) {
  std::string text;
  std::string_view replacement;
  visit_parts(call[0].get_text(), call[1].get_text(), [&](std::string_view part) {
    text.append(std::exchange(replacement, call[2].get_text())).append(part);
    check_new_value_size(text.size());
  });
  return Value::from_text(text);
}

Value extract_part(const FunctionCall& call) {
  const int64_t position = call[2].get_integer();
  if (position == 0) {
    throw Error(sql_state::kInvalidParameterValue, "field position must not be zero");
  }
  const std::string_view text = call[0].get_text();
  const std::string_view delimiter = call[1].get_text();
  int64_t skipped_count =
      position + (position > 0 ? -1 : visit_parts(text, delimiter, [](std::string_view) {}));
  std::string_view result;
  visit_parts(text, delimiter,
              [&](std::string_view part) { result = skipped_count-- == 0 ? part : result; });
  return Value::from_text(result);
}

std::string repeat_text(std::string_view text, int64_t count) {
  const size_t size = text.size() * std::max<int64_t>(count, 0);
  check_new_value_size(size);
  std::string result(text.substr(0, size));
  result.reserve(size);
  while (result.size() < size) {
    result.append(result, 0, size - result.size());
  }
  return result;
}

template <bool kPadsLeft>
Value pad_text(const FunctionCall& call) {
  const int64_t length = std::max<int64_t>(call[1].get_integer(), 0);
  std::string text(get_character_prefix(call[0].get_text(), length));
  if (const std::string_view fill = call[2].get_text(); !fill.empty()) {
    const size_t padding_length = length - count_characters(text);
    const std::string padding =
        repeat_text(fill, static_cast<int64_t>(padding_length / count_characters(fill)) + 1);
    text.insert(kPadsLeft ? 0 : text.size(), get_character_prefix(padding, padding_length));
  }
  return Value::from_text(text);
}

Value translate_characters(const FunctionCall& call) {
  absl::flat_hash_map<std::string_view, std::string_view> replacements;
  YieldCounter counter;
  for (std::string_view sources = call[1].get_text(), targets = call[2].get_text();
       !sources.empty(); counter.count_iteration()) {
    replacements.try_emplace(take_character(sources), take_character(targets));
  }
  std::string result;
  for (std::string_view text = call[0].get_text(); !text.empty(); counter.count_iteration()) {
    const std::string_view character = take_character(text);
    const auto entry = replacements.find(character);
    check_new_value_size(
        result.append(entry == replacements.end() ? character : entry->second).size());
  }
  return Value::from_text(result);
}

std::string reverse_characters(std::string_view text) {
  std::string result(text);
  for (YieldCounter counter; !text.empty(); counter.count_iteration()) {
    const std::string_view character = take_character(text);
    character.copy(&result[text.size()], character.size());
  }
  return result;
}

Value encode_code_point(const FunctionCall& call) {
  const int64_t code_point = call[0].get_integer();
  if (code_point <= 0 || !boost::locale::utf::is_valid_codepoint(code_point)) {
    throw Error(
        code_point < 0 ? sql_state::kInvalidParameterValue : sql_state::kProgramLimitExceeded,
        "invalid character number: {}", code_point);
  }
  std::string text;
  boost::locale::utf::utf_traits<char>::encode(code_point, std::back_inserter(text));
  return Value::from_text(text);
}

Value decode_code_point(const FunctionCall& call) {
  std::string_view text = call[0].get_text();
  return Value::from_integer(text.empty() ? 0 : take_code_point(text));
}

Value overlay_text(const FunctionCall& call) {
  const std::string_view text = call[0].get_text();
  const int64_t start = call[2].get_integer() - 1;
  if (start < 0) {
    throw Error(sql_state::kSubstringError, "overlay position must be greater than zero");
  }
  const int64_t length = call.arguments.size() == 4
                             ? call[3].get_integer()
                             : static_cast<int64_t>(count_characters(call[1].get_text()));
  const size_t suffix_offset =
      get_character_prefix(text, std::max<int64_t>(start + length, 0)).size();
  return Value::from_text(std::string(get_character_prefix(text, start))
                              .append(call[1].get_text())
                              .append(text.substr(suffix_offset)));
}

void add_concatenation_functions(FunctionRegistry& registry) {
  for (const Oid type : {kText, kBytea}) {
    registry.add_scalar("||", {type, type}, type, [](const FunctionCall& call) {
      return concatenate_bytes(call[0], call[1]);
    });
  }
  const auto concatenate_as_text = [](const FunctionCall& call) {
    return concatenate_bytes(cast_to_text(call, 0), cast_to_text(call, 1));
  };
  registry.add_scalar("||", {kText, kAnyNonArray}, kText, concatenate_as_text, Volatility::kStable);
  registry.add_scalar("||", {kAnyNonArray, kText}, kText, concatenate_as_text, Volatility::kStable);

  const auto add_variadic = [&](const char* name, std::vector<FunctionParameter> parameters,
                                auto evaluate, bool accepts_null_array = false) {
    registry.add_function({.name = name,
                           .parameters = std::move(parameters),
                           .result_type = kText,
                           .volatility = Volatility::kStable,
                           .is_strict = false,
                           .is_variadic = true,
                           .accepts_null_array = accepts_null_array,
                           .evaluate = evaluate});
  };
  add_variadic("concat", {kAny},
               [](const FunctionCall& call) { return join_arguments(call, 0, ""); });
  add_variadic("concat_ws", {kText, kAny}, [](const FunctionCall& call) {
    return call[0].is_null() ? Value() : join_arguments(call, 1, call[0].get_text());
  });
  add_variadic("format", {kText, {kAny, "", Value()}}, apply_format, /*accepts_null_array=*/true);
}

void add_length_functions(FunctionRegistry& registry) {
  const auto count_bytes = [](const FunctionCall& call) {
    return make_count(call[0].get_bytes().size());
  };
  for (const Oid type : {kText, kBpchar, kBytea}) {
    registry.add_scalar("octet_length", {type}, kInt4, count_bytes);
  }
  registry.add_scalar("length", {kBytea}, kInt4, count_bytes);
  for (const Oid type : {kText, kBytea}) {
    registry.add_scalar("bit_length", {type}, kInt4, [](const FunctionCall& call) {
      return Value::from_integer(
          check_integer_range(__int128{8} * call[0].get_bytes().size(), kInt4));
    });
  }
  for (const char* name : {"length", "char_length", "character_length"}) {
    registry.add_scalar(name, {kText}, kInt4, [](const FunctionCall& call) {
      return make_count(count_characters(call[0].get_text()));
    });
  }
}

}  // namespace

void add_case_functions(FunctionRegistry& registry, CharacterRules rules) {
  const auto add_conversion = [&](const char* name, LetterCase letter_case) {
    registry.add_scalar(name, {kText}, kText, [=](const FunctionCall& call) {
      return Value::from_text(convert_case(call[0].get_text(), letter_case, rules));
    });
  };
  add_conversion("lower", LetterCase::kLower);
  add_conversion("upper", LetterCase::kUpper);
  add_conversion("initcap", LetterCase::kCapitalized);
}

void add_string_functions(FunctionRegistry& registry) {
  add_concatenation_functions(registry);
  add_length_functions(registry);
  for (const Oid type : {kText, kBytea}) {
    for (const char* name : {"substr", "substring"}) {
      registry.add_scalar(name, {type, kInt4}, type, extract_substring);
      registry.add_scalar(name, {type, kInt4, kInt4}, type, extract_substring);
    }
  }
  const FunctionParameter characters(kText, "", Value::from_text(" "));
  registry.add_scalar("btrim", {kText, characters}, kText, trim_characters<true, true>);
  registry.add_scalar("ltrim", {kText, characters}, kText, trim_characters<true, false>);
  registry.add_scalar("rtrim", {kText, characters}, kText, trim_characters<false, true>);
  registry.add_scalar("lpad", {kText, kInt4, characters}, kText, pad_text<true>);
  registry.add_scalar("rpad", {kText, kInt4, characters}, kText, pad_text<false>);
  registry.add_scalar("left", {kText, kInt4}, kText, extract_left);
  registry.add_scalar("right", {kText, kInt4}, kText, extract_right);
  registry.add_scalar("position", {kText, kText}, kInt4, find_position);
  registry.add_scalar("strpos", {kText, kText}, kInt4, find_position);
  registry.add_scalar("replace", {kText, kText, kText}, kText, replace_substrings);
  registry.add_scalar("split_part", {kText, kText, kInt4}, kText, extract_part);
  registry.add_scalar("translate", {kText, kText, kText}, kText, translate_characters);
  registry.add_scalar("overlay", {kText, kText, kInt4}, kText, overlay_text);
  registry.add_scalar("overlay", {kText, kText, kInt4, kInt4}, kText, overlay_text);
  registry.add_scalar("chr", {kInt4}, kText, encode_code_point);
  registry.add_scalar("ascii", {kText}, kInt4, decode_code_point);
  for (const Oid type : {kInt4, kInt8}) {
    registry.add_scalar("to_hex", {type}, kText, [type](const FunctionCall& call) {
      const uint64_t mask = type == kInt4 ? UINT32_MAX : UINT64_MAX;
      return Value::from_text(fmt::format("{:x}", call[0].get_integer() & mask));
    });
  }
  registry.add_scalar("repeat", {kText, kInt4}, kText, [](const FunctionCall& call) {
    return Value::from_text(repeat_text(call[0].get_text(), call[1].get_integer()));
  });
  registry.add_scalar("starts_with", {kText, kText}, kBool, [](const FunctionCall& call) {
    return Value::from_bool(call[0].get_text().starts_with(call[1].get_text()));
  });

  const auto add_conversion = [&](const char* name, std::string (*convert)(std::string_view)) {
    registry.add_scalar(name, {kText}, kText, [convert](const FunctionCall& call) {
      return Value::from_text(convert(call[0].get_text()));
    });
  };
  add_conversion("quote_ident", quote_identifier);
  add_conversion("quote_literal", quote_literal);
  registry.add_scalar("quote_literal", {kAnyElement}, kText, quote_value, Volatility::kStable);
  registry.add_function({.name = "quote_nullable",
                         .parameters = {kAny},
                         .result_type = kText,
                         .volatility = Volatility::kStable,
                         .is_strict = false,
                         .evaluate = quote_value});
  add_conversion("reverse", reverse_characters);
}

}  // namespace walshift::sql
