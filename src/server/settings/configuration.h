#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/file.h"
#include "common/identifiers.h"
#include "consensus/membership.h"
#include "server/settings/setting_definitions.h"

namespace walshift::server {

struct MemberConfiguration {
  NodeId id = kNoNode;
  std::string name;
  std::string peer_address;  // host:port
  std::string upstream;      // The preferred upstream's name; empty for the primary.
  std::string zone;          // Empty if it has none.

  bool operator==(const MemberConfiguration&) const = default;
};

// Unparsed values by setting name.
using SettingTexts = std::map<std::string, std::string>;

// The TOML configuration file of one node.
struct Configuration {
  std::string cluster_name;
  std::string node_name;
  uint64_t system_identifier = 0;
  Path data_directory;
  std::string listen_address;  // host:port
  std::string http_address;    // host:port
  Path password_file;          // Holds the superuser's password, on one line.
  Path peer_secret_file;       // Holds the secret that members authenticate with, on one line.
  Path certificate_directory;  // See runtime/certificate.h. Empty for a cluster on loopback.
  std::vector<MemberConfiguration> members;
  SettingTexts settings;

  bool operator==(const Configuration&) const = default;
};

// Reads and validates `path`. Relative paths in it are resolved against its directory. Throws F0000
// with the file name and the cause.
Configuration load_configuration(const Path& path);

// Returns the text that load_configuration reads.
std::string format_configuration(const Configuration& configuration);

// Read and write a TOML file that has only settings. The first throws like load_configuration.
SettingTexts load_setting_file(const Path& path);
std::string format_setting_file(const SettingTexts& settings);

// Returns `text`, made absolute if `setting` is the path of a file.
std::string resolve_setting_path(Setting setting, const std::string& text,
                                 const Path& base_directory);

// Throws unless `name` is a setting that the file may contain and `value` is valid for it.
void validate_setting(std::string_view name, std::string_view value);

// Throws F0000 if no member is named `name`.
const MemberConfiguration& get_member(const Configuration& configuration, std::string_view name);

std::vector<consensus::Member> list_members(const Configuration& configuration);

// Returns the contents of a password or secret file without surrounding white space. Throws F0000
// if that is empty.
std::string read_secret_file(const Path& path);

// Like read_secret_file, but returns an empty string for a missing or empty file.
std::string read_optional_secret_file(const Path& path);

}  // namespace walshift::server
