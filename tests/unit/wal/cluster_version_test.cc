#include <gtest/gtest.h>

#include "tests/unit/common/test_support.h"
#include "wal/reader.h"
#include "wal/wal.h"

namespace walshift::wal {
namespace {

class ClusterVersionTest : public ::testing::Test {
 protected:
  ClusterVersionTest() {
    wal.emplace(WalOptions{path});
    wal->begin_term(1);
    record = wal->append(RecordType::kClusterVersion, encode_cluster_version(kFormatVersion2), 1);
    wal->get_flush_watermark().wait_for(record.end_lsn);
  }

  bool replicate_to(Wal& standby) {
    return standby.append_replicated({0, kFirstLsn},
                                     wal->read_batch(kFirstLsn, kMaxLsn, SIZE_MAX).bytes);
  }

  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "wal";
  const Path other_path = directory.get_path() / "other";
  std::optional<Wal> wal;
  AppendResult record;
};

TEST_F(ClusterVersionTest, SurvivesARestartAndMakesAnOlderBinaryRefuseTheLog) {
  EXPECT_EQ(capture_sql_state([&] { read_state_file(path / "terms", kFormatVersion1); }), "55000");
  wal.emplace(WalOptions{path});
  EXPECT_EQ(wal->get_cluster_version(), kFormatVersion2);
  EXPECT_EQ(wal->get_cluster_version_at(record.start_lsn), kFormatVersion1);
  EXPECT_EQ(wal->get_cluster_version_at(record.end_lsn), kFormatVersion2);
}

TEST_F(ClusterVersionTest, IsUndoneByTruncatingItsRecord) {
  wal->end_term();
  wal->truncate(record.end_lsn);
  EXPECT_EQ(wal->get_cluster_version(), kFormatVersion2);
  wal->truncate(record.start_lsn);
  EXPECT_EQ(wal->get_cluster_version(), kFormatVersion1);
  wal.emplace(WalOptions{path});
  EXPECT_EQ(wal->get_cluster_version(), kFormatVersion1);
}

TEST_F(ClusterVersionTest, ReachesAStandby) {
  Wal standby({other_path});
  ASSERT_TRUE(replicate_to(standby));
  EXPECT_EQ(standby.get_cluster_version(), kFormatVersion2);
}

TEST_F(ClusterVersionTest, ReachesASeedThatStartsAfterItsRecord) {
  Wal::initialize(other_path, record.end_lsn, wal->get_term_history());
  EXPECT_EQ(Wal({other_path}).get_cluster_version(), kFormatVersion2);
}

TEST_F(ClusterVersionTest, UnknownRecordTypeIsNeitherReadNorReplicated) {
  // NOLINTNEXTLINE(clang-analyzer-optin.core.EnumCastOutOfRange)
  std::ignore = wal->append(static_cast<RecordType>(200), "payload", 1);
  EXPECT_EQ(capture_sql_state([&] { Reader(*wal, record.end_lsn).read_record(kMaxLsn); }), "55000");
  Wal standby({other_path});
  EXPECT_EQ(capture_sql_state([&] { replicate_to(standby); }), "55000");
  EXPECT_EQ(standby.get_insert_position().lsn, kFirstLsn);
}

}  // namespace
}  // namespace walshift::wal
