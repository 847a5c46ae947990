#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/clock.h"
#include "server/settings/setting_definitions.h"

namespace walshift::server {

// The values of all settings: the node's, or a session's copy of them, in which SET is
// transactional. Not thread-safe, except that const methods may run concurrently.
class Settings {
 public:
  // What SET and SET LOCAL have assigned.
  struct Overrides {
    std::map<Setting, SettingValue> session_values;
    std::map<Setting, SettingValue> local_values;

    size_t get_memory_size() const;
    bool operator==(const Overrides&) const = default;
  };

  // Starts with the built-in defaults.
  Settings();

  // The reference is valid until the next change.
  const SettingValue& get_value(Setting setting) const;
  const std::string& get_text(Setting setting) const { return get_value(setting).text; }
  int64_t get_number(Setting setting) const { return get_value(setting).number; }
  Duration get_duration(Setting setting) const { return get_number(setting) * 1ms; }

  // Like parse_setting_value, but a part of DateStyle that `text` omits keeps its current value.
  SettingValue parse_value(Setting setting, std::string_view text) const;

  // The default is the value that RESET restores.
  const SettingValue& get_default(Setting setting) const;
  void set_node_default(Setting setting, SettingValue value);

  // Set a session's own default, such as one from its startup packet, which a reload keeps.
  void set_default(Setting setting, std::string_view text);
  void set_default_value(Setting setting, SettingValue value);
  // Also takes a custom setting. Throws unless a session may set `name`. `source` is a literal.
  void set_user_default(std::string_view name, std::string_view text,
                        std::string_view source = "client");

  // Copies the other defaults from `node_settings`.
  void inherit_defaults(const Settings& node_settings);

  void set_value(Setting setting, SettingValue value, bool is_local);

  // Makes `setting` follow its default again, also through later reloads.
  void reset_value(Setting setting);

  // Returns pg_settings.source if the session has chosen the value, and otherwise an empty string.
  std::string_view get_session_source(Setting setting) const;

  // A custom setting has a dot in its name, holds any text and has no SettingDefinition. It exists
  // from its first assignment until the session ends. The second method throws 54000 at the limit.
  std::optional<Setting> find_custom_setting(std::string_view name) const;
  Setting define_custom_setting(std::string_view name);

  // For savepoints and RESET ALL.
  const Overrides& get_overrides() const { return overrides_; }
  void set_overrides(Overrides overrides);

  void end_transaction(bool is_committed);

  // Returns the memory that SET has added.
  size_t get_memory_size() const;

  bool has_uncommitted_changes() const { return overrides_before_transaction_.has_value(); }

  // Encodes what the session has chosen: its defaults, and the values of SET that are committed or,
  // if `is_committing`, about to be.
  std::string export_values(bool is_committing) const;

  // Changes whenever a value may have changed.
  uint64_t get_version() const { return version_; }

 private:
  void begin_change();

  std::vector<SettingValue> defaults_;
  std::map<Setting, std::string_view> session_defaults_;  // With their pg_settings.source.
  std::map<std::string, Setting> custom_settings_;
  Overrides overrides_;
  std::optional<Overrides> overrides_before_transaction_;
  uint64_t version_ = 1;
};

inline bool is_custom_setting_name(std::string_view name) {
  return name.find('.') != std::string_view::npos;
}

// Throws 55P02 unless a session may change `setting`.
void check_user_setting(Setting setting);

}  // namespace walshift::server
