#include "runtime/address.h"

#include <boost/asio/ip/address.hpp>
#include <charconv>

#include "common/error.h"

namespace walshift::runtime {

Address parse_address(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  if (colon_index != std::string_view::npos && colon_index > 0) {
    std::string_view host = text.substr(0, colon_index);
    if (host.starts_with('[') && host.ends_with(']')) {
      host = host.substr(1, host.size() - 2);
    }
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(text.begin() + colon_index + 1, text.end(), port);
    if (error == std::errc() && end == text.end()) {
      return {std::string(host), port};
    }
  }
  throw Error(sql_state::kInvalidParameterValue, "invalid address \"{}\": expected host:port",
              text);
}

std::string format_address(const Address& address) {
  return address.host.find(':') == std::string::npos
             ? fmt::format("{}:{}", address.host, address.port)
             : fmt::format("[{}]:{}", address.host, address.port);
}

bool is_ip_address(const std::string& host) {
  boost::system::error_code error;
  boost::asio::ip::make_address(host, error);
  return !error && host.find('%') == std::string::npos;
}

bool is_loopback_host(const std::string& host) {
  boost::system::error_code ignored;
  return host == "localhost" || boost::asio::ip::make_address(host, ignored).is_loopback();
}

}  // namespace walshift::runtime
