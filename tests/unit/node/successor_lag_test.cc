#include "node/successor_lag.h"

#include <gtest/gtest.h>

namespace walshift::node {
namespace {

// Node 1 is the primary, and has applied LSN n at n ms.
class SuccessorLagTest : public testing::Test {
 protected:
  static constexpr Lsn kAppliedLsn = 1000;

  // `zones` has a letter for each node, and `lags` the milliseconds of nodes 2 and later.
  void set_cluster(std::string_view zones, const std::vector<Lsn>& lags) {
    status_ = {.leadership = {.term = 1, .primary_id = 1, .is_primary = true}};
    for (NodeId id = 1; id <= zones.size(); ++id) {
      status_.membership.members.push_back({.id = id, .zone = std::string(1, zones[id - 1])});
      if (id > 1) {
        status_.peers.push_back(
            {.id = id,
             .progress = {.replay_lsn = kAppliedLsn - lags[id - 2] - 1, .reply_time = now_}});
      }
    }
  }

  Duration compute_lag() {
    runtime::LsnHistory history;
    for (Lsn lsn = 1; lsn <= kAppliedLsn; ++lsn) {
      history.add_entry(lsn, now_ - (kAppliedLsn - lsn) * 1ms);
    }
    return compute_successor_lag(status_, history, now_);
  }

  const TimePoint now_ = TimePoint() + 1h;
  replication::Status status_;
};

TEST_F(SuccessorLagTest, IsThatOfTheBestVoterOutsideThePrimarysZone) {
  set_cluster("aaaa", {900, 30, 600});
  EXPECT_EQ(compute_lag(), 30ms);
  set_cluster("aabc", {30, 900, 600});
  EXPECT_EQ(compute_lag(), 600ms);
  status_.peers[1].progress.replay_lsn = kAppliedLsn;
  EXPECT_EQ(compute_lag(), 0ms);
}

TEST_F(SuccessorLagTest, IgnoresStandbysThatCannotTakeOver) {
  set_cluster("aaaa", {10, 20, 600});
  status_.peers[0].progress.reply_time -= 1s;
  status_.membership.members[2].state = consensus::VotingState::kNonVoter;
  EXPECT_EQ(compute_lag(), 600ms);
  status_.peers[2].progress.reply_time -= 1s;
  EXPECT_EQ(compute_lag(), 0ms);
}

}  // namespace
}  // namespace walshift::node
