#include "decoding/wal2json_settings.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>

#include "decoding/output_plugin.h"
#include "types/identifier.h"
#include "types/text.h"

namespace walshift::decoding {
namespace {

using Pattern = Wal2jsonSettings::Pattern;

// Splits `text` at each `separator` that no backslash escapes.
std::vector<std::string_view> split_escaped(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  size_t start = 0;
  for (size_t index = 0; index < text.size(); index += text[index] == '\\' ? 2 : 1) {
    if (text[index] == separator) {
      parts.push_back(text.substr(start, index - start));
      start = index + 1;
    }
  }
  parts.push_back(text.substr(start));
  return parts;
}

// Removes the backslashes, and the unescaped white space at both ends.
std::string unescape_name(std::string_view text) {
  std::string name;
  size_t trimmed_size = 0;
  types::Scanner scanner(text);
  for (scanner.skip_spaces(); !scanner.is_at_end();) {
    const bool is_escaped = scanner.consume('\\');
    name += scanner.read_character();
    if (is_escaped || !absl::ascii_isspace(name.back())) {
      trimmed_size = name.size();
    }
  }
  return name.substr(0, trimmed_size);
}

std::vector<Pattern> parse_patterns(const PluginOption& option, bool is_qualified) {
  std::vector<Pattern> patterns;
  if (!option.value || option.value->empty()) {
    return patterns;
  }
  for (const std::string_view element : split_escaped(*option.value, ',')) {
    Pattern& pattern = patterns.emplace_back();
    if (!is_qualified) {
      pattern.push_back(unescape_name(element));
      continue;
    }
    for (const std::string_view part : split_escaped(element, '.')) {
      pattern.push_back(types::trim_spaces(part) == "*" ? std::nullopt
                                                        : std::optional(unescape_name(part)));
    }
    if (pattern.size() != 2) {
      throw Error(sql_state::kInvalidName,
                  "\"{}\" in parameter \"{}\" is not of the form schema.table", element,
                  option.name);
    }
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
  return (included.empty() || std::ranges::any_of(included, matches_name)) &&
         std::ranges::none_of(excluded, matches_name);
}

Wal2jsonSettings::Wal2jsonSettings(const PluginOptions& options) {
  bool includes_defaults = false;
  bool includes_domain_types = false;  // There are no domains, so it has no effect.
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
      {"include-domain-data-type", &includes_domain_types},
      {"numeric-data-types-as-string", &has_numbers_as_strings},
      {"pretty-print", &is_pretty},
      {"write-in-chunks", &writes_in_chunks}};
  for (const PluginOption& option : options) {
    if (const auto flag = flags.find(option.name); flag != flags.end()) {
      *flag->second = parse_boolean_option(option);
    } else if (option.name == "format-version") {
      if (!absl::SimpleAtoi(option.value.value_or(""), &format_version)) {
        throw_invalid_option(option);
      }
    } else if (option.name == "actions") {
      actions = {};
      for (const std::string& name : types::split_identifiers(option.value.value_or(""), ',')) {
        if (!actions.add_action(name)) {
          throw_invalid_option(option);
        }
      }
    } else if (option.name == "add-tables") {
      tables.included = parse_patterns(option, true);
    } else if (option.name == "filter-tables") {
      tables.excluded = parse_patterns(option, true);
    } else if (option.name == "add-msg-prefixes") {
      message_prefixes.included = parse_patterns(option, false);
    } else if (option.name == "filter-msg-prefixes") {
      message_prefixes.excluded = parse_patterns(option, false);
    } else {
      throw_unknown_option(option);
    }
  }
  if (format_version != 1 && format_version != 2) {
    throw_unsupported(fmt::format("format-version {}", format_version));
  }
  if (includes_defaults) {
    throw_unsupported("option \"include-default\"");
  }
}

}  // namespace walshift::decoding
