#include "cli/cluster_layout.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "common/crypto.h"
#include "common/error.h"
#include "runtime/address.h"
#include "runtime/certificate.h"
#include "server/cluster_creation.h"
#include "server/http/credentials.h"

namespace walshift::cli {
namespace {

namespace fs = std::filesystem;

// With at least this many nodes, the last one cascades from the one before it.
constexpr int kMinCascadingNodeCount = 4;

std::string format_node_name(int index) { return fmt::format("node{}", index + 1); }

// Assigns nodes to hosts round-robin. Whenever a cluster ends on the last host, the sequence
// shifts by one, so that the first primaries are spread evenly too.
std::string choose_host(const ClusterOptions& options, int cluster_index, int node_index) {
  if (options.hosts.empty()) {
    return "127.0.0.1";
  }
  const int host_count = static_cast<int>(options.hosts.size());
  const int first_index = cluster_index * options.node_count;
  const int shift = first_index / std::lcm(options.node_count, host_count);
  return options.hosts[(first_index + shift + node_index) % host_count];
}

std::string generate_secret() { return absl::BytesToHexString(generate_random_bytes(24)); }

// Clients get the members' certificate too, unless the settings name another.
void configure_tls(const Path& directory, server::Configuration& configuration) {
  std::vector<std::string> hosts;
  for (const server::MemberConfiguration& member : configuration.members) {
    hosts.push_back(runtime::parse_address(member.peer_address).host);
  }
  const Path& path = configuration.certificate_directory = "certificates";
  runtime::generate_certificate_directory(
      directory / path,
      fmt::format("Walshift {} {}", configuration.cluster_name, configuration.system_identifier),
      hosts);
  configuration.settings.emplace("ssl_cert_file", runtime::get_certificate_path(path));
  configuration.settings.emplace("ssl_key_file", runtime::get_private_key_path(path));
  configuration.settings.emplace("require_ssl", "on");
}

std::string escape_dsn_value(const std::string& value) {
  return absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"'", "\\'"}, {" ", "\\ "}});
}

void write_cluster_files(const Path& directory, const std::string& name, int cluster_index,
                         const ClusterOptions& options) {
  const int base_port = options.base_port + cluster_index * kPortsPerCluster;
  write_file_atomically(directory / server::kBasePortFileName, fmt::format("{}\n", base_port));
  write_file_atomically(directory / server::kLayoutVersionFileName, "2\n");
  const auto format_address = [&](PortKind kind, int index) {
    const int port = base_port + get_port_offset(kind) + index;
    return runtime::format_address(
        {choose_host(options, cluster_index, index), static_cast<uint16_t>(port)});
  };
  server::Configuration configuration{
      .cluster_name = name,
      // Clients read it as a bigint.
      .system_identifier = generate_random_number() >> 1,
      .password_file = "password",
      .peer_secret_file = "peer_secret",
      .settings = options.settings,
  };
  const std::string password = generate_secret();
  write_file_atomically(directory / configuration.password_file, password + "\n");
  write_file_atomically(directory / "pgpass", fmt::format("*:*:*:postgres:{}\n", password));
  write_file_atomically(directory / configuration.peer_secret_file, generate_secret() + "\n");

  for (int index = 0; index < options.node_count; ++index) {
    configuration.members.push_back({static_cast<NodeId>(index + 1), format_node_name(index),
                                     format_address(PortKind::kPeer, index)});
  }
  if (!options.hosts.empty()) {
    configure_tls(directory, configuration);
  }
  if (options.node_count >= kMinCascadingNodeCount) {
    configuration.members.back().upstream = format_node_name(options.node_count - 2);
  }
  for (int index = 0; index < options.node_count; ++index) {
    configuration.node_name = format_node_name(index);
    configuration.data_directory = configuration.node_name;
    configuration.listen_address = format_address(PortKind::kClient, index);
    configuration.http_address = format_address(PortKind::kHttp, index);
    write_file_atomically(directory / (configuration.node_name + ".toml"),
                          server::format_configuration(configuration));
  }
}

}  // namespace

std::string NodeLayout::get_qualified_name() const {
  return fmt::format("{}/{}", configuration.cluster_name, configuration.node_name);
}

std::string NodeLayout::get_host() const {
  return runtime::parse_address(configuration.listen_address).host;
}

int NodeLayout::read_base_port() const {
  const Path path = configuration_path.parent_path() / server::kBasePortFileName;
  int port = 0;
  if (!absl::SimpleAtoi(read_file(path), &port)) {
    throw Error(sql_state::kConfigFileError, "\"{}\" must contain a port number", path.native());
  }
  return port;
}

std::string NodeLayout::format_dsn() const {
  const runtime::Address address = runtime::parse_address(configuration.listen_address);
  std::string dsn =
      fmt::format("host={} port={} user=postgres dbname=postgres passfile={}", address.host,
                  address.port, escape_dsn_value(configuration_path.parent_path() / "pgpass"));
  const Path& directory = configuration.certificate_directory;
  const auto certificate = configuration.settings.find("ssl_cert_file");
  if (directory.empty() || certificate == configuration.settings.end() ||
      certificate->second.empty()) {
    return dsn;
  }
  // The authority of a certificate that the operator has supplied is unknown.
  if (fs::weakly_canonical(certificate->second) != runtime::get_certificate_path(directory)) {
    return dsn + " sslmode=require";
  }
  return dsn + " sslmode=verify-ca sslrootcert=" +
         escape_dsn_value(runtime::get_authority_path(directory));
}

void create_missing_clusters(const Path& data_directory, const ClusterOptions& options) {
  if (const int end_port = options.base_port + options.cluster_count * kPortsPerCluster;
      end_port > UINT16_MAX + 1) {
    throw Error(
        sql_state::kInvalidParameterValue,
        "--base-port {} with --clusters {} needs ports up to {}, but the highest port is {}",
        options.base_port, options.cluster_count, end_port - 1, UINT16_MAX);
  }
  const std::string monitoring_token = generate_secret();  // One scrape job serves all clusters.
  for (int index = 0; index < options.cluster_count; ++index) {
    const std::string name = fmt::format("cluster{}", index + 1);
    if (fs::exists(data_directory / name)) {
      continue;
    }
    const Path temporary_directory = data_directory / (name + ".tmp");
    fs::remove_all(temporary_directory);
    create_directories_durably(temporary_directory);
    fs::permissions(temporary_directory, fs::perms::owner_all);
    write_cluster_files(temporary_directory, name, index, options);
    write_file_atomically(temporary_directory / server::kMonitoringTokenFileName,
                          monitoring_token + "\n");
    fs::rename(temporary_directory, data_directory / name);
    sync_directory(data_directory);
  }
}

std::vector<Path> list_cluster_directories(const Path& data_directory) {
  std::vector<Path> directories;
  if (fs::exists(data_directory)) {
    for (const auto& entry : fs::directory_iterator(fs::absolute(data_directory))) {
      const std::string name = entry.path().filename();
      if (entry.is_directory() && name.starts_with("cluster") && !name.ends_with(".tmp")) {
        directories.push_back(entry.path());
      }
    }
  }
  return directories;
}

void check_no_clusters(const Path& data_directory) {
  if (!list_cluster_directories(data_directory).empty()) {
    throw Error(sql_state::kDuplicateObject, "\"{}\" already has clusters", data_directory.native())
        .with_hint("Use another --data-directory.");
  }
}

std::vector<NodeLayout> load_nodes(const Path& data_directory) {
  std::vector<NodeLayout> nodes;
  for (const Path& cluster : list_cluster_directories(data_directory)) {
    for (const auto& file : fs::directory_iterator(cluster)) {
      if (file.path().extension() == ".toml") {
        const Path path = file.path().lexically_normal();
        nodes.push_back({path, server::load_configuration(path)});
      }
    }
  }
  if (nodes.empty()) {
    throw Error(sql_state::kUndefinedFile, "no cluster found in \"{}\"", data_directory.native())
        .with_hint("Create one with: walshift cluster up --data-directory DIRECTORY");
  }
  // Shorter names first puts cluster2 before cluster10.
  std::ranges::sort(nodes, {}, [](const NodeLayout& node) {
    return std::pair(node.configuration.cluster_name.size(), node.get_qualified_name());
  });
  return nodes;
}

std::vector<NodeLayout> select_nodes(std::vector<NodeLayout> nodes, std::string_view name) {
  std::erase_if(nodes, [&](const NodeLayout& node) {
    return !name.empty() && name != node.configuration.node_name &&
           name != node.get_qualified_name();
  });
  if (nodes.empty()) {
    throw Error(sql_state::kUndefinedObject, "node \"{}\" does not exist", name)
        .with_hint("walshift cluster status lists the nodes.");
  }
  return nodes;
}

NodeLayout select_one_node(const Path& data_directory, std::string_view node_name) {
  const std::vector<NodeLayout> nodes = select_nodes(load_nodes(data_directory), node_name);
  if (nodes.size() > 1) {
    throw Error(sql_state::kAmbiguousParameter, "node name \"{}\" matches {} nodes", node_name,
                nodes.size())
        .with_hint(
            fmt::format("Name the cluster too, as in {}.", nodes.front().get_qualified_name()));
  }
  return nodes.front();
}

std::vector<NodeLayout> select_host_nodes(std::vector<NodeLayout> nodes, std::string_view host) {
  std::erase_if(nodes,
                [&](const NodeLayout& node) { return !host.empty() && node.get_host() != host; });
  if (nodes.empty()) {
    throw Error(sql_state::kUndefinedObject, "no node is on host \"{}\"", host)
        .with_hint("Write --host as in the ADDRESS column of walshift cluster status.");
  }
  return nodes;
}

std::vector<NodeLayout> select_cluster_members(std::vector<NodeLayout> nodes,
                                               const std::vector<NodeLayout>& selected_nodes) {
  std::set<std::string> cluster_names;
  for (const NodeLayout& node : selected_nodes) {
    cluster_names.insert(node.configuration.cluster_name);
  }
  std::erase_if(nodes, [&](const NodeLayout& node) {
    return !cluster_names.contains(node.configuration.cluster_name);
  });
  return nodes;
}

bool update_settings(const NodeLayout& node, const std::map<std::string, std::string>& settings) {
  server::Configuration configuration = node.configuration;
  for (const auto& [name, value] : settings) {
    configuration.settings[name] = value;
  }
  if (configuration == node.configuration) {
    return false;
  }
  save_node({node.configuration_path, std::move(configuration)});
  return true;
}

void save_node(NodeLayout node) {
  // Relative paths let the operator move or copy the cluster's directory.
  const Path directory = node.configuration_path.parent_path();
  const auto make_relative = [&](const Path& path) {
    for (const Path& base : {directory, fs::canonical(directory)}) {
      if (path.native().starts_with((base / "").native())) {
        return path.lexically_relative(base);
      }
    }
    return path;
  };
  server::Configuration& configuration = node.configuration;
  for (Path* path : {&configuration.data_directory, &configuration.password_file,
                     &configuration.peer_secret_file, &configuration.certificate_directory}) {
    *path = make_relative(*path);
  }
  for (auto& [name, value] : configuration.settings) {
    value = make_relative(value);
  }
  write_file_atomically(node.configuration_path, server::format_configuration(configuration));
}

}  // namespace walshift::cli
