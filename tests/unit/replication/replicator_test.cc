#include <gmock/gmock.h>

#include "tests/unit/replication/test_cluster.h"

namespace walshift::replication {
namespace {

using testing::ElementsAre;

TEST_F(ClusterTest, ElectsFirstMemberAndCascades) {
  start_cluster();
  EXPECT_TRUE(get_node(1).replicator->wait_for_lease());
  EXPECT_FALSE(get_node(2).replicator->wait_for_lease());
  const std::string large_payload(5 << 20, 'x');
  replicate_record("a");
  replicate_record(large_payload);
  replicate_record("b");
  EXPECT_EQ(get_node(3).get_status().upstream_id, 1);
  EXPECT_TRUE(wait_until([&] { return get_node(4).get_status().upstream_id == 2; }));
  EXPECT_TRUE(get_node(4).read_committed_payloads() ==
              (std::vector<std::string>{"a", large_payload, "b"}));
}

TEST_F(ClusterTest, LargeRecordKeepsThePrimary) {
  start_cluster();
  const TestNode& primary = wait_for_primary();
  const Lsn end_lsn = primary.append_record(std::string(100 << 20, 'x'));
  ASSERT_TRUE(get_node(4).wait_for_commit(end_lsn));
  EXPECT_TRUE(primary.is_primary());
}

TEST_F(ClusterTest, CascadingStandbyChangesUpstreamAndReturns) {
  start_cluster();
  get_node(2).stop();
  get_node(3).stop();
  replicate_record("a");
  EXPECT_EQ(get_node(4).get_status().upstream_id, 1);
  get_node(2).start();
  get_node(3).start();  // Otherwise every commit would depend on node 2.
  EXPECT_TRUE(wait_until([&] { return get_node(4).get_status().upstream_id == 2; }));
  replicate_record("b");
}

TEST_F(ClusterTest, FormerPrimaryTruncatesItsUncommittedTail) {
  start_cluster();
  replicate_record("a");
  for (const NodeId id : {2, 3, 4}) {
    get_node(id).stop();
  }
  EXPECT_FALSE(get_node(1).wait_for_commit(get_node(1).append_record("uncommitted"), 400ms));
  EXPECT_FALSE(get_node(1).replicator->has_lease());
  get_node(1).stop();
  for (const NodeId id : {2, 3, 4}) {
    get_node(id).start();
  }
  replicate_record("b");
  get_node(1).start();
  replicate_record("c");
  EXPECT_THAT(get_node(1).read_committed_payloads(), ElementsAre("a", "b", "c"));
}

TEST_F(ClusterTest, FailoverKeepsACommitThatOnlyOneStandbyHas) {
  start_cluster();
  get_node(2).stop();
  get_node(3).stop();
  replicate_record("a");
  get_node(1).stop();
  get_node(2).start();
  get_node(3).start();
  ASSERT_TRUE(get_node(2).replicator->promote(make_deadline(kTestTimeout)));
  replicate_record("b");
  EXPECT_THAT(get_node(2).read_committed_payloads(), ElementsAre("a", "b"));
}

TEST_F(ClusterTest, TransferCommitsEveryAppendedRecord) {
  start_cluster();
  std::vector<std::string> expected;
  for (const NodeId successor_id : {4, 2, 3, 1}) {
    const TestNode& primary = wait_for_primary();
    const Term term = primary.get_status().leadership.term;
    std::jthread writer([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        const std::string payload = std::to_string(expected.size());
        if (primary.wal->append(wal::RecordType::kLeanTransaction, payload, term).status ==
            wal::AppendStatus::kAppended) {
          expected.push_back(payload);
        }
        std::this_thread::sleep_for(100us);
      }
    });
    ASSERT_TRUE(get_node(successor_id).replicator->promote(make_deadline(kTestTimeout)));
    EXPECT_FALSE(primary.replicator->has_lease());
  }
  replicate_record(expected.emplace_back("last"));
  EXPECT_EQ(get_node(3).read_committed_payloads(), expected);
}

TEST_F(ClusterTest, PromotionWithoutElectionQuorumKeepsThePrimary) {
  start_cluster();
  get_node(3).stop();
  get_node(4).stop();
  replicate_record("a");
  EXPECT_FALSE(get_node(2).replicator->promote(make_deadline(300ms)));
  EXPECT_TRUE(get_node(1).is_primary());
}

TEST_F(ClusterTest, NodeWithEmptyDiskCatchesUpBeforeItVotes) {
  start_cluster();
  replicate_record("a");
  get_node(3).stop();
  std::filesystem::remove_all(get_node(3).options.directory);
  get_node(3).start();
  ASSERT_TRUE(wait_until([&] { return get_node(3).get_status().is_voter; }));
  EXPECT_THAT(get_node(3).read_committed_payloads(), ElementsAre("a"));
}

TEST_F(ClusterTest, RetainsWalForAStoppedMember) {
  start_cluster();
  get_node(4).stop();
  for (int index = 0; index < 5; ++index) {
    replicate_record(std::string(100'000, 'x'));
  }
  get_node(2).wal->remove_unretained_segments();
  EXPECT_EQ(get_node(2).wal->get_retention().get_oldest_lsn(), wal::kFirstLsn);
  get_node(4).start();
  replicate_record("a");
  EXPECT_TRUE(wait_until([&] {
    get_node(2).wal->remove_unretained_segments();
    return get_node(2).wal->get_retention().get_oldest_lsn() > wal::kFirstLsn;
  }));
}

TEST_F(ClusterTest, DeliversApplicationMessagesInOrder) {
  start_cluster();
  get_node(4).replicator->send_to_primary("a");
  get_node(4).replicator->send_to_primary("");
  ASSERT_TRUE(wait_until([&] { return get_node(1).get_messages().size() == 2; }));
  get_node(1).replicator->send_to_primary("b");
  ASSERT_TRUE(wait_until([&] { return get_node(1).get_messages().size() == 3; }));
  EXPECT_THAT(get_node(1).get_messages(), ElementsAre("4:a", "4:", "1:b"));
}

TEST_F(ClusterTest, NodeWithItsOwnUncommittedRemovalPassesOnTheLog) {
  start_cluster();
  replicate_record("first");
  const consensus::Membership joint = get_node(1).get_status().membership.begin_removal(2);
  const Term term = get_node(1).get_status().leadership.term + 100;
  for (TestNode& node : nodes) {
    node.replicator.reset();
  }
  // Node 1 was the primary. Its last record, which ends the removal, reached only node 2.
  const Lsn end_lsn = std::ranges::min({get_node(2).wal->get_insert_position().lsn,
                                        get_node(3).wal->get_insert_position().lsn,
                                        get_node(4).wal->get_insert_position().lsn});
  std::string records;  // The same bytes on each node, because a term's first record is random.
  for (const NodeId id : {2, 3, 4}) {
    wal::Wal& wal = *get_node(id).wal;
    wal.truncate(end_lsn);
    if (id != 2) {
      ASSERT_TRUE(wal.append_replicated(wal.get_insert_position(), records));
    } else {
      wal.begin_term(term);
      std::ignore =
          wal.append(wal::RecordType::kMembership, encode_membership(joint, kFormatVersion1), term);
      while (end_lsn + records.size() < wal.get_insert_position().lsn) {
        records += wal.read_batch(end_lsn + records.size(), kMaxLsn, 1).bytes;
      }
      std::ignore = wal.append(wal::RecordType::kMembership,
                               encode_membership(joint.finish_change(), kFormatVersion1), term);
    }
    get_node(id).stop();
    get_node(id).start();
  }
  ASSERT_TRUE(wait_until([&] { return get_node(3).is_primary() || get_node(4).is_primary(); }));
  get_node(2).stop();
  replicate_record("second");
  EXPECT_EQ(format_membership(get_node(3).get_status().membership), "node1, node3, node4");
}

}  // namespace
}  // namespace walshift::replication
