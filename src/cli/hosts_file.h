#pragma once

#include <string>
#include <vector>

#include "common/file.h"

namespace walshift::cli {

inline constexpr size_t kMaxHostCount = 1000;

// Returns a host name in lower case, or an IP address without brackets. Throws 22023 if `text` is
// neither.
std::string parse_host(std::string_view text);

// Reads a file with one host per line, optionally quoted, and "#" comments. Throws F0000 with the
// line number and the cause.
std::vector<std::string> read_hosts_file(const Path& path);

}  // namespace walshift::cli
