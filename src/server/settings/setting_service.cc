#include "server/settings/setting_service.h"

#include "common/crypto.h"
#include "common/log.h"
#include "runtime/certificate.h"
#include "runtime/socket.h"
#include "slot/slot.h"

namespace walshift::server {
namespace {

SettingTexts load_optional_setting_file(const Path& path) {
  std::error_code error;
  return std::filesystem::exists(path, error) || error ? load_setting_file(path) : SettingTexts();
}

void assign_node_default(Settings& values, Setting setting, std::string_view text) {
  values.set_node_default(setting, parse_setting_value(setting, text));
}

std::optional<runtime::TlsContext> load_tls_context(const Settings& settings) {
  const std::string& certificate_path = settings.get_text(Setting::kSslCertFile);
  const std::string& key_path = settings.get_text(Setting::kSslKeyFile);
  if (certificate_path.empty() && key_path.empty() &&
      settings.get_number(Setting::kRequireSsl) == 0) {
    return std::nullopt;
  }
  if (certificate_path.empty() || key_path.empty()) {
    throw Error(sql_state::kConfigFileError, "TLS needs both ssl_cert_file and ssl_key_file");
  }
  return runtime::TlsContext(certificate_path, key_path);
}

// Gives the settings that only a restart changes their `current` values, and logs each difference.
void reconcile_snapshot(const Settings& current, SettingSnapshot& next) {
  for (const SettingDefinition& definition : get_setting_definitions()) {
    const Setting setting = resolve_setting(definition.name);
    if (next.values.get_value(setting) == current.get_value(setting)) {
      continue;
    }
    if (definition.context == SettingContext::kServer ||
        (definition.context == SettingContext::kInternal && setting != Setting::kSsl)) {
      log_warning("parameter \"{}\" cannot be changed without restarting the node",
                  definition.name);
      next.values.set_node_default(setting, current.get_value(setting));
      next.pending_restart.insert(setting);
    } else {
      log_info(R"(parameter "{}" changed to "{}")", definition.name, next.values.get_text(setting));
    }
  }
}

// The keys of the configuration file that have no setting and that a reload does not apply.
auto get_startup_keys(const Configuration& configuration) {
  return std::tie(configuration.node_name, configuration.system_identifier,
                  configuration.listen_address, configuration.http_address,
                  configuration.peer_secret_file, configuration.certificate_directory);
}

}  // namespace

SettingService::SettingService(const Path& configuration_path)
    : configuration_path_(std::filesystem::absolute(configuration_path)),
      configuration_(load_configuration(configuration_path)),
      password_salt_(generate_random_bytes(kScramSaltSize)),
      cluster_texts_(load_optional_setting_file(get_cluster_setting_path())),
      snapshot_(make_snapshot(configuration_)),
      peer_secret_(snapshot_->peer_secrets),
      member_tls_(snapshot_->member_tls
                      ? std::make_shared<runtime::TlsContext>(*snapshot_->member_tls)
                      : nullptr) {}

std::shared_ptr<const SettingSnapshot> SettingService::get_snapshot() const {
  const LockGuard lock(snapshot_mutex_);
  return snapshot_;
}

void SettingService::assign_values(const SettingTexts& cluster_texts,
                                   SettingSnapshot& snapshot) const {
  for (const auto& [setting, path] : std::exchange(snapshot.source_files, {})) {
    assign_node_default(snapshot.values, setting, get_definition(setting).default_text);
  }
  for (const auto& [path, texts] : {std::pair(configuration_path_, snapshot.configured_texts),
                                    std::pair(get_cluster_setting_path(), cluster_texts),
                                    std::pair(get_override_path(), snapshot.override_texts)}) {
    for (const auto& [name, text] : texts) {
      const Setting setting = resolve_setting(name);
      assign_node_default(snapshot.values, setting,
                          resolve_setting_path(setting, text, configuration_path_.parent_path()));
      snapshot.source_files[setting] = path;
    }
  }
}

std::shared_ptr<SettingSnapshot> SettingService::make_snapshot(Configuration configuration) const {
  auto snapshot = std::make_shared<SettingSnapshot>();
  snapshot->configured_texts = configuration.settings;
  snapshot->override_texts = load_optional_setting_file(get_override_path());
  assign_values(cluster_texts_, *snapshot);

  // Only a restart changes these paths.
  configuration.peer_secret_file = configuration_.peer_secret_file;
  configuration.certificate_directory = configuration_.certificate_directory;
  // First, so that a concurrent copy of the files never leaves a newer digest than credentials.
  snapshot->credential_digests = compute_credential_digests(configuration);
  snapshot->tls = load_tls_context(snapshot->values);
  snapshot->member_tls = runtime::load_certificate_directory(configuration.certificate_directory);
  snapshot->peer_secrets = read_peer_secrets(configuration);
  for (const std::string& password : read_secret_values(configuration.password_file)) {
    snapshot->superuser_verifiers.push_back(make_scram_verifier(password, password_salt_));
    snapshot->superuser_password_hashes.push_back(compute_sha256(password));
  }

  const auto assign_text = std::bind_front(assign_node_default, std::ref(snapshot->values));
  assign_text(Setting::kClusterName, configuration.cluster_name);
  assign_text(Setting::kDataDirectory, configuration.data_directory.string());
  assign_text(Setting::kMaxReplicationSlots, std::to_string(slot::kMaxSlotCount));
  assign_text(Setting::kPort,
              std::to_string(runtime::parse_address(configuration.listen_address).port));
  assign_text(Setting::kSsl, snapshot->tls ? "on" : "off");
  return snapshot;
}

void SettingService::reload_files(const std::function<void(const Settings&)>& apply) {
  const LockGuard file_lock(file_mutex_);
  const Configuration configuration = load_configuration(configuration_path_);
  const std::shared_ptr<SettingSnapshot> snapshot = make_snapshot(configuration);
  reconcile_snapshot(get_snapshot()->values, *snapshot);
  if (get_startup_keys(configuration) != get_startup_keys(configuration_)) {
    log_warning(
        "node_name, system_identifier, listen_address, http_address, peer_secret_file and "
        "certificate_directory cannot be "
        "changed without restarting the node");
  }
  apply(snapshot->values);
  peer_secret_.replace_values(snapshot->peer_secrets);
  if (member_tls_ != nullptr) {
    *member_tls_ = *snapshot->member_tls;
  }
  publish_snapshot(snapshot);
  log_info("reloaded the configuration");
}

void SettingService::update_cluster_settings(const SettingTexts& texts,
                                             const std::function<void(const Settings&)>& apply) {
  const LockGuard file_lock(file_mutex_);
  if (texts == cluster_texts_) {
    return;
  }
  const auto snapshot = std::make_shared<SettingSnapshot>(*get_snapshot());
  snapshot->pending_restart.clear();
  assign_values(texts, *snapshot);
  write_file_atomically(get_cluster_setting_path(),
                        "# A copy of walshift_cluster_settings, which the node overwrites.\n" +
                            format_setting_file(texts));
  reconcile_snapshot(get_snapshot()->values, *snapshot);
  apply(snapshot->values);
  cluster_texts_ = texts;
  publish_snapshot(snapshot);
}

void SettingService::publish_snapshot(std::shared_ptr<const SettingSnapshot> snapshot) {
  {
    const LockGuard lock(snapshot_mutex_);
    snapshot_.swap(snapshot);
  }
  ++version_;
}

void SettingService::validate_files() {
  const LockGuard lock(file_mutex_);
  make_snapshot(load_configuration(configuration_path_));
}

Path SettingService::get_override_path() const {
  return configuration_.data_directory / "settings.auto.toml";
}

Path SettingService::get_cluster_setting_path() const {
  return configuration_.data_directory / "settings.cluster.toml";
}

void SettingService::write_overrides(const SettingTexts& overrides) const {
  write_file_atomically(get_override_path(),
                        "# ALTER SYSTEM overwrites this file.\n" + format_setting_file(overrides));
}

void SettingService::store_override(std::string_view name, const std::optional<std::string>& text) {
  const SettingDefinition& definition = get_definition(resolve_setting(name));
  validate_setting(name, text ? *text : definition.default_text);
  const LockGuard lock(file_mutex_);
  SettingTexts overrides = load_optional_setting_file(get_override_path());
  overrides.erase(std::string(definition.name));
  if (text) {
    overrides.emplace(definition.name, *text);
  }
  write_overrides(overrides);
}

void SettingService::remove_overrides() {
  const LockGuard lock(file_mutex_);
  write_overrides({});
}

}  // namespace walshift::server
