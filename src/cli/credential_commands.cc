#include "cli/credential_commands.h"

#include <set>

#include "cli/cluster_status.h"
#include "cli/directory_guards.h"
#include "common/format_version.h"
#include "runtime/certificate.h"
#include "server/http/credentials.h"
#include "server/settings/credential_files.h"

namespace walshift::cli {
namespace {

constexpr Duration kReloadTimeout = 30s;

enum class Phase { kIdle, kPrepared, kActive };

// The files of one credential. Each step writes last the file that changes the phase.
class Credential {
 public:
  virtual ~Credential() = default;

  virtual Phase read_phase() const = 0;
  virtual void add_next_value() const = 0;
  virtual void activate_next_value() const = 0;
  virtual void remove_previous_value() const = 0;
};

class Secret : public Credential {
 public:
  explicit Secret(Path path) : path_(std::move(path)) {}

  Phase read_phase() const override {
    const std::string next_value = read_next_value();
    if (next_value.empty()) {
      return Phase::kIdle;
    }
    return next_value == server::read_secret_file(path_) ? Phase::kActive : Phase::kPrepared;
  }

  void add_next_value() const override {
    write_file_atomically(server::get_previous_secret_path(path_), read_file(path_));
    write_file_atomically(server::get_next_secret_path(path_), generate_secret() + "\n");
  }

  void activate_next_value() const override {
    write_file_atomically(path_, read_next_value() + "\n");
  }

  void remove_previous_value() const override {
    write_file_atomically(server::get_previous_secret_path(path_), "");
    write_file_atomically(server::get_next_secret_path(path_), "");
  }

 protected:
  std::string read_next_value() const {
    return server::read_optional_secret_file(server::get_next_secret_path(path_));
  }

 private:
  const Path path_;
};

class Password final : public Secret {
 public:
  explicit Password(const NodeLayout& node)
      : Secret(node.configuration.password_file),
        cluster_directory_(node.configuration_path.parent_path()) {}

  void activate_next_value() const override {
    write_passfile(cluster_directory_, read_next_value());
    Secret::activate_next_value();
  }

 private:
  const Path cluster_directory_;
};

class Certificates final : public Credential {
 public:
  explicit Certificates(const NodeLayout& node) : configuration_(node.configuration) {}

  Phase read_phase() const override {
    using server::read_optional_secret_file;
    // A copy of the cluster's directory keeps the subdirectory of a finished rotation.
    const std::string trusted = read_optional_secret_file(runtime::get_authority_path(directory_));
    const std::string next =
        read_optional_secret_file(runtime::get_authority_path(next_directory_));
    if (next.empty() || trusted == next || trusted.find(next) == std::string::npos) {
      return Phase::kIdle;
    }
    return read_optional_secret_file(runtime::get_authority_key_path(directory_)) ==
                   server::read_secret_file(runtime::get_authority_key_path(next_directory_))
               ? Phase::kActive
               : Phase::kPrepared;
  }

  void add_next_value() const override {
    generate_certificates(next_directory_, configuration_);
    const Path path = runtime::get_authority_path(directory_);
    write_file_atomically(
        path, read_file(path) + "\n" + read_file(runtime::get_authority_path(next_directory_)));
  }

  void activate_next_value() const override {
    install_file(runtime::get_private_key_path);
    install_file(runtime::get_certificate_path);
    install_file(runtime::get_authority_key_path);
  }

  void remove_previous_value() const override {
    install_file(runtime::get_authority_path);
    std::filesystem::remove_all(next_directory_);
  }

  bool try_add_host(const std::string& host) const {
    if (read_phase() == Phase::kPrepared) {
      runtime::try_add_certificate_host(next_directory_, host);
    }
    return runtime::try_add_certificate_host(directory_, host);
  }

 private:
  void install_file(Path (*get_path)(const Path&)) const {
    write_file_atomically(get_path(directory_), read_file(get_path(next_directory_)));
  }

  const server::Configuration configuration_;
  const Path directory_ = configuration_.certificate_directory;
  const Path next_directory_ = directory_ / "next";
};

void check_reloadable(const NodeLayout& node, const Json& entry) {
  if (entry["role"] != "down" &&
      entry.value("supported_version", kOldestPeerVersion) < kFormatVersion4) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "{} runs a release that cannot reload its credentials", node.get_qualified_name())
        .with_hint("Upgrade all nodes first.");
  }
}

// One cluster's credentials, with the data directory locked.
class Rotation {
 public:
  Rotation(const Path& data_directory, std::string_view cluster_name)
      : nodes_(select_one_cluster(load_nodes(data_directory), cluster_name)),
        lock_(data_directory) {
    check_file_owners(nodes_);
    const Json status = fetch_status(nodes_);
    for (const NodeLayout& member : nodes_) {
      check_reloadable(member, get_node_entry(status, member));
    }
    const NodeLayout& node = nodes_.front();
    // Without this file, the token would change with the peer secret.
    server::create_monitoring_token_file(node.configuration);
    credentials_[kPeerSecretName] = std::make_unique<Secret>(node.configuration.peer_secret_file);
    credentials_[kPasswordName] = std::make_unique<Password>(node);
    if (!node.configuration.certificate_directory.empty()) {
      credentials_[kCertificatesName] = std::make_unique<Certificates>(node);
    }
  }

  const Credential* get_credential(const std::string& name) const {
    if (!credentials_.contains(name)) {
      throw Error(sql_state::kUndefinedObject, "{} has no {}",
                  nodes_.front().get_short_cluster_name(), name);
    }
    return credentials_.at(name).get();
  }

  std::vector<const Credential*> list_credentials(Phase phase) const {
    std::vector<const Credential*> credentials;
    for (const auto& [name, credential] : credentials_) {
      if (credential->read_phase() == phase) {
        credentials.push_back(credential.get());
      }
    }
    return credentials;
  }

  server::CredentialDigests compute_digests() const {
    return server::compute_credential_digests(nodes_.front().configuration);
  }

  // Throws unless the status of every member has `digest` at `key`.
  void check_members(const char* key, const std::string& digest) const {
    const Json entries = fetch_status(nodes_)["clusters"][0]["nodes"];
    std::set<std::string> names;
    for (const Json& entry : entries) {
      if (entry.value(key, "") != digest) {
        names.insert(entry["name"].get<std::string>());
      }
      for (const Json& member : entry.value("members", Json::array())) {
        if (const auto name = member["name"].get<std::string>();
            find_by_name(entries, name) == nullptr) {
          names.insert(name);
        }
      }
    }
    if (!names.empty()) {
      throw Error(sql_state::kObjectNotInPrerequisiteState,
                  "the previous step is not known to be loaded on {}", fmt::join(names, ", "))
          .with_hint("Every member must be running, and have its configuration file here. " +
                     format_instruction());
    }
  }

  std::string format_instruction() const {
    const Path directory = nodes_.front().configuration_path.parent_path();
    return fmt::format(
        "Copy \"{}\", without node directories, to every other host, and run:\n"
        "  walshift cluster reload --data-directory {} --cluster {}",
        directory.native(), directory.parent_path().native(),
        nodes_.front().get_short_cluster_name());
  }

 private:
  const std::vector<NodeLayout> nodes_;
  const DirectoryLock lock_;
  std::map<std::string, std::unique_ptr<Credential>> credentials_;
};

void reload_node(const NodeLayout& node, const Json& entry) {
  if (entry["role"] == "down") {
    throw Error(sql_state::kConnectionFailure, "{}", entry.value("error", ""));
  }
  check_reloadable(node, entry);
  const std::string target = "/reload";
  const server::HttpResponse response = send_node_request(
      node, {"POST", target, server::sign_request(node.configuration, target, entry["term"])},
      make_deadline(kReloadTimeout));
  if (response.status_code != 200) {
    throw Error(sql_state::kConfigFileError, "{}", response.body);
  }
}

// No step follows --finish, so nothing else would notice a host that still accepts old credentials.
void check_loaded_credentials(const std::vector<NodeLayout>& nodes) {
  const Json status = fetch_status(nodes);
  std::vector<std::string> names;
  for (const NodeLayout& node : nodes) {
    const server::CredentialDigests expected =
        server::compute_credential_digests(node.configuration);
    if (const Json& entry = get_node_entry(status, node);
        entry.value("accepted_credentials", "") != expected.accepted ||
        entry.value("active_credentials", "") != expected.active) {
      names.push_back(node.get_qualified_name());
    }
  }
  if (!names.empty()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "all nodes reloaded, but the credentials differ from this directory's on {}",
                fmt::join(names, ", "))
        .with_hint("Copy the cluster's current directory to every host, and reload again.");
  }
}

}  // namespace

void prepare_rotation(const Path& data_directory, std::string_view cluster_name,
                      const std::vector<std::string>& credential_names) {
  const Rotation rotation(data_directory, cluster_name);
  for (const std::string& name : credential_names) {
    if (rotation.get_credential(name)->read_phase() == Phase::kActive) {
      throw Error(sql_state::kObjectInUse, "the previous rotation of {} is unfinished", name)
          .with_hint("Run the command with --finish first.");
    }
  }
  for (const std::string& name : credential_names) {
    if (const Credential* credential = rotation.get_credential(name);
        credential->read_phase() == Phase::kIdle) {
      credential->add_next_value();
    }
  }
  fmt::print("The files accept the old and the new credentials.\n{}\n",
             rotation.format_instruction());
  if (std::ranges::count(credential_names, std::string_view(kCertificatesName)) > 0) {
    fmt::print("Give the new ca.crt to clients, gateways and monitoring.\n");
  }
  fmt::print("Then continue with --activate.\n");
}

void activate_rotation(const Path& data_directory, std::string_view cluster_name) {
  const Rotation rotation(data_directory, cluster_name);
  const std::vector<const Credential*> credentials = rotation.list_credentials(Phase::kPrepared);
  if (credentials.empty() && rotation.list_credentials(Phase::kActive).empty()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "no rotation is prepared")
        .with_hint("Run the command with --prepare first.");
  }
  rotation.check_members("accepted_credentials", rotation.compute_digests().accepted);
  std::ranges::for_each(credentials, &Credential::activate_next_value);
  fmt::print(
      "The files use the new credentials, and still accept the old ones.\n{}\n"
      "Continue with --finish after 5 minutes, once no client uses an old password.\n",
      rotation.format_instruction());
}

void finish_rotation(const Path& data_directory, std::string_view cluster_name) {
  const Rotation rotation(data_directory, cluster_name);
  if (!rotation.list_credentials(Phase::kPrepared).empty()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "the new credentials are not in use yet")
        .with_hint("Run the command with --activate first.");
  }
  rotation.check_members("active_credentials", rotation.compute_digests().active);
  std::ranges::for_each(rotation.list_credentials(Phase::kActive),
                        &Credential::remove_previous_value);
  fmt::print("The files accept only the current credentials.\n{}\n", rotation.format_instruction());
}

void reload_nodes(const Path& data_directory, std::string_view cluster_name) {
  std::vector<NodeLayout> nodes = load_nodes(data_directory);
  if (!cluster_name.empty()) {
    nodes = select_one_cluster(std::move(nodes), cluster_name);
  }
  const Json status = fetch_status(nodes);
  std::vector<std::string> failures;
  for (const NodeLayout& node : nodes) {
    try {
      reload_node(node, get_node_entry(status, node));
    } catch (const Error& error) {
      failures.push_back(fmt::format("{}: {}", node.get_qualified_name(), error.get_message()));
    }
  }
  if (!failures.empty()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "{} of {} node(s) did not reload:\n{}",
                failures.size(), nodes.size(), fmt::join(failures, "\n"));
  }
  check_loaded_credentials(nodes);
  fmt::print("Reloaded {} node(s).\n", nodes.size());
}

void add_host_to_certificates(const NodeLayout& node) {
  if (!node.configuration.certificate_directory.empty() &&
      !Certificates(node).try_add_host(node.get_host())) {
    fmt::print(
        stderr,
        "walshift: warning: gateways and sslmode=verify-full will refuse {}: member.crt does "
        "not name {}, and the key of its authority is not in ca.key. Replace member.crt, or "
        "run walshift cluster rotate --prepare certificates\n",
        node.get_qualified_name(), node.get_host());
  }
}

}  // namespace walshift::cli
