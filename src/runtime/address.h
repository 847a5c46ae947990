#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace walshift::runtime {

struct Address {
  std::string host;
  uint16_t port = 0;
};

// Parses "host:port" or "[IPv6]:port". Throws 22023.
Address parse_address(std::string_view text);
std::string format_address(const Address& address);

bool is_ip_address(const std::string& host);

// Returns whether `host` is "localhost" or a loopback IP address. Resolves no names.
bool is_loopback_host(const std::string& host);

}  // namespace walshift::runtime
