#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "common/scram_verifier.h"
#include "runtime/tls.h"
#include "server/settings/configuration.h"
#include "server/settings/settings.h"

namespace walshift::server {

// The result of one successful read of the node's files.
struct SettingSnapshot {
  Settings values;
  std::map<Setting, Path> source_files;    // Omits the settings that have their built-in default.
  std::set<Setting> pending_restart;       // The files have another value than `values`.
  std::optional<runtime::TlsContext> tls;  // nullopt without a certificate.
  ScramVerifier superuser_verifier;
  std::string superuser_password_hash;  // Unlike the verifier, it is the same on every node.
};

// The node's current settings: the configuration file, overridden by the file that ALTER SYSTEM
// writes. Thread-safe. All methods but the getters block the thread on file I/O.
class SettingService {
 public:
  // Throws F0000 if a file is invalid.
  explicit SettingService(const Path& configuration_path);

  // The configuration file as it was when the process started.
  const Configuration& get_configuration() const { return configuration_; }

  std::shared_ptr<const SettingSnapshot> get_snapshot() const;

  // Never 0, and changes after get_snapshot has changed. Lock-free.
  uint64_t get_version() const { return version_.load(std::memory_order_acquire); }

  // Reads the files again and passes the new values to `apply`, one reload at a time. Throws, with
  // no effect, if a file is invalid.
  void reload_files(const std::function<void(const Settings&)>& apply);

  // Throws if reload_files would.
  void validate_files();

  // ALTER SYSTEM SET, RESET (`text` is nullopt) and RESET ALL. They take effect at the next reload.
  void store_override(std::string_view name, const std::optional<std::string>& text);
  void remove_overrides();

 private:
  Path get_override_path() const;
  SettingTexts read_overrides() const;
  void write_overrides(const SettingTexts& overrides) const;
  std::shared_ptr<SettingSnapshot> make_snapshot(const Configuration& configuration) const;

  const Path configuration_path_;
  const Configuration configuration_;
  const std::string password_salt_;
  std::atomic<uint64_t> version_ = 1;

  std::mutex file_mutex_;  // Taken before snapshot_mutex_.
  mutable std::mutex snapshot_mutex_;
  std::shared_ptr<const SettingSnapshot> snapshot_;
};

}  // namespace walshift::server
