#include "decoding/wal2json_settings.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>

#include "decoding/output_plugin.h"

namespace walshift::decoding {
namespace {

using Pattern = Wal2jsonSettings::Pattern;

constexpr std::string_view kSeparators = ", \t\n\r\v\f";

[[noreturn]] void throw_invalid_list(const PluginOption& option) {
  throw Error(sql_state::kInvalidName, "could not parse value \"{}\" for parameter \"{}\"",
              *option.value, option.name)
      .with_hint("Write a table as schema.table, and escape spaces and commas with a backslash.");
}

// Returns the index of the first of `characters` in `text` that no backslash escapes. The result is
// at least text.size() if there is none.
size_t find_unescaped(std::string_view text, std::string_view characters) {
  size_t index = 0;
  while (index < text.size() && characters.find(text[index]) == std::string_view::npos) {
    index += text[index] == '\\' ? 2 : 1;
  }
  return index;
}

// Returns the elements of a list with commas. They keep their backslashes.
std::vector<std::string_view> split_list(const PluginOption& option) {
  std::vector<std::string_view> elements;
  std::string_view text = option.value ? *option.value : std::string_view();
  const auto skip_spaces = [&] {
    text.remove_prefix(std::min(text.find_first_not_of(kSeparators.substr(1)), text.size()));
  };
  for (skip_spaces(); !text.empty(); skip_spaces()) {
    if (!elements.empty()) {
      if (!text.starts_with(',')) {
        throw_invalid_list(option);
      }
      text.remove_prefix(1);
      skip_spaces();
    }
    const size_t size = find_unescaped(text, kSeparators);
    if (size == 0 || size > text.size()) {
      throw_invalid_list(option);
    }
    elements.push_back(text.substr(0, size));
    text.remove_prefix(size);
  }
  return elements;
}

std::optional<std::string> parse_name(std::string_view text) {
  std::string name;
  for (size_t index = 0; index < text.size(); ++index) {
    name += text[text[index] == '\\' ? ++index : index];
  }
  return text == "*" ? std::nullopt : std::optional(name);
}

std::vector<Pattern> parse_tables(const PluginOption& option) {
  std::vector<Pattern> patterns;
  for (const std::string_view element : split_list(option)) {
    const size_t period = find_unescaped(element, ".");
    if (period >= element.size()) {
      throw_invalid_list(option);
    }
    patterns.push_back(
        {parse_name(element.substr(0, period)), parse_name(element.substr(period + 1))});
  }
  return patterns;
}

std::vector<Pattern> parse_prefixes(const PluginOption& option) {
  std::vector<Pattern> patterns;
  for (const std::string_view element : split_list(option)) {
    patterns.push_back({std::string(element)});
  }
  return patterns;
}

}  // namespace

bool Wal2jsonSettings::NameFilter::accepts_name(
    std::initializer_list<std::string_view> parts) const {
  const auto matches_name = [&](const Pattern& pattern) {
    return std::ranges::equal(pattern, parts, [](const auto& expected, std::string_view part) {
      return !expected || *expected == part;
    });
  };
  return (!included || std::ranges::any_of(*included, matches_name)) &&
         std::ranges::none_of(excluded, matches_name);
}

Wal2jsonSettings::Wal2jsonSettings(const PluginOptions& options) {
  bool unused_flag = false;  // There are no domains.
  const std::map<std::string_view, bool*> flags = {
      {"include-transaction", &includes_transaction},
      {"include-xids", &includes_xids},
      {"include-timestamp", &includes_timestamp},
      {"include-origin", &includes_origin},
      {"include-lsn", &includes_lsn},
      {"include-schemas", &includes_schemas},
      {"include-types", &includes_types},
      {"include-typmod", &includes_typmod},
      {"include-type-oids", &includes_type_oids},
      {"include-column-positions", &includes_positions},
      {"include-not-null", &includes_not_null},
      {"include-pk", &includes_primary_key},
      {"include-default", &includes_defaults},
      {"include-domain-data-type", &unused_flag},
      {"partition-root", &uses_partition_root},
      {"numeric-data-types-as-string", &has_numbers_as_strings},
      {"pretty-print", &is_pretty},
      {"write-in-chunks", &writes_in_chunks}};
  for (const PluginOption& option : options) {
    if (const auto flag = flags.find(option.name); flag != flags.end()) {
      *flag->second = parse_boolean_option(option);
    } else if (option.name == "format-version") {
      if (!absl::SimpleAtoi(option.value.value_or("2"), &format_version)) {
        throw_invalid_option(option);
      }
    } else if (option.name == "actions") {
      actions = option.value ? catalog::PublishedActions() : actions;
      for (const std::string_view name : split_list(option)) {
        if (!actions.add_action(name)) {
          throw_invalid_option(option);
        }
      }
    } else if (option.name == "add-tables") {
      tables.included = parse_tables(option);
    } else if (option.name == "filter-tables") {
      tables.excluded = parse_tables(option);
    } else if (option.name == "add-msg-prefixes") {
      // Unlike an empty add-tables, an empty list selects everything.
      const std::vector<Pattern> prefixes = parse_prefixes(option);
      message_prefixes.included = prefixes.empty() ? std::nullopt : std::optional(prefixes);
    } else if (option.name == "filter-msg-prefixes") {
      message_prefixes.excluded = parse_prefixes(option);
    } else if (option.name == "filter-origins") {
      // As in wal2json, an element that is no number matches no origin.
      for (const std::string_view element : split_list(option)) {
        if (uint32_t id = 0; absl::SimpleAtoi(std::string(element), &id)) {
          omitted_origin_ids.insert(id);
        }
      }
    } else if (option.name == "include-unchanged-toast") {
      throw Error(sql_state::kInvalidName, "parameter \"{}\" was deprecated", option.name);
    } else {
      throw_unknown_option(option);
    }
  }
  if (format_version != 1 && format_version != 2) {
    throw_unsupported(fmt::format("format-version {}", format_version));
  }
}

}  // namespace walshift::decoding
