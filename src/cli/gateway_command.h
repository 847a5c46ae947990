#pragma once

#include <string>
#include <vector>

namespace walshift::cli {

// The options of `walshift gateway`. An empty string is an absent option.
struct GatewayArguments {
  std::string listen_address;
  std::string socket_directory;
  std::vector<std::string> node_addresses;
  std::string authority_path;
  std::string certificate_path;
  std::string key_path;
  std::string http_address;
  bool shares_port = false;
};

// Runs until SIGINT, or until the sessions have drained after SIGTERM.
void run_gateway(const GatewayArguments& arguments);

}  // namespace walshift::cli
