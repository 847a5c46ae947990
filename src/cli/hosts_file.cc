#include "cli/hosts_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <re2/re2.h>

#include <map>

#include "consensus/membership.h"
#include "runtime/socket.h"

namespace walshift::cli {
namespace {

using sql_state::kConfigFileError;

void strip_delimiters(std::string& text, char opening, char closing) {
  if (text.size() >= 2 && text.front() == opening && text.back() == closing) {
    text = text.substr(1, text.size() - 2);
  }
}

std::string strip_quotes(std::string text) {
  strip_delimiters(text, '"', '"');
  strip_delimiters(text, '\'', '\'');
  return text;
}

Host parse_entry(const std::string& entry) {
  static const RE2 kZonePattern(R"((?i)(\S+)\s+zone\s*=\s*(.*))");
  std::string name;
  std::string zone;
  if (RE2::FullMatch(entry, kZonePattern, &name, &zone)) {
    return {parse_host(strip_quotes(name)), consensus::parse_zone(strip_quotes(zone))};
  }
  return {parse_host(strip_quotes(entry))};
}

// Returns an empty string if `host` is valid.
std::string_view find_host_defect(const std::string& host) {
  static const RE2 kNamePattern(R"((\w[\w-]{0,62}\.)*\w[\w-]{0,62}\.?)");
  if (host == "0.0.0.0" || host == "::") {
    return "other hosts cannot connect to a wildcard address";
  }
  if (runtime::is_ip_address(host)) {
    return "";
  }
  if (host.find_first_of(" \t,;") != std::string::npos) {
    return "expected one host, without spaces, commas or semicolons";
  }
  if (host.find(':') != std::string::npos) {
    return "expected a host without a port; --base-port sets the ports";
  }
  const bool is_numeric = host.find_first_not_of("0123456789.") == std::string::npos;
  return is_numeric || !RE2::FullMatch(host, kNamePattern) ? "expected a host name or an IP address"
                                                           : "";
}

}  // namespace

std::string parse_host(std::string_view text) {
  std::string host(text);
  absl::AsciiStrToLower(&host);
  strip_delimiters(host, '[', ']');
  if (const std::string_view defect = find_host_defect(host); !defect.empty()) {
    throw Error(sql_state::kInvalidParameterValue, "invalid host \"{:.300}\": {}",
                absl::CHexEscape(std::string(text)), defect);
  }
  return host;
}

std::vector<Host> read_hosts_file(const Path& path) {
  std::string text = read_file(path);
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    throw Error(kConfigFileError, "hosts file \"{}\" is encoded as UTF-16", path.native())
        .with_hint("Save it as UTF-8.");
  }
  absl::StrReplaceAll({{"\xEF\xBB\xBF", ""}, {"\xC2\xA0", " "}, {"\r\n", "\n"}, {"\r", "\n"}},
                      &text);

  std::vector<Host> hosts;
  std::map<std::string, size_t> line_numbers;
  size_t line_number = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    ++line_number;
    const std::string entry(absl::StripAsciiWhitespace(line.substr(0, line.find('#'))));
    if (entry.empty()) {
      continue;
    }
    try {
      const auto& [host, zone] = hosts.emplace_back(parse_entry(entry));
      if (zone.empty() != hosts.front().zone.empty()) {
        throw Error(kConfigFileError, "only one of the hosts \"{}\" and \"{}\" has a zone=NAME",
                    hosts.front().name, host);
      }
      if (const auto [first, is_new] = line_numbers.emplace(host, line_number); !is_new) {
        throw Error(kConfigFileError, "host \"{}\" is already on line {}", host, first->second);
      }
      if (hosts.size() > kMaxHostCount) {
        throw Error(kConfigFileError, "a fleet has at most {} hosts", kMaxHostCount);
      }
    } catch (const Error& error) {
      throw Error(kConfigFileError, "hosts file \"{}\", line {}: {}", path.native(), line_number,
                  error.get_message())
          .with_hint("Write HOST or HOST zone=NAME on each line.");
    }
  }
  if (hosts.empty()) {
    throw Error(kConfigFileError, "hosts file \"{}\" has no host", path.native())
        .with_hint("Write one host name or IP address per line.");
  }
  return hosts;
}

}  // namespace walshift::cli
