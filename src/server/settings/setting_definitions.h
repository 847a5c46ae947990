#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace walshift::server {

// The settings that code refers to. The others are reached by name.
enum class Setting : uint16_t {
  kApplicationName,
  kAuthenticationTimeout,
  kBackgroundScanRate,
  kCheckpointTimeout,
  kClientMinMessages,
  kClusterName,
  kDataDirectory,
  kDatabaseName,
  kDateStyle,
  kDefaultTransactionIsolation,
  kDefaultTransactionReadOnly,
  kEffectiveWalLevel,
  kExtraFloatDigits,
  kIdleInTransactionSessionTimeout,
  kIdleReplicationSlotTimeout,
  kInHotStandby,
  kIntervalStyle,
  kIsSuperuser,
  kLockTimeout,
  kLogMinDurationStatement,
  kLogicalSlotBackfill,
  kLogicalSlotDdlMessages,
  kLogicalSlotScope,  // "cluster" or "local"
  kLogicalSlotShard,
  kMaxConnections,
  kMaxPeerWalKeepSize,
  kMaxReplicationSlots,
  kMaxSlotWalKeepSize,
  kMaxTransactionSize,
  kMaxWalSenders,
  kMaxWalSize,
  kMemoryBudget,
  kPort,
  kRequireSsl,
  kRole,
  kSearchPath,
  kSessionAuthorization,
  kSsl,
  kSslCertFile,
  kSslKeyFile,
  kStatementTimeout,
  kTimeZone,
  kTransactionIsolation,
  kTransactionReadOnly,
  kTransactionSpillThreshold,
  kWalArchiveDirectory,
  kWalSenderTimeout,
  kWorkerThreads,
};

struct SettingValue {
  std::string text;  // As SHOW prints it.
  // 0 or 1 for a boolean, the index for an enum, milliseconds for a duration, bytes for a size.
  int64_t number = 0;

  bool operator==(const SettingValue&) const = default;
};

enum class SettingType { kBoolean, kInteger, kDuration, kSize, kEnum, kString };

enum class SettingContext {
  kInternal,     // Read-only.
  kServer,       // Set in the configuration file or by ALTER SYSTEM, and read at startup.
  kReloadable,   // Also read at each reload.
  kUser,         // Also set by a session.
  kTransaction,  // Set by a session, for one transaction.
};

struct SettingDefinition {
  std::string_view name;
  SettingContext context;
  SettingType type;
  std::string_view default_text;
  std::string_view description;
  // For a duration or size, the unit of a value without one. For an enum, its comma-separated
  // values.
  std::string_view type_argument;
  // In the unit of SettingValue::number.
  int64_t minimum = 0;
  int64_t maximum = std::numeric_limits<int32_t>::max();
  // For a string, validates it and returns its canonical form.
  std::string (*normalize)(std::string_view text) = nullptr;
};

// Indexed by Setting.
std::span<const SettingDefinition> get_setting_definitions();

inline const SettingDefinition& get_definition(Setting setting) {
  return get_setting_definitions()[static_cast<size_t>(setting)];
}

// Returns whether only a superuser may read `setting`.
inline bool is_superuser_only(Setting setting) {
  return setting == Setting::kDataDirectory || setting == Setting::kSslCertFile ||
         setting == Setting::kSslKeyFile || setting == Setting::kWalArchiveDirectory;
}

Setting get_replication_role_setting();

// Throws 42501 if only a superuser may set `name`, unless `is_superuser`.
void check_setting_privilege(std::string_view name, bool is_superuser);

// Names are case-insensitive.
std::optional<Setting> find_setting(std::string_view name);

// Like find_setting, but throws 42704.
Setting resolve_setting(std::string_view name);

// Throws 22023 if `text` is not a valid value of `setting`.
SettingValue parse_setting_value(Setting setting, std::string_view text);

// Returns the schema names in a value of search_path, which may be empty.
std::vector<std::string> parse_search_path(std::string_view text);

// The settings whose values the client receives in ParameterStatus messages.
std::span<const Setting> get_reported_settings();

// Returns `value` as pg_settings shows it: a duration or size is a number without its unit.
std::string format_in_base_unit(Setting setting, const SettingValue& value);

}  // namespace walshift::server
