#include "server/settings/configuration.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <toml++/toml.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "common/error.h"
#include "runtime/socket.h"
#include "server/settings/setting_definitions.h"

namespace walshift::server {
namespace {

using sql_state::kConfigFileError;

// Runs `validate` and adds the line of `value` to the message of its Error.
void validate_at_line(const toml::node& value, const std::function<void()>& validate) {
  try {
    validate();
  } catch (const Error& error) {
    throw Error(kConfigFileError, "line {}: {}", value.source().begin.line, error.get_message());
  }
}

void check_known_keys(const toml::table& table, std::initializer_list<std::string_view> keys) {
  for (const auto& [key, value] : table) {
    if (std::ranges::find(keys, key.str()) == keys.end()) {
      throw Error(kConfigFileError, "line {}: unknown key \"{}\"{}", value.source().begin.line,
                  key.str(), find_setting(key) ? "; move it into the table [settings]" : "");
    }
  }
}

// Users may write a number or a boolean with or without quotes.
std::string format_scalar(std::string_view key, const toml::node& value) {
  if (const auto* text = value.as_string()) {
    return text->get();
  }
  if (const auto* number = value.as_integer()) {
    return std::to_string(number->get());
  }
  if (const auto* boolean = value.as_boolean()) {
    return boolean->get() ? "on" : "off";
  }
  throw Error(kConfigFileError, "line {}: \"{}\" must be a string, an integer or a boolean",
              value.source().begin.line, key);
}

std::string get_text(const toml::table& table, std::string_view key) {
  const toml::node* value = table.get(key);
  std::string text = value != nullptr ? format_scalar(key, *value) : "";
  if (text.empty()) {
    throw Error(kConfigFileError, "\"{}\" is missing or empty", key);
  }
  return text;
}

template <typename Integer>
Integer get_positive_integer(const toml::table& table, std::string_view key) {
  const std::string text = get_text(table, key);
  Integer number = 0;
  if (!absl::SimpleAtoi(text, &number) || number == 0) {
    throw Error(kConfigFileError, "line {}: \"{}\" must be a positive integer, not \"{}\"",
                table.at(key).source().begin.line, key, text);
  }
  return number;
}

std::string get_address(const toml::table& table, std::string_view key) {
  std::string address = get_text(table, key);
  validate_at_line(table.at(key), [&] { runtime::parse_address(address); });
  return address;
}

const toml::table& get_table(std::string_view key, const toml::node& value) {
  if (!value.is_table()) {
    throw Error(kConfigFileError, "line {}: \"{}\" must be a table", value.source().begin.line,
                key);
  }
  return *value.as_table();
}

MemberConfiguration parse_member(const toml::table& table) {
  check_known_keys(table, {"id", "name", "peer_address", "upstream", "zone"});
  const toml::node* upstream = table.get("upstream");
  std::string zone;
  if (const toml::node* value = table.get("zone")) {
    zone = format_scalar("zone", *value);
    validate_at_line(*value, [&] { zone = consensus::parse_zone(zone); });
  }
  return {.id = get_positive_integer<NodeId>(table, "id"),
          .name = get_text(table, "name"),
          .peer_address = get_address(table, "peer_address"),
          .upstream = upstream != nullptr ? format_scalar("upstream", *upstream) : "",
          .zone = zone};
}

void validate_members(const Configuration& configuration) {
  get_member(configuration, configuration.node_name);
  std::set<NodeId> ids;
  std::set<std::string> names;
  std::set<std::string> addresses;
  for (const MemberConfiguration& member : configuration.members) {
    if (!ids.insert(member.id).second || !names.insert(member.name).second ||
        !addresses.insert(member.peer_address).second) {
      throw Error(kConfigFileError, "member \"{}\" repeats an id, a name or a peer_address",
                  member.name);
    }
    if (configuration.certificate_directory.empty() &&
        !runtime::is_loopback_host(runtime::parse_address(member.peer_address).host)) {
      throw Error(
          kConfigFileError,
          "\"certificate_directory\" is required, because member \"{}\" is not on loopback; "
          "walshift cluster init generates one",
          member.name);
    }
    size_t depth = 0;
    for (const MemberConfiguration* current = &member; !current->upstream.empty();
         current = &get_member(configuration, current->upstream)) {
      if (++depth > configuration.members.size()) {
        throw Error(kConfigFileError, "the upstreams of member \"{}\" form a cycle", member.name);
      }
    }
  }
}

// The result has the canonical spelling of each name.
SettingTexts parse_settings(const toml::table& table) {
  SettingTexts settings;
  for (const auto& [key, value] : table) {
    const std::string text = format_scalar(key, value);
    validate_at_line(value, [&] {
      validate_setting(key, text);
      if (!settings.emplace(get_definition(resolve_setting(key)).name, text).second) {
        throw Error(kConfigFileError, "parameter \"{}\" is set twice", key.str());
      }
    });
  }
  return settings;
}

Configuration parse_configuration(const toml::table& table, const Path& base_directory) {
  check_known_keys(table, {"cluster_name", "node_name", "system_identifier", "data_directory",
                           "listen_address", "http_address", "password_file", "peer_secret_file",
                           "certificate_directory", "members", "settings"});
  const auto get_path = [&](std::string_view key) {
    return std::filesystem::weakly_canonical(base_directory / get_text(table, key));
  };
  Configuration configuration{
      .cluster_name = get_text(table, "cluster_name"),
      .node_name = get_text(table, "node_name"),
      .system_identifier = get_positive_integer<uint64_t>(table, "system_identifier"),
      .data_directory = get_path("data_directory"),
      .listen_address = get_address(table, "listen_address"),
      .http_address = get_address(table, "http_address"),
      .password_file = get_path("password_file"),
      .peer_secret_file = get_path("peer_secret_file"),
      .certificate_directory =
          table.contains("certificate_directory") ? get_path("certificate_directory") : Path()};
  if (const toml::array* members = table["members"].as_array()) {
    for (const toml::node& member : *members) {
      configuration.members.push_back(parse_member(get_table("members", member)));
    }
  }
  validate_members(configuration);
  if (const toml::node* settings = table.get("settings")) {
    configuration.settings = parse_settings(get_table("settings", *settings));
  }
  for (auto& [name, text] : configuration.settings) {
    text = resolve_setting_path(resolve_setting(name), text, base_directory);
  }
  return configuration;
}

template <typename Parser>
auto parse_file(const Path& path, const Parser& parse_table) {
  std::string cause;
  try {
    return parse_table(toml::parse(read_file(path)));
  } catch (const toml::parse_error& error) {
    cause = fmt::format("line {}: {} (the syntax is TOML, as in max_wal_size = '1GB')",
                        error.source().begin.line, error.description());
  } catch (const std::exception& error) {
    cause = error.what();
  }
  throw Error(kConfigFileError, "invalid configuration file \"{}\": {}", path.string(), cause)
      .with_hint("docs/configuration.md lists the keys and settings, with their values.");
}

std::string format_table(const toml::table& table) {
  // Outside basic strings, toml++ writes newlines that TOML discards or rejects.
  std::ostringstream output;
  output << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  return output.str();
}

toml::table make_setting_table(const SettingTexts& settings) {
  toml::table table;
  table.insert(settings.begin(), settings.end());
  return table;
}

std::string trim_secret(std::string secret) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (secret.starts_with(kByteOrderMark)) {
    secret.erase(0, kByteOrderMark.size());
  }
  absl::StripAsciiWhitespace(&secret);
  return secret;
}

}  // namespace

Configuration load_configuration(const Path& path) {
  return parse_file(path, [&path](const toml::table& table) {
    return parse_configuration(table, std::filesystem::absolute(path).parent_path());
  });
}

SettingTexts load_setting_file(const Path& path) { return parse_file(path, parse_settings); }

std::string format_setting_file(const SettingTexts& settings) {
  return format_table(make_setting_table(settings));
}

std::string resolve_setting_path(Setting setting, const std::string& text,
                                 const Path& base_directory) {
  const bool is_path = setting == Setting::kSslCertFile || setting == Setting::kSslKeyFile ||
                       setting == Setting::kWalArchiveDirectory;
  // Symbolic links stay unresolved, because a certificate renewal can replace them.
  return is_path && !text.empty() ? (base_directory / text).string() : text;
}

std::string format_configuration(const Configuration& configuration) {
  toml::array members;
  for (const MemberConfiguration& member : configuration.members) {
    toml::table entry{
        {"id", member.id}, {"name", member.name}, {"peer_address", member.peer_address}};
    if (!member.upstream.empty()) {
      entry.insert("upstream", member.upstream);
    }
    if (!member.zone.empty()) {
      entry.insert("zone", member.zone);
    }
    members.push_back(std::move(entry));
  }
  toml::table table{{"cluster_name", configuration.cluster_name},
                    {"node_name", configuration.node_name},
                    // TOML integers are signed.
                    {"system_identifier", std::to_string(configuration.system_identifier)},
                    {"data_directory", configuration.data_directory.string()},
                    {"listen_address", configuration.listen_address},
                    {"http_address", configuration.http_address},
                    {"password_file", configuration.password_file.string()},
                    {"peer_secret_file", configuration.peer_secret_file.string()},
                    {"members", std::move(members)},
                    {"settings", make_setting_table(configuration.settings)}};
  if (!configuration.certificate_directory.empty()) {
    table.insert("certificate_directory", configuration.certificate_directory.string());
  }
  return format_table(table);
}

void validate_setting(std::string_view name, std::string_view value) {
  const Setting setting = resolve_setting(name);
  const SettingContext context = get_definition(setting).context;
  if (context == SettingContext::kInternal || context == SettingContext::kTransaction ||
      setting == Setting::kRole) {
    throw Error(sql_state::kCantChangeRuntimeParam, "parameter \"{}\" cannot be configured", name);
  }
  parse_setting_value(setting, value);
}

const MemberConfiguration& get_member(const Configuration& configuration, std::string_view name) {
  const auto member = std::ranges::find(configuration.members, name, &MemberConfiguration::name);
  if (member == configuration.members.end()) {
    throw Error(kConfigFileError, "no entry of [[members]] is named \"{}\"", name);
  }
  return *member;
}

std::vector<consensus::Member> list_members(const Configuration& configuration) {
  std::vector<consensus::Member> members;
  for (const MemberConfiguration& member : configuration.members) {
    const NodeId upstream =
        member.upstream.empty() ? kNoNode : get_member(configuration, member.upstream).id;
    members.push_back({member.id, member.name, member.peer_address, upstream,
                       consensus::VotingState::kVoter, member.zone});
  }
  return members;
}

std::string read_secret_file(const Path& path) {
  std::string secret = trim_secret(read_file(path));
  if (secret.empty()) {
    throw Error(kConfigFileError, "file \"{}\" is empty", path.string());
  }
  return secret;
}

std::string read_optional_secret_file(const Path& path) {
  std::error_code error;
  return exists(path, error) || error ? trim_secret(read_file(path)) : "";
}

}  // namespace walshift::server
