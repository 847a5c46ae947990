#pragma once

#include <string>
#include <vector>

#include "common/file.h"

namespace walshift::cli {

inline constexpr size_t kMaxHostCount = 1000;

struct Host {
  std::string name;
  std::string zone;  // Empty if it has none.
};

// Returns a host name in lower case, or an IP address without brackets. Throws 22023 if `text` is
// neither.
std::string parse_host(std::string_view text);

// Reads a file whose lines are all "HOST" or all "HOST zone=NAME", optionally quoted, with "#"
// comments. Throws F0000 with the line number and the cause.
std::vector<Host> read_hosts_file(const Path& path);

}  // namespace walshift::cli
