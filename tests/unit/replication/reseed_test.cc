#include "common/crypto.h"
#include "tests/unit/replication/test_cluster.h"

namespace walshift::replication {
namespace {

// Node 4 is stopped, and no other node has the WAL that it needs.
class ReseedTest : public ClusterTest {
 protected:
  void SetUp() override {
    for (TestNode& node : nodes) {
      node.options.max_peer_wal_keep_size = 100'000;
      node.options.max_seed_rate = 16 << 20;
      const Path store_directory = node.options.directory / "store";
      std::filesystem::create_directories(store_directory);
      write_file_atomically(store_directory / (&node == &recipient ? "obsolete" : "table"), table);
      write_file_atomically(store_directory / "empty", "");
    }
    start_cluster();
    recipient.stop();
    for (int index = 0; index < 5; ++index) {
      replicate_record(std::string(100'000, 'x'));
    }
    for (const NodeId id : {1, 2, 3}) {
      ASSERT_TRUE(wait_until([&] {
        get_node(id).wal->remove_unretained_segments();
        return get_node(id).wal->get_retention().get_oldest_lsn() > wal::kFirstLsn + 100'000;
      }));
    }
  }

  void complete_reseed() {
    recipient.start();
    ASSERT_TRUE(wait_until([&] { return recipient.is_reopen_required.load(); }));
    recipient.stop();
    recipient.start();
    replicate_record("a");
    EXPECT_EQ(recipient.read_committed_payloads().back(), "a");
    EXPECT_TRUE(read_file(recipient.options.directory / "store/table") == table);
    EXPECT_TRUE(std::filesystem::exists(recipient.options.directory / "store/empty"));
    EXPECT_FALSE(std::filesystem::exists(recipient.options.directory / "store/obsolete"));
    EXPECT_TRUE(wait_until([&] { return recipient.get_status().is_voter; }));
  }

  TestNode& recipient = get_node(4);
  const std::string table = generate_random_bytes(5'000'000);
};

TEST_F(ReseedTest, ReplacesTheDataOfALaggingNode) { complete_reseed(); }

TEST_F(ReseedTest, FillsAnEmptyDirectory) {
  std::filesystem::remove_all(recipient.options.directory);
  complete_reseed();
}

TEST_F(ReseedTest, UsesThePrimaryWhenNoStandbyCanExport) {
  get_node(2).stop();
  std::filesystem::remove_all(get_node(3).options.directory / "store");
  complete_reseed();
}

TEST_F(ReseedTest, RepairsAnInterruptedDownload) {
  const Path partial_path = recipient.options.directory / "seed.partial/store/table";
  recipient.start();
  ASSERT_TRUE(wait_until([&] {
    return std::filesystem::exists(partial_path) &&
           std::filesystem::file_size(partial_path) >= (2 << 20);
  }));
  recipient.stop();
  File(partial_path, File::Mode::kReadWrite).write_at(100, "corrupt");
  write_file_atomically(partial_path.parent_path() / "obsolete", "x");
  complete_reseed();
}

}  // namespace
}  // namespace walshift::replication
