#include "server/settings/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/bytes.h"
#include "common/error.h"
#include "types/datetime_style.h"
#include "types/text.h"

namespace walshift::server {
namespace {

void check_custom_setting_name(std::string_view name) {
  const auto is_letter = [](unsigned char character) {
    return absl::ascii_isalpha(character) || character == '_' || !absl::ascii_isascii(character);
  };
  const auto is_later_character = [&](unsigned char character) {
    return is_letter(character) || absl::ascii_isdigit(character) || character == '$';
  };
  for (const std::string& part : std::vector<std::string>(absl::StrSplit(std::string(name), '.'))) {
    if (part.empty() || !is_letter(part[0]) || !std::ranges::all_of(part, is_later_character)) {
      throw Error(sql_state::kInvalidName, "invalid configuration parameter name \"{}\"", name)
          .with_detail("A custom name consists of simple identifiers that are separated by dots.");
    }
  }
}

}  // namespace

// A node of a map with a setting's name or value, without the characters.
constexpr size_t kEntryOverhead = 96;

size_t Settings::Overrides::get_memory_size() const {
  size_t size = 0;
  for (const auto* values : {&local_values, &session_values}) {
    for (const auto& [setting, value] : *values) {
      size += kEntryOverhead + value.text.size();
    }
  }
  return size;
}

size_t Settings::get_memory_size() const {
  size_t size = overrides_.get_memory_size();
  size += overrides_before_transaction_ ? overrides_before_transaction_->get_memory_size() : size;
  for (const auto& [name, setting] : custom_settings_) {
    size += kEntryOverhead + name.size();
  }
  return size;
}

Settings::Settings() {
  for (const SettingDefinition& definition : get_setting_definitions()) {
    defaults_.push_back(
        parse_setting_value(static_cast<Setting>(defaults_.size()), definition.default_text));
  }
}

const SettingValue& Settings::get_value(Setting setting) const {
  for (const auto* values : {&overrides_.local_values, &overrides_.session_values}) {
    if (const auto entry = values->find(setting); entry != values->end()) {
      return entry->second;
    }
  }
  return get_default(setting);
}

SettingValue Settings::parse_value(Setting setting, std::string_view text) const {
  if (setting == Setting::kDateStyle) {
    return {types::format_date_style(
        types::parse_date_style(text, types::parse_date_style(get_text(setting))))};
  }
  return parse_setting_value(setting, text);
}

const SettingValue& Settings::get_default(Setting setting) const {
  return defaults_[static_cast<size_t>(setting)];
}

void Settings::set_default(Setting setting, std::string_view text) {
  set_default_value(setting, parse_value(setting, text));
}

void Settings::set_default_value(Setting setting, SettingValue value) {
  session_defaults_[setting] = "client";
  set_node_default(setting, std::move(value));
}

void Settings::set_user_default(std::string_view name, std::string_view text,
                                std::string_view source) {
  if (is_custom_setting_name(name)) {
    return set_default_value(define_custom_setting(name), {std::string(text)});
  }
  const Setting setting = resolve_setting(name);
  check_user_setting(setting);
  set_default(setting, text);
  session_defaults_[setting] = source;
}

void Settings::inherit_defaults(const Settings& node_settings) {
  for (size_t index = 0; index < node_settings.defaults_.size(); ++index) {
    if (const auto setting = static_cast<Setting>(index); !session_defaults_.contains(setting)) {
      set_node_default(setting, node_settings.get_default(setting));
    }
  }
}

void Settings::set_node_default(Setting setting, SettingValue value) {
  defaults_[static_cast<size_t>(setting)] = std::move(value);
  ++version_;
}

void Settings::set_value(Setting setting, SettingValue value, bool is_local) {
  begin_change();
  overrides_.local_values.erase(setting);
  (is_local ? overrides_.local_values : overrides_.session_values)[setting] = std::move(value);
}

void Settings::reset_value(Setting setting) {
  begin_change();
  overrides_.local_values.erase(setting);
  overrides_.session_values.erase(setting);
}

std::string_view Settings::get_session_source(Setting setting) const {
  if (&get_value(setting) != &get_default(setting)) {
    return "session";
  }
  return session_defaults_.contains(setting) ? session_defaults_.at(setting) : "";
}

std::optional<Setting> Settings::find_custom_setting(std::string_view name) const {
  const auto entry = custom_settings_.find(types::convert_to_lower(name));
  return entry != custom_settings_.end() ? std::optional(entry->second) : std::nullopt;
}

Setting Settings::define_custom_setting(std::string_view name) {
  if (types::convert_to_lower(name).starts_with("plpgsql.")) {
    throw_unsupported(fmt::format("setting \"{}\"", name));
  }
  constexpr size_t kMaxCustomSettingCount = 1000;
  if (const std::optional<Setting> setting = find_custom_setting(name)) {
    return *setting;
  }
  check_custom_setting_name(name);
  if (custom_settings_.size() == kMaxCustomSettingCount) {
    throw Error(sql_state::kProgramLimitExceeded,
                "cannot set \"{}\": a session can have at most {} custom settings", name,
                kMaxCustomSettingCount);
  }
  defaults_.emplace_back();
  return custom_settings_[types::convert_to_lower(name)] =
             static_cast<Setting>(defaults_.size() - 1);
}

void Settings::set_overrides(Overrides overrides) {
  if (overrides != overrides_) {
    begin_change();
    overrides_ = std::move(overrides);
  }
}

void Settings::begin_change() {
  if (!overrides_before_transaction_) {
    overrides_before_transaction_ = overrides_;
  }
  ++version_;
}

void Settings::end_transaction(bool is_committed) {
  if (!overrides_before_transaction_) {
    return;
  }
  if (!is_committed) {
    overrides_ = std::move(*overrides_before_transaction_);
  }
  overrides_.local_values.clear();
  overrides_before_transaction_.reset();
  ++version_;
}

std::string Settings::export_values(bool is_committing) const {
  std::string bytes;
  ByteWriter writer(bytes);
  const auto write_value = [&](std::string_view name, bool is_default, std::string_view text) {
    writer.write_string(name);
    writer.write_fixed(is_default);
    writer.write_string(text);
  };
  const auto is_built_in = [](Setting setting) {
    return static_cast<size_t>(setting) < get_setting_definitions().size();
  };
  for (const auto& [setting, source] : session_defaults_) {
    if (setting != Setting::kSessionAuthorization && is_built_in(setting)) {
      write_value(get_definition(setting).name, true, get_default(setting).text);
    }
  }
  const auto& values =
      (is_committing || !has_uncommitted_changes() ? overrides_ : *overrides_before_transaction_)
          .session_values;
  for (const auto& [setting, value] : values) {
    if (is_built_in(setting)) {
      write_value(get_definition(setting).name, false, value.text);
    }
  }
  for (const auto& [name, setting] : custom_settings_) {
    // Release 0.3.0 refuses the default of a custom setting.
    const std::string& default_text = get_default(setting).text;
    if (!default_text.empty()) {
      write_value(name, true, default_text);
    }
    const auto entry = values.find(setting);
    write_value(name, false, entry != values.end() ? entry->second.text : default_text);
  }
  return bytes;
}

void check_user_setting(Setting setting) {
  const SettingDefinition& definition = get_definition(setting);
  if (definition.context == SettingContext::kReloadable) {
    throw Error(sql_state::kCantChangeRuntimeParam, "parameter \"{}\" cannot be changed now",
                definition.name)
        .with_hint("Use ALTER SYSTEM, then pg_reload_conf().");
  }
  if (definition.context != SettingContext::kUser) {
    throw Error(
        sql_state::kCantChangeRuntimeParam, "parameter \"{}\" cannot be changed{}", definition.name,
        definition.context == SettingContext::kServer ? " without restarting the server" : "");
  }
}

}  // namespace walshift::server
