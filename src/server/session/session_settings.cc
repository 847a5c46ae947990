// The methods of Session that read, assign and report its settings.

#include "node/node.h"
#include "server/session/session.h"
#include "server/settings/set_syntax.h"
#include "sql/access/privileges.h"
#include "transaction/database.h"
#include "types/text.h"

namespace walshift::server {

SettingValue Session::get_setting_value(Setting setting) const {
  switch (setting) {
    case Setting::kEffectiveWalLevel:
      get_node().get_slot_service().wait_for_current_state();
      return parse_setting_value(setting, get_node().get_effective_wal_level());
    case Setting::kInHotStandby:
      // A relayed session leaves a standby before its first statement.
      return parse_setting_value(setting,
                                 status_.primary_term == 0 && relay_ == nullptr ? "on" : "off");
    case Setting::kIsSuperuser:
      return parse_setting_value(setting, is_superuser() ? "on" : "off");
    case Setting::kMaxWalSenders:
      return settings_.get_value(Setting::kMaxConnections);
    case Setting::kTransactionIsolation:
      return parse_setting_value(setting, transaction_block_.get_isolation_level());
    case Setting::kTransactionReadOnly:
      return parse_setting_value(setting, transaction_block_.is_read_only() ? "on" : "off");
    default:
      return settings_.get_value(setting);
  }
}

std::optional<std::string> Session::find_setting(std::string_view name) const {
  if (const std::optional<Setting> setting = settings_.find_custom_setting(name)) {
    return settings_.get_text(*setting);
  }
  const std::optional<Setting> setting = server::find_setting(name);
  if (setting && !can_read_setting(*setting)) {
    throw Error(sql_state::kInsufficientPrivilege, "permission denied to examine \"{}\"", name);
  }
  return setting ? std::optional(get_setting_value(*setting).text) : std::nullopt;
}

void Session::set_setting(std::string_view name, std::string_view value, bool is_local) {
  assign_setting(name, value, is_local);
}

std::pair<std::string, std::optional<std::string>> Session::parse_default_setting(
    const sql::Node& statement) const {
  const std::string& name = statement["name"].get_string();
  const std::optional<std::string> text = get_assigned_text(*this, statement);
  if (text) {
    Settings().set_user_default(name, *text);
    check_setting_privilege(name, is_superuser());
  }
  return {is_custom_setting_name(name) ? types::convert_to_lower(name)
                                       : std::string(get_definition(resolve_setting(name)).name),
          text};
}

void Session::assign_setting(std::string_view name, std::optional<std::string_view> text,
                             bool is_local) {
  if (is_acting_as_owner()) {
    throw Error(sql_state::kInsufficientPrivilege,
                "cannot set parameter \"{}\" within a referential action", name);
  }
  if (text) {
    // A later transaction copies the value for its rollback.
    memory_.grow_charge(settings_charge_,
                        settings_.get_memory_size() + name.size() + 2 * text->size(), "settings");
  }
  if (is_custom_setting_name(name)) {
    const Setting setting = settings_.define_custom_setting(name);
    settings_.set_value(setting, {std::string(text.value_or(settings_.get_default(setting).text))},
                        is_local);
    return;
  }
  const Setting setting = resolve_setting(name);
  if (setting == Setting::kRole && get_nesting().definer_depth > 0) {
    throw Error(sql_state::kInsufficientPrivilege,
                "cannot set parameter \"role\" within security-definer function");
  }
  if (text && setting == get_replication_role_setting()) {
    check_setting_privilege(name, is_superuser());
  }
  const bool is_transaction_setting =
      get_definition(setting).context == SettingContext::kTransaction;
  if (!is_transaction_setting) {
    check_user_setting(setting);
  } else if (!text) {
    throw Error(sql_state::kFeatureNotSupported, "parameter \"{}\" cannot be reset",
                get_definition(setting).name);
  }
  SettingValue value =
      text ? settings_.parse_value(setting, *text) : settings_.get_default(setting);
  if (setting == Setting::kRole && text) {
    value = resolve_role(*get_transaction().get_newest_catalog(), value.text);
  }
  if (setting == Setting::kTransactionIsolation) {
    transaction_block_.set_isolation_level(value.text);
  } else if (setting == Setting::kTransactionReadOnly) {
    transaction_block_.set_read_only(value.number != 0);
  } else if (!text && !is_local) {
    settings_.reset_value(setting);
    apply_settings();
  } else {
    settings_.set_value(setting, std::move(value), is_local || is_transaction_setting);
    apply_settings();
  }
}

void Session::refresh_settings() {
  const uint64_t version = server_.settings.get_version();
  if (std::exchange(node_settings_version_, version) != version) [[unlikely]] {
    settings_.inherit_defaults(server_.settings.get_snapshot()->values);
    apply_settings();
  }
}

void Session::apply_settings() {
  if (applied_settings_version_ == settings_.get_version()) {
    return;
  }
  applied_settings_version_ = settings_.get_version();
  settings_charge_.shrink_to(settings_.get_memory_size());
  const SettingValue& role = settings_.get_value(Setting::kRole);
  role_oid_ = role.number != 0 ? static_cast<Oid>(role.number) : status_.user_oid;
  role_name_ = role.number != 0 ? role.text : status_.user_name;
  search_path_ = parse_search_path(settings_.get_text(Setting::kSearchPath));
  std::ranges::replace(search_path_, "$user", role_name_);
  format_options_.time_zone =
      types::TimeZone::parse_setting(settings_.get_text(Setting::kTimeZone)).value();
  format_options_.extra_float_digits =
      static_cast<int>(settings_.get_number(Setting::kExtraFloatDigits));
  format_options_.datetime_style = types::parse_date_style(
      settings_.get_text(Setting::kDateStyle),
      {.interval =
           static_cast<types::IntervalStyle>(settings_.get_number(Setting::kIntervalStyle))});
  set_replica(settings_.get_text(get_replication_role_setting()) == "replica");
  transaction_block_.apply_lock_timeout();
  const LockGuard lock(status_.mutex);
  status_.application_name = settings_.get_text(Setting::kApplicationName);
}

void Session::copy_statement_settings() {
  static const Setting deferrable_setting = resolve_setting("transaction_deferrable");
  statement_settings_version_ = settings_.get_version();
  statement_settings_ = {
      .statement_timeout = settings_.get_duration(Setting::kStatementTimeout),
      .lock_timeout = settings_.get_duration(Setting::kLockTimeout),
      .idle_in_transaction_timeout =
          settings_.get_duration(Setting::kIdleInTransactionSessionTimeout),
      .default_isolation_level =
          parse_isolation_level(settings_.get_text(Setting::kDefaultTransactionIsolation)),
      .is_read_only_by_default = settings_.get_number(Setting::kDefaultTransactionReadOnly) != 0,
      .is_deferrable = settings_.get_number(deferrable_setting) != 0};
}

void Session::report_changed_settings() {
  reported_settings_version_ = settings_.get_version();
  for (const Setting setting : get_reported_settings()) {
    const std::string text = get_setting_value(setting).text;
    const auto [entry, is_new] = reported_values_.try_emplace(setting);
    if (is_new || entry->second != text) {
      entry->second = text;
      protocol::write_parameter_status(connection_.get_output(), get_definition(setting).name,
                                       text);
    }
  }
}

}  // namespace walshift::server
