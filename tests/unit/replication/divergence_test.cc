// Logs that differ from the primary's.

#include <gmock/gmock.h>

#include "common/corruption.h"
#include "replication/commit_file.h"
#include "replication/vote_file.h"
#include "replication/wal_stream.h"
#include "tests/unit/replication/test_cluster.h"

namespace walshift::replication {
namespace {

using testing::ElementsAre;

std::string encode_record(wal::RecordType type, std::string_view payload, Lsn start_lsn) {
  const wal::RecordEncoder encoder(type, payload);
  std::string bytes(encoder.get_size(), '\0');
  encoder.write_to(bytes.data(), start_lsn);
  return bytes;
}

// The parameter tells whether the record at which the logs differ has left the peers' memory.
class DivergenceTest : public ClusterTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Locations, DivergenceTest, testing::Bool());

TEST_P(DivergenceTest, LogThatEndsInsideARecordOfThePrimaryIsAConflict) {
  start_cluster();
  replicate_record("a");
  TestNode& diverged = get_node(4);
  diverged.replicator.reset();
  const wal::LogPosition end = diverged.wal->get_insert_position();
  ASSERT_TRUE(diverged.wal->append_replicated(
      end, encode_record(wal::RecordType::kLeanTransaction, "", end.lsn)));
  diverged.stop();
  for (int index = 0; index < (GetParam() ? 100 : 1); ++index) {
    replicate_record(std::string(10'000, 'x'));
  }

  diverged.start();
  ASSERT_TRUE(wait_until([&] { return !diverged.get_status().problems.empty(); }));
  EXPECT_EQ(diverged.get_status().problems.front().code, "history_conflict");
  EXPECT_FALSE(diverged.replicator->get_catch_up_lsn());
  EXPECT_FALSE(std::filesystem::exists(diverged.options.directory / "seed.partial"));
  EXPECT_FALSE(has_checksum_failure());
  diverged.stop();
  replicate_record("b");
}

TEST_F(ClusterTest, RunningMajorityKeepsItsCommitsFromAForcedPrimary) {
  start_cluster();
  TestNode& forced = get_node(4);
  forced.stop();
  replicate_record("a");
  force_primary_at_next_start(forced.options.directory, /*highest_known_term=*/0);
  forced.start();
  ASSERT_TRUE(wait_until([&] { return forced.replicator->get_catch_up_lsn().has_value(); }));
  replicate_record("b");
  EXPECT_THAT(forced.read_committed_payloads(), ElementsAre("a", "b"));
}

TEST_F(ClusterTest, CommitLsnSurvivesAReboot) {
  start_cluster();
  replicate_record("a");
  for (TestNode& node : nodes) {
    node.stop();
  }
  TestNode& node = get_node(3);
  BootStateFile::remove_file(node.options);
  node.start();
  EXPECT_THAT(node.read_committed_payloads(), ElementsAre("a"));

  node.replicator.reset();
  File(node.options.directory / "committed", File::Mode::kReadWrite).write_at(20, "corrupt");
  EXPECT_EQ(CommitFile(node.options.directory, *node.wal).get_lsn(), kInvalidLsn);
}

TEST_F(ClusterTest, BootStateProvesNothingAboutADirectoryThatRelease1MayHaveUsed) {
  const Options& options = get_node(1).options;
  std::filesystem::create_directories(options.directory);
  wal::Wal wal({.directory = directory.get_path() / "wal"});
  wal.get_flush_watermark().wait_for(wal.begin_term(1).end_lsn);
  const auto reopen_boot_state = [&] {
    return std::exchange(BootStateFile(options, wal).get_boot_state().is_complete, true);
  };
  EXPECT_FALSE(reopen_boot_state());
  EXPECT_FALSE(reopen_boot_state());
  wal.get_flush_watermark().wait_for(wal.append_cluster_version(kOldestPeerVersion, 1).end_lsn);
  EXPECT_TRUE(reopen_boot_state());
}

TEST(RecordValidationTest, RejectsRecordsThatWouldCorruptTheTermHistory) {
  const wal::LogPosition previous{5, wal::kFirstLsn};
  const auto validate_record = [&](wal::RecordType type, std::string_view payload) {
    return validate_records(previous, encode_record(type, payload, previous.lsn));
  };
  EXPECT_EQ(validate_record(wal::RecordType::kTermStart, wal::encode_term_start(6)).term, 6);
  EXPECT_THROW(validate_record(wal::RecordType::kTermStart, wal::encode_term_start(5)), Error);
  EXPECT_THROW(validate_record(wal::RecordType::kTermStart, ""), Error);
  EXPECT_THROW(validate_record(wal::RecordType::kMembership, "x"), Error);
  EXPECT_THROW(validate_record(wal::RecordType::kMembership,
                               consensus::encode_membership({}, kFormatVersion1)),
               Error);
}

}  // namespace
}  // namespace walshift::replication
