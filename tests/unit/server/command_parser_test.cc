#include "server/logical/command_parser.h"

#include <gtest/gtest.h>

#include "tests/unit/common/test_support.h"

namespace walshift::server {
namespace {

TEST(ReplicationCommandParser, DistinguishesCommandsFromSql) {
  EXPECT_TRUE(is_replication_command("\n identify_system;"));
  EXPECT_FALSE(is_replication_command("START TRANSACTION"));
  EXPECT_FALSE(is_replication_command(""));
}

TEST(ReplicationCommandParser, ParsesBothOptionSyntaxes) {
  const auto legacy = parse_replication_command(
      "CREATE_REPLICATION_SLOT Orders TEMPORARY LOGICAL \"pgoutput\" USE_SNAPSHOT");
  EXPECT_EQ(legacy.slot_name, "orders");
  EXPECT_EQ(legacy.plugin, "pgoutput");
  EXPECT_TRUE(legacy.is_temporary);
  EXPECT_EQ(legacy.snapshot_action, ReplicationCommand::SnapshotAction::kUse);

  const auto current = parse_replication_command(
      "CREATE_REPLICATION_SLOT s LOGICAL pgoutput ( FAILOVER, SNAPSHOT 'nothing');");
  EXPECT_TRUE(current.is_failover);
  EXPECT_EQ(current.snapshot_action, ReplicationCommand::SnapshotAction::kNothing);
}

TEST(ReplicationCommandParser, UnquotesPluginOptions) {
  const auto command = parse_replication_command(
      R"(START_REPLICATION SLOT "s" LOGICAL A/00000010 ("a""b" 'it''s', "skip-empty-xacts", c ''))");
  EXPECT_EQ(command.start_lsn, 0xA00000010);
  ASSERT_EQ(command.plugin_options.size(), 3);
  EXPECT_EQ(command.plugin_options[0].name, "a\"b");
  EXPECT_EQ(command.plugin_options[0].value, "it's");
  EXPECT_EQ(command.plugin_options[1].value, std::nullopt);
  EXPECT_EQ(command.plugin_options[2].value, "");
}

TEST(ReplicationCommandParser, RejectsBadInput) {
  const std::pair<std::string_view, SqlState> cases[] = {
      {"DROP_REPLICATION_SLOT", "42601"},
      {"DROP_REPLICATION_SLOT \"s", "42601"},
      {"IDENTIFY_SYSTEM; SELECT 1", "42601"},
      {"ALTER_REPLICATION_SLOT s (FAILOVER, FAILOVER)", "42601"},
      {"ALTER_REPLICATION_SLOT s (FAILOVER maybe)", "42601"},
      {"START_REPLICATION SLOT s LOGICAL 12", "42601"},
      {"START_REPLICATION SLOT s LOGICAL 0/0 (a", "42601"},
      {"CREATE_REPLICATION_SLOT s LOGICAL p (SNAPSHOT 'all')", "22023"},
      {"CREATE_REPLICATION_SLOT s PHYSICAL", "0A000"},
      {"START_REPLICATION 0/0", "0A000"},
      {"BASE_BACKUP", "0A000"},
  };
  for (const auto& entry : cases) {
    EXPECT_EQ(capture_sql_state([&] { parse_replication_command(entry.first); }), entry.second)
        << entry.first;
  }
}

}  // namespace
}  // namespace walshift::server
