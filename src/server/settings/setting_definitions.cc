#include "server/settings/setting_definitions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "common/error.h"
#include "slot/shard.h"
#include "types/datetime_style.h"
#include "types/identifier.h"
#include "types/text.h"
#include "types/time_zone.h"

namespace walshift::server {
namespace {

using enum SettingContext;
using enum SettingType;

constexpr int64_t kMebibyte = 1 << 20;
constexpr int64_t kMaxSize = int64_t{1} << 60;

std::string normalize_application_name(std::string_view text) {
  std::string name(text.substr(0, types::kMaxNameSize));
  std::ranges::replace_if(
      name, [](char character) { return !absl::ascii_isprint(character); }, '?');
  return name;
}

// SQL_ASCII requests no conversion, so both names mean UTF-8 on the wire.
std::string normalize_client_encoding(std::string_view text) {
  const std::string name = absl::StrReplaceAll(absl::AsciiStrToUpper(std::string(text)),
                                               {{"-", ""}, {"_", ""}, {"'", ""}});
  if (name == "SQLASCII") {
    return "SQL_ASCII";
  }
  if (name != "UTF8" && name != "UNICODE") {
    throw_unsupported(fmt::format("client_encoding \"{}\"", text));
  }
  return "UTF8";
}

std::string normalize_database_name(std::string_view text) {
  types::check_utf8(text);
  if (text.empty() || text.size() > types::kMaxNameSize) {
    throw Error(sql_state::kInvalidParameterValue, "database_name must have 1 to {} bytes, not {}",
                types::kMaxNameSize, text.size());
  }
  return std::string(text);
}

std::string normalize_tablespace(std::string_view text) {
  if (!text.empty() && text != "pg_default") {
    throw_unsupported(fmt::format("tablespace \"{}\"", text));
  }
  return std::string(text);
}

std::string normalize_date_style(std::string_view text) {
  return types::format_date_style(types::parse_date_style(text));
}

std::string normalize_shard(std::string_view text) {
  return slot::format_shard(slot::parse_shard(text));
}

std::string normalize_search_path(std::string_view text) {
  types::check_utf8(text);
  parse_search_path(text);
  return std::string(text);
}

std::string normalize_time_zone(std::string_view text) {
  if (!types::TimeZone::parse_setting(text)) {
    throw Error(sql_state::kInvalidParameterValue,
                R"(invalid value for parameter "TimeZone": "{}")", text);
  }
  return types::TimeZone::normalize_setting(text);
}

// An enum value after "|" exists in PostgreSQL and is refused with 0A000.
constexpr SettingDefinition kDefinitions[] = {
    // In the order of Setting.
    {"application_name", kUser, kString, "", "Name of the client in views.", "", 0, 0,
     normalize_application_name},
    {"authentication_timeout", kReloadable, kDuration, "1min",
     "Time limit of the client handshake.", "s", 1000},
    {"background_scan_rate", kReloadable, kSize, "8MB",
     "Stored data per second whose checksums the node verifies; 0 is off.", "MB", 0, kMaxSize},
    {"checkpoint_timeout", kReloadable, kDuration, "5min", "Maximum time between checkpoints.", "s",
     1000},
    {"client_min_messages", kUser, kEnum, "notice", "Lowest severity sent to the client.",
     "debug5,debug4,debug3,debug2,debug1,log,notice,warning,error"},
    {"cluster_name", kInternal, kString, "", "Name of the cluster."},
    {"data_directory", kInternal, kString, "", "Data directory of the node."},
    {"database_name", kServer, kString, "postgres", "Name of the cluster's database.", "", 0, 0,
     normalize_database_name},
    {"DateStyle", kUser, kString, "ISO, MDY", "Format of dates and times.", "", 0, 0,
     normalize_date_style},
    {"default_transaction_isolation", kUser, kEnum, "read committed",
     "Isolation level of new transactions.",
     "read uncommitted,read committed,repeatable read|serializable"},
    {"default_transaction_read_only", kUser, kBoolean, "off", "Makes new transactions read-only."},
    {"effective_wal_level", kInternal, kEnum, "replica", "Current level of the WAL.",
     "replica,logical"},
    {"extra_float_digits", kUser, kInteger, "1", "Digits of floating-point output.", "", -15, 3},
    {"idle_in_transaction_session_timeout", kUser, kDuration, "0",
     "Time limit of an idle transaction.", "ms"},
    {"idle_replication_slot_timeout", kReloadable, kDuration, "0",
     "Inactive time after which a slot is invalidated.", "s", 0, kMaxSize / 1'000'000},
    {"in_hot_standby", kInternal, kBoolean, "off", "Whether the node is a standby."},
    {"IntervalStyle", kUser, kEnum, "postgres", "Format of intervals.",
     "postgres,postgres_verbose,sql_standard,iso_8601"},
    {"is_superuser", kInternal, kBoolean, "on", "Whether the user is a superuser."},
    {"lock_timeout", kUser, kDuration, "0", "Time limit of a lock wait.", "ms"},
    {"log_min_duration_statement", kReloadable, kDuration, "-1",
     "Duration from which a statement is logged; -1 is off.", "ms", -1},
    {"logical_slot_backfill", kUser, kBoolean, "off",
     "Makes new logical slots deliver the existing rows too."},
    {"logical_slot_ddl_messages", kUser, kBoolean, "off",
     "Makes new logical slots deliver a message for each schema change."},
    {"logical_slot_scope", kUser, kEnum, "cluster", "Scope of new logical slots.", "cluster,local"},
    {"logical_slot_shard", kUser, kString, "",
     "The shard INDEX/COUNT of the rows that new logical slots deliver.", "", 0, 0,
     normalize_shard},
    {"max_connections", kReloadable, kInteger, "10000", "Maximum number of sessions.", "", 1},
    {"max_peer_wal_keep_size", kReloadable, kSize, "-1",
     "Maximum WAL retained for a member that lags; with -1, only disk space limits it.", "MB", -1,
     kMaxSize},
    {"max_replication_slots", kInternal, kInteger, "0", "Maximum number of slots."},
    {"max_slot_wal_keep_size", kReloadable, kSize, "-1", "Maximum WAL that a slot retains.", "MB",
     -1, kMaxSize},
    {"max_transaction_size", kReloadable, kSize, "256GB",
     "Maximum size of the changes and row locks that a transaction moves to disk.", "MB", kMebibyte,
     kMaxSize},
    {"max_wal_senders", kInternal, kInteger, "0",
     "Maximum number of consumers, which is max_connections."},
    {"max_wal_size", kReloadable, kSize, "256MB", "WAL growth that starts a checkpoint.", "MB",
     kMebibyte, kMaxSize},
    {"memory_budget", kServer, kSize, "0",
     "Memory for caches, write sets, sorts and buffers; 0 is a quarter of the machine's.", "MB", 0,
     kMaxSize},
    {"port", kInternal, kInteger, "0", "TCP port for clients."},
    {"require_ssl", kReloadable, kBoolean, "off", "Refuses clients that do not use TLS."},
    {"role", kUser, kString, "none", "Current role."},
    {"search_path", kUser, kString, "\"$user\", public", "Schemas for unqualified names.", "", 0, 0,
     normalize_search_path},
    {"session_authorization", kInternal, kString, "postgres", "User of the session."},
    {"ssl", kInternal, kBoolean, "off", "Whether clients can use TLS."},
    {"ssl_cert_file", kReloadable, kString, "", "PEM file of the server's certificate chain."},
    {"ssl_key_file", kReloadable, kString, "", "PEM file of the server's private key."},
    {"statement_timeout", kUser, kDuration, "0", "Time limit of a statement.", "ms"},
    {"TimeZone", kUser, kString, "UTC", "Time zone of timestamp input and output.", "", 0, 0,
     normalize_time_zone},
    {"transaction_isolation", kTransaction, kEnum, "read committed",
     "Isolation level of the current transaction.",
     "read uncommitted,read committed,repeatable read,serializable"},
    {"transaction_read_only", kTransaction, kBoolean, "off",
     "Whether the current transaction is read-only."},
    {"transaction_spill_threshold", kReloadable, kSize, "8MB",
     "Memory above which a transaction moves its changes and row locks to disk.", "kB", 1024,
     256 * kMebibyte},
    {"wal_archive_directory", kReloadable, kString, "",
     "Directory that receives the committed WAL."},
    {"wal_sender_timeout", kUser, kDuration, "1min",
     "Time after which an unresponsive consumer is disconnected.", "ms"},
    {"worker_threads", kReloadable, kInteger, "0",
     "Maximum threads for sessions; 0 is one per core.", "", 0, 1024},

    {"block_size", kInternal, kInteger, "8192", "Bytes of a block in a ctid range."},
    {"bytea_output", kUser, kEnum, "hex", "Output format of bytea.", "hex|escape"},
    {"check_function_bodies", kUser, kBoolean, "on", "Whether CREATE FUNCTION validates the body."},
    {"client_encoding", kUser, kString, "UTF8", "Encoding of the client.", "", 0, 0,
     normalize_client_encoding},
    {"data_directory_mode", kInternal, kString, "0700", "Permissions of the data directory."},
    {"default_table_access_method", kUser, kEnum, "heap", "Access method of new tables.", "heap"},
    {"default_tablespace", kUser, kString, "", "Tablespace of new tables.", "", 0, 0,
     normalize_tablespace},
    {"default_transaction_deferrable", kUser, kBoolean, "off",
     "No effect: every snapshot is safe."},
    {"hot_standby", kInternal, kBoolean, "on", "Whether a standby answers queries."},
    {"hot_standby_feedback", kInternal, kBoolean, "on",
     "Whether a standby keeps what its queries and slots need."},
    {"idle_session_timeout", kUser, kDuration, "0",
     "Time limit of an idle session; only 0 is accepted.", "ms", 0, 0},
    {"integer_datetimes", kInternal, kBoolean, "on", "Whether timestamps are integers."},
    {"jit", kUser, kBoolean, "off", "No effect: plans are never compiled."},
    {"max_identifier_length", kInternal, kInteger, "63", "Maximum bytes of an identifier."},
    {"max_index_keys", kInternal, kInteger, "32", "Maximum columns of an index."},
    {"password_encryption", kUser, kEnum, "scram-sha-256", "Algorithm for stored passwords.",
     "scram-sha-256|md5"},
    {"row_security", kUser, kBoolean, "on", "If off, hidden rows are an error."},
    {"server_encoding", kInternal, kString, "UTF8", "Encoding of the database."},
    {"server_version", kInternal, kString, "18.0", "Compatible PostgreSQL version."},
    {"server_version_num", kInternal, kInteger, "180000", "server_version as an integer."},
    {"session_replication_role", kUser, kEnum, "origin",
     "Selects the triggers that fire; replica also turns off foreign keys.",
     "origin,replica,local"},
    {"standard_conforming_strings", kUser, kBoolean, "on",
     "Whether a backslash in a string is literal.", "", 1},
    {"synchronize_seqscans", kUser, kBoolean, "off", "No effect: a scan starts at the first row."},
    {"synchronous_commit", kUser, kEnum, "on", "No effect: every commit waits for a quorum.",
     "local,remote_write,on,off|remote_apply"},
    {"tcp_keepalives_count", kUser, kInteger, "0", "No effect: the node detects dead clients."},
    {"tcp_keepalives_idle", kUser, kDuration, "0", "No effect: the node detects dead clients.",
     "s"},
    {"tcp_keepalives_interval", kUser, kDuration, "0", "No effect: the node detects dead clients.",
     "s"},
    {"track_io_timing", kInternal, kBoolean, "off",
     "Whether pg_stat_database times reads and writes."},
    {"transaction_deferrable", kTransaction, kBoolean, "off", "No effect: every snapshot is safe."},
    {"transaction_timeout", kUser, kDuration, "0",
     "Time limit of a transaction; only 0 is accepted.", "ms", 0, 0},
    {"wal_level", kInternal, kEnum, "logical", "Highest level available without a restart.",
     "logical"},
    {"wal_segment_size", kInternal, kSize, "16MB", "Usual size of a WAL file.", "B"},
    {"xmloption", kUser, kEnum, "content", "No effect: there is no xml type.", "content,document"},
};

}  // namespace

std::span<const SettingDefinition> get_setting_definitions() { return kDefinitions; }

std::optional<Setting> find_setting(std::string_view name) {
  for (const SettingDefinition& definition : kDefinitions) {
    if (std::ranges::equal(name, definition.name, {}, absl::ascii_tolower, absl::ascii_tolower)) {
      return static_cast<Setting>(&definition - kDefinitions);
    }
  }
  return std::nullopt;
}

Setting resolve_setting(std::string_view name) {
  if (const std::optional<Setting> setting = find_setting(name)) {
    return *setting;
  }
  throw Error(sql_state::kUndefinedObject, "unrecognized configuration parameter \"{}\"", name)
      .with_hint("SHOW ALL and docs/configuration.md list the settings.");
}

std::vector<std::string> parse_search_path(std::string_view text) {
  text = types::trim_spaces(text);
  return text.empty() || text == "\"\"" ? std::vector<std::string>()
                                        : types::split_identifiers(text, ',');
}

Setting get_replication_role_setting() {
  static const Setting kSetting = resolve_setting("session_replication_role");
  return kSetting;
}

void check_setting_privilege(std::string_view name, bool is_superuser) {
  if (!is_superuser && find_setting(name) == get_replication_role_setting()) {
    throw Error(sql_state::kInsufficientPrivilege, "permission denied to set parameter \"{}\"",
                name);
  }
}

std::span<const Setting> get_reported_settings() {
  static const Setting kReportedSettings[] = {Setting::kApplicationName,
                                              Setting::kDefaultTransactionReadOnly,
                                              Setting::kInHotStandby,
                                              Setting::kSearchPath,
                                              Setting::kTimeZone,
                                              resolve_setting("client_encoding"),
                                              Setting::kDateStyle,
                                              resolve_setting("integer_datetimes"),
                                              Setting::kIntervalStyle,
                                              resolve_setting("is_superuser"),
                                              resolve_setting("server_encoding"),
                                              resolve_setting("server_version"),
                                              resolve_setting("session_authorization"),
                                              resolve_setting("standard_conforming_strings")};
  return kReportedSettings;
}

}  // namespace walshift::server
