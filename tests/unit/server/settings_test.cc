#include "server/settings/settings.h"

#include <gtest/gtest.h>

#include "tests/unit/common/test_support.h"

namespace walshift::server {
namespace {

TEST(SettingsTest, EnumMatchesDefinitionOrder) {
  EXPECT_EQ(resolve_setting("APPLICATION_NAME"), Setting::kApplicationName);
  EXPECT_EQ(resolve_setting("logical_slot_scope"), Setting::kLogicalSlotScope);
  EXPECT_EQ(resolve_setting("worker_threads"), Setting::kWorkerThreads);
}

TEST(SettingsTest, NormalizesValues) {
  EXPECT_EQ(parse_setting_value(Setting::kStatementTimeout, "120000"),
            (SettingValue{"2min", 120'000}));
  EXPECT_EQ(parse_setting_value(Setting::kStatementTimeout, " 1.5 s "),
            (SettingValue{"1500ms", 1500}));
  EXPECT_EQ(parse_setting_value(Setting::kMaxSlotWalKeepSize, "-1"), (SettingValue{"-1", -1}));
  EXPECT_EQ(parse_setting_value(Setting::kMaxWalSize, "1024"), (SettingValue{"1GB", 1 << 30}));
  EXPECT_EQ(parse_setting_value(Setting::kLogicalSlotScope, "Local"), (SettingValue{"local", 1}));
  EXPECT_EQ(format_in_base_unit(Setting::kMaxWalSize, {"1GB", 1 << 30}), "1024");
}

TEST(SettingsTest, RejectsInvalidValues) {
  for (const char* text : {"", "abc", "-1", "5MB", "99999999999999999999999", "1s2"}) {
    EXPECT_EQ(capture_sql_state([&] { parse_setting_value(Setting::kLockTimeout, text); }),
              sql_state::kInvalidParameterValue)
        << text;
  }
  EXPECT_EQ(capture_sql_state(
                [] { parse_setting_value(Setting::kDefaultTransactionIsolation, "serializable"); }),
            sql_state::kFeatureNotSupported);
}

TEST(SettingsTest, AssignmentsAreTransactional) {
  constexpr Setting kSetting = Setting::kLockTimeout;
  Settings settings;
  settings.set_value(kSetting, {"1ms", 1}, /*is_local=*/false);
  settings.set_value(kSetting, {"2ms", 2}, /*is_local=*/true);
  EXPECT_EQ(settings.get_number(kSetting), 2);
  settings.end_transaction(/*is_committed=*/true);
  EXPECT_EQ(settings.get_number(kSetting), 1);
  settings.set_value(kSetting, {"3ms", 3}, /*is_local=*/false);
  settings.end_transaction(/*is_committed=*/false);
  EXPECT_EQ(settings.get_number(kSetting), 1);
}

}  // namespace
}  // namespace walshift::server
