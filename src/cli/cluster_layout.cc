#include "cli/cluster_layout.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include <algorithm>
#include <set>

#include "cli/directory_guards.h"
#include "cli/placement.h"
#include "common/crypto.h"
#include "common/error.h"
#include "node/initialization_marker.h"
#include "runtime/address.h"
#include "runtime/certificate.h"
#include "server/cluster_creation.h"
#include "server/http/credentials.h"

namespace walshift::cli {
namespace {

namespace fs = std::filesystem;

std::string format_node_name(int index) { return fmt::format("node{}", index + 1); }

// Distinguishes a generated name from those in other data directories.
std::string format_name_suffix(uint64_t system_identifier) {
  return fmt::format("-{:08x}", static_cast<uint32_t>(system_identifier));
}

std::string choose_cluster_name(const ClusterOptions& options, int cluster_index,
                                uint64_t system_identifier) {
  if (options.name.empty()) {
    return fmt::format("cluster{}{}", cluster_index + 1, format_name_suffix(system_identifier));
  }
  return options.cluster_count == 1 ? options.name
                                    : fmt::format("{}-{}", options.name, cluster_index + 1);
}

// Clients get the members' certificate too, unless the settings name another.
void configure_tls(const Path& directory, server::Configuration& configuration) {
  const Path& path = configuration.certificate_directory = "certificates";
  generate_certificates(directory / path, configuration);
  configuration.settings.emplace("ssl_cert_file", runtime::get_certificate_path(path));
  configuration.settings.emplace("ssl_key_file", runtime::get_private_key_path(path));
  configuration.settings.emplace("require_ssl", "on");
}

std::string escape_dsn_value(const std::string& value) {
  return absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"'", "\\'"}, {" ", "\\ "}});
}

void write_cluster_files(const Path& directory, int cluster_index, const ClusterOptions& options,
                         const std::vector<Host>& hosts) {
  const int base_port = options.base_port + cluster_index * kPortsPerCluster;
  write_file_atomically(directory / server::kBasePortFileName, fmt::format("{}\n", base_port));
  write_file_atomically(directory / server::kLayoutVersionFileName, "2\n");
  write_file_atomically(directory / node::kCreationTimeFileName,
                        fmt::format("{}\n", std::time(nullptr)));
  const auto format_address = [&](PortKind kind, int index) {
    const int port = base_port + get_port_offset(kind) + index;
    return runtime::format_address({hosts[index].name, static_cast<uint16_t>(port)});
  };
  const uint64_t system_identifier = generate_random_number() >> 1;  // Clients read it as a bigint.
  server::Configuration configuration{
      .cluster_name = choose_cluster_name(options, cluster_index, system_identifier),
      .system_identifier = system_identifier,
      .password_file = "password",
      .peer_secret_file = "peer_secret",
      .settings = options.settings,
  };
  const std::string password = generate_secret();
  write_file_atomically(directory / configuration.password_file, password + "\n");
  write_passfile(directory, password);
  write_file_atomically(directory / configuration.peer_secret_file, generate_secret() + "\n");

  for (int index = 0; index < options.node_count; ++index) {
    configuration.members.push_back({static_cast<NodeId>(index + 1), format_node_name(index),
                                     format_address(PortKind::kPeer, index), /*upstream=*/"",
                                     hosts[index].zone});
  }
  if (!options.hosts.empty()) {
    configure_tls(directory, configuration);
  }
  if (const auto cascade = choose_cascade(hosts)) {
    configuration.members[cascade->first].upstream = format_node_name(cascade->second);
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

// Returns 0 unless `path` has the name of a cluster's directory.
int parse_cluster_number(const Path& path) {
  int number = 0;
  return RE2::FullMatch(path.filename().native(), R"(cluster(\d{1,4}))", &number) ? number : 0;
}

int get_last_cluster_number(const Path& data_directory) {
  int last_number = 0;
  for (const Path& directory : list_cluster_directories(data_directory)) {
    last_number = std::max(last_number, parse_cluster_number(directory));
  }
  return last_number;
}

// An empty cluster in these directories would be mistaken for the one that the operator meant.
void check_creation_directory(const Path& data_directory) {
  const auto make_error = [&](std::string_view cause) {
    return Error(sql_state::kObjectNotInPrerequisiteState, "cannot create a cluster in \"{}\": {}",
                 data_directory.native(), cause);
  };
  check_directory_owner(data_directory);
  if (const Path path = get_restore_directory(data_directory); fs::exists(path)) {
    throw make_error("a restore into it has not succeeded")
        .with_hint(fmt::format("Repeat walshift backup restore, or delete \"{}\".", path.native()));
  }
  if (fs::exists(data_directory / server::kBasePortFileName) || node::has_data(data_directory)) {
    throw make_error("it is the directory of a cluster, a node or a backup")
        .with_hint("--data-directory is the directory that contains cluster1.");
  }
  if (get_last_cluster_number(data_directory) > 0) {
    return;
  }
  for (const auto& entry : fs::directory_iterator(data_directory)) {
    if (std::error_code error; entry.path().extension() != ".tmp" &&
                               fs::exists(entry.path() / server::kBasePortFileName, error)) {
      throw make_error(fmt::format("\"{}\" is a renamed cluster", entry.path().filename().native()))
          .with_hint("Rename it to cluster1, or move it out of the data directory.");
    }
  }
}

std::vector<NodeLayout> load_cluster_nodes(const Path& directory) {
  std::vector<NodeLayout> nodes;
  for (const auto& file : fs::directory_iterator(directory)) {
    if (const Path path = file.path().lexically_normal(); path.extension() == ".toml") {
      NodeLayout node{path, server::load_configuration(path)};
      if (path.stem() == node.configuration.node_name) {
        nodes.push_back(std::move(node));
      }
    }
  }
  if (nodes.empty()) {
    throw Error(sql_state::kUndefinedFile, "\"{}\" has no file NODE_NAME.toml", directory.native())
        .with_hint("Check that its volume is mounted.");
  }
  return nodes;
}

}  // namespace

std::string generate_secret() { return absl::BytesToHexString(generate_random_bytes(24)); }

void write_passfile(const Path& cluster_directory, const std::string& password) {
  write_file_atomically(cluster_directory / "pgpass",
                        fmt::format("*:*:*:postgres:{}\n",
                                    absl::StrReplaceAll(password, {{"\\", "\\\\"}, {":", "\\:"}})));
}

void generate_certificates(const Path& directory, const server::Configuration& configuration) {
  std::vector<std::string> hosts;
  for (const server::MemberConfiguration& member : configuration.members) {
    hosts.push_back(runtime::parse_address(member.peer_address).host);
  }
  runtime::generate_certificate_directory(
      directory, fmt::format("Walshift {}", configuration.system_identifier), hosts);
}

std::string NodeLayout::get_short_cluster_name() const {
  return configuration.cluster_name.ends_with(format_name_suffix(configuration.system_identifier))
             ? configuration_path.parent_path().filename().string()
             : configuration.cluster_name;
}

bool NodeLayout::is_in_cluster(std::string_view name) const {
  return name == configuration.cluster_name ||
         name == configuration_path.parent_path().filename().native();
}

bool NodeLayout::has_name(std::string_view name) const {
  const size_t slash_index = name.rfind('/');
  return name.substr(slash_index + 1) == configuration.node_name &&
         (slash_index == std::string_view::npos || is_in_cluster(name.substr(0, slash_index)));
}

bool NodeLayout::has_data() const { return node::has_data(configuration.data_directory); }

std::string NodeLayout::get_qualified_name() const {
  return fmt::format("{}/{}", get_short_cluster_name(), configuration.node_name);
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

std::string NodeLayout::format_dsn_with_password() const {
  return format_dsn() +
         " password=" + escape_dsn_value(server::read_secret_file(configuration.password_file));
}

std::vector<Path> create_missing_clusters(const Path& data_directory,
                                          const ClusterOptions& options) {
  if (const int end_port = options.base_port + options.cluster_count * kPortsPerCluster;
      end_port > UINT16_MAX + 1) {
    throw Error(
        sql_state::kInvalidParameterValue,
        "--base-port {} with --clusters {} needs ports up to {}, but the highest port is {}",
        options.base_port, options.cluster_count, end_port - 1, UINT16_MAX);
  }
  create_directories_durably(data_directory);
  const DirectoryLock lock(data_directory);
  // A host of a fleet can lack the clusters that have no node on it.
  const int first_index = get_last_cluster_number(data_directory);
  if (first_index < options.cluster_count) {
    check_creation_directory(data_directory);
  }
  const std::vector<std::vector<Host>> placement = place_clusters(options);
  std::vector<Path> directories;
  const std::string monitoring_token = generate_secret();  // One scrape job serves all clusters.
  for (int index = first_index; index < options.cluster_count; ++index) {
    const std::string name = fmt::format("cluster{}", index + 1);
    const Path temporary_directory = data_directory / (name + ".tmp");
    fs::remove_all(temporary_directory);
    create_directories_durably(temporary_directory);
    fs::permissions(temporary_directory, fs::perms::owner_all);
    write_cluster_files(temporary_directory, index, options, placement[index]);
    write_file_atomically(temporary_directory / server::kMonitoringTokenFileName,
                          monitoring_token + "\n");
    fs::rename(temporary_directory, data_directory / name);
    sync_directory(data_directory);
    directories.push_back(data_directory / name);
  }
  return directories;
}

std::vector<Path> list_cluster_directories(const Path& data_directory) {
  std::vector<Path> directories;
  if (fs::exists(data_directory)) {
    for (const auto& entry : fs::directory_iterator(fs::absolute(data_directory))) {
      if (parse_cluster_number(entry) > 0) {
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

void check_clusters_exist(const Path& data_directory) {
  if (list_cluster_directories(data_directory).empty()) {
    throw Error(sql_state::kUndefinedFile, "no cluster found in \"{}\"", data_directory.native())
        .with_hint(
            "Check --data-directory, and that its volume is mounted. walshift cluster up creates a "
            "new, empty cluster.");
  }
}

void check_file_owners(const std::vector<NodeLayout>& nodes) {
  for (const NodeLayout& node : nodes) {
    check_directory_owner(node.configuration_path.parent_path());
    check_node_directory_owner(node.configuration.data_directory);
  }
}

std::vector<NodeLayout> load_nodes(const Path& data_directory) {
  check_clusters_exist(data_directory);
  std::vector<NodeLayout> nodes;
  std::map<std::string, Path> directories;  // By cluster_name.
  for (const Path& directory : list_cluster_directories(data_directory)) {
    for (NodeLayout& node : load_cluster_nodes(directory)) {
      const std::string& name = node.configuration.cluster_name;
      if (const Path& first = directories.emplace(name, directory).first->second;
          first != directory) {
        throw Error(sql_state::kDuplicateObject, R"("{}" and "{}" both have the cluster_name "{}")",
                    first.native(), directory.native(), name)
            .with_hint("Move the copy out of the data directory.");
      }
      nodes.push_back(std::move(node));
    }
  }
  // Shorter names first puts cluster2 before cluster10.
  std::ranges::sort(nodes, {}, [](const NodeLayout& node) {
    const std::string name = node.get_short_cluster_name();
    return std::tuple(name.size(), name, node.configuration.cluster_name,
                      node.configuration.node_name);
  });
  return nodes;
}

std::vector<NodeLayout> select_nodes(std::vector<NodeLayout> nodes, std::string_view name) {
  std::erase_if(nodes,
                [&](const NodeLayout& node) { return !name.empty() && !node.has_name(name); });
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

std::vector<NodeLayout> select_one_cluster(std::vector<NodeLayout> nodes, std::string_view name) {
  std::erase_if(nodes,
                [&](const NodeLayout& node) { return !name.empty() && !node.is_in_cluster(name); });
  if (nodes.empty()) {
    throw Error(sql_state::kUndefinedObject, "cluster \"{}\" does not exist", name);
  }
  if (nodes.front().configuration.cluster_name != nodes.back().configuration.cluster_name) {
    throw Error(sql_state::kAmbiguousParameter, "the data directory has several clusters")
        .with_hint("Name one with --cluster.");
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
