#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "common/mutex.h"
#include "common/rotating_secret.h"
#include "common/scram_verifier.h"
#include "runtime/tls.h"
#include "server/settings/configuration.h"
#include "server/settings/credential_files.h"
#include "server/settings/settings.h"

namespace walshift::server {

// The result of one successful read of the node's files.
struct SettingSnapshot {
  Settings values;
  std::map<Setting, Path> source_files;    // Omits the settings that have their built-in default.
  std::set<Setting> pending_restart;       // The files have another value than `values`.
  std::optional<runtime::TlsContext> tls;  // nullopt without a certificate.
  SettingTexts configured_texts;           // From the configuration file.
  SettingTexts override_texts;             // From ALTER SYSTEM.

  std::vector<ScramVerifier> superuser_verifiers;  // Several during a rotation, with one salt.
  std::vector<std::string> peer_secrets;
  std::shared_ptr<const runtime::TlsContext> member_tls;
  CredentialDigests credential_digests;
  // In the order of the verifiers. Unlike those, they are the same on every node.
  std::vector<std::string> superuser_password_hashes;
};

// The node's current settings: the configuration file, overridden by the cluster's settings, and
// those by ALTER SYSTEM. Thread-safe. All methods but the getters block the thread on file I/O.
class SettingService {
 public:
  // Throws F0000 if a file is invalid.
  explicit SettingService(const Path& configuration_path);

  // The configuration file as it was when the process started.
  const Configuration& get_configuration() const { return configuration_; }

  std::shared_ptr<const SettingSnapshot> get_snapshot() const;

  // Both results follow later reloads. The second is null without a certificate_directory.
  RotatingSecret get_peer_secret() const { return peer_secret_; }
  std::shared_ptr<const runtime::TlsContext> get_member_tls() const { return member_tls_; }

  // Never 0, and changes after get_snapshot has changed. Lock-free.
  uint64_t get_version() const { return version_.load(std::memory_order_acquire); }

  // Reads the files again and passes the new values to `apply`, one reload at a time. Throws, with
  // no effect, if a file is invalid.
  void reload_files(const std::function<void(const Settings&)>& apply);

  // Like reload_files, if the cluster's settings differ from `texts`, but reads no file. Saves
  // them for the next start, which needs them before it has recovered the row store.
  void update_cluster_settings(const SettingTexts& texts,
                               const std::function<void(const Settings&)>& apply);

  // Throws if reload_files would.
  void validate_files();

  // ALTER SYSTEM SET, RESET (`text` is nullopt) and RESET ALL. They take effect at the next reload.
  void store_override(std::string_view name, const std::optional<std::string>& text);
  void remove_overrides();

 private:
  Path get_override_path() const;
  Path get_cluster_setting_path() const;
  void write_overrides(const SettingTexts& overrides) const REQUIRES(file_mutex_);
  void assign_values(const SettingTexts& cluster_texts, SettingSnapshot& snapshot) const;
  std::shared_ptr<SettingSnapshot> make_snapshot(Configuration configuration) const
      REQUIRES(file_mutex_);
  void publish_snapshot(std::shared_ptr<const SettingSnapshot> snapshot);

  const Path configuration_path_;
  const Configuration configuration_;
  const std::string password_salt_;
  std::atomic<uint64_t> version_ = 1;

  Mutex file_mutex_;  // Taken before snapshot_mutex_.
  SettingTexts cluster_texts_ GUARDED_BY(file_mutex_);
  mutable Mutex snapshot_mutex_;
  std::shared_ptr<const SettingSnapshot> snapshot_ GUARDED_BY(snapshot_mutex_);

  RotatingSecret peer_secret_;
  const std::shared_ptr<runtime::TlsContext> member_tls_;
};

}  // namespace walshift::server
