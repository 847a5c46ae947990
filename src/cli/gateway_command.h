#pragma once

#include <string>
#include <vector>

namespace walshift::cli {

// The options of `walshift gateway`. An empty string is an absent option.
struct GatewayArguments {
  std::string listen_address;
  std::vector<std::string> node_addresses;
  std::string authority_path;
  std::string certificate_path;
  std::string key_path;
  std::string http_address;
};

// Runs until SIGTERM or SIGINT.
void run_gateway(const GatewayArguments& arguments);

}  // namespace walshift::cli
