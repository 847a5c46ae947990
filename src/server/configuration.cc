#include "server/configuration.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <toml++/toml.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "common/error.h"
#include "runtime/socket.h"
#include "server/setting_definitions.h"

namespace walshift::server {
namespace {

using sql_state::kConfigFileError;

void check_known_keys(const toml::table& table, std::initializer_list<std::string_view> keys) {
  for (const auto& [key, value] : table) {
    if (std::ranges::find(keys, key.str()) == keys.end()) {
      throw Error(kConfigFileError, "line {}: unknown key \"{}\"", value.source().begin.line,
                  key.str());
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
    throw Error(kConfigFileError, "\"{}\" must be a positive integer, not \"{}\"", key, text);
  }
  return number;
}

std::string get_address(const toml::table& table, std::string_view key) {
  std::string address = get_text(table, key);
  runtime::parse_address(address);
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
  check_known_keys(table, {"id", "name", "peer_address", "upstream"});
  const toml::node* upstream = table.get("upstream");
  return {.id = get_positive_integer<NodeId>(table, "id"),
          .name = get_text(table, "name"),
          .peer_address = get_address(table, "peer_address"),
          .upstream = upstream != nullptr ? format_scalar("upstream", *upstream) : ""};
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
    size_t depth = 0;
    for (const MemberConfiguration* current = &member; !current->upstream.empty();
         current = &get_member(configuration, current->upstream)) {
      if (++depth > configuration.members.size()) {
        throw Error(kConfigFileError, "the upstreams of member \"{}\" form a cycle", member.name);
      }
    }
  }
}

Configuration parse_configuration(const toml::table& table, const Path& base_directory) {
  check_known_keys(
      table, {"cluster_name", "node_name", "system_identifier", "data_directory", "listen_address",
              "http_address", "password_file", "peer_secret_file", "members", "settings"});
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
      .peer_secret_file = get_path("peer_secret_file")};
  if (const toml::array* members = table["members"].as_array()) {
    for (const toml::node& member : *members) {
      configuration.members.push_back(parse_member(get_table("members", member)));
    }
  }
  validate_members(configuration);
  if (const toml::node* settings = table.get("settings")) {
    for (const auto& [key, value] : get_table("settings", *settings)) {
      const std::string text = format_scalar(key, value);
      validate_setting(key, text);
      const Setting setting = resolve_setting(key);
      const bool is_path =
          !text.empty() && (setting == Setting::kSslCertFile || setting == Setting::kSslKeyFile);
      // Symbolic links stay unresolved, because a certificate renewal can replace them.
      configuration.settings.emplace(key.str(), is_path ? (base_directory / text).string() : text);
    }
  }
  return configuration;
}

}  // namespace

Configuration load_configuration(const Path& path) {
  std::string cause;
  try {
    return parse_configuration(toml::parse(read_file(path)),
                               std::filesystem::absolute(path).parent_path());
  } catch (const toml::parse_error& error) {
    cause = fmt::format("line {}: {}", error.source().begin.line, error.description());
  } catch (const Error& error) {
    cause = error.get_message();
  }
  throw Error(kConfigFileError, "invalid configuration file \"{}\": {}", path.string(), cause);
}

std::string format_configuration(const Configuration& configuration) {
  toml::array members;
  for (const MemberConfiguration& member : configuration.members) {
    toml::table entry{
        {"id", member.id}, {"name", member.name}, {"peer_address", member.peer_address}};
    if (!member.upstream.empty()) {
      entry.insert("upstream", member.upstream);
    }
    members.push_back(std::move(entry));
  }
  toml::table settings;
  settings.insert(configuration.settings.begin(), configuration.settings.end());
  std::ostringstream output;
  output << toml::table{{"cluster_name", configuration.cluster_name},
                        {"node_name", configuration.node_name},
                        // TOML integers are signed.
                        {"system_identifier", std::to_string(configuration.system_identifier)},
                        {"data_directory", configuration.data_directory.string()},
                        {"listen_address", configuration.listen_address},
                        {"http_address", configuration.http_address},
                        {"password_file", configuration.password_file.string()},
                        {"peer_secret_file", configuration.peer_secret_file.string()},
                        {"members", std::move(members)},
                        {"settings", std::move(settings)}}
         << '\n';
  return output.str();
}

void validate_setting(std::string_view name, std::string_view value) {
  const Setting setting = resolve_setting(name);
  const SettingContext context = get_definition(setting).context;
  if (context != SettingContext::kServer && context != SettingContext::kUser) {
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

std::string read_secret_file(const Path& path) {
  std::string secret = read_file(path);
  absl::StripAsciiWhitespace(&secret);
  if (secret.empty()) {
    throw Error(kConfigFileError, "file \"{}\" is empty", path.string());
  }
  return secret;
}

}  // namespace walshift::server
