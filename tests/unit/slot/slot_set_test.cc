#include "slot/slot_set.h"

#include <gtest/gtest.h>

#include "tests/unit/common/test_support.h"

namespace walshift::slot {
namespace {

constexpr SessionId kFirstSession{1, 10};
constexpr SessionId kSecondSession{2, 10};
constexpr SlotPosition kPosition{.lsn = 100, .restart_lsn = 100, .activation_lsn = 50};

class SlotSetTest : public testing::Test {
 protected:
  SqlState apply_command(const Command& command) {
    return capture_sql_state([&] {
      unwrap_result(slots_.apply_command(
          decode_command(encode_command(command, kNewestFormatVersion)), kPosition));
    });
  }

  void create_slot(Command command) {
    ASSERT_EQ(apply_command(command), sql_state::kSuccessfulCompletion);
    command.operation = Operation::kPersist;
    ASSERT_EQ(apply_command(command), sql_state::kSuccessfulCompletion);
  }

  Lsn advance_slot(SessionId session, Lsn lsn) {
    apply_command({.operation = Operation::kAdvance,
                   .session = session,
                   .name = "a",
                   .restart_lsn = lsn,
                   .confirmed_lsn = lsn});
    return slots_.find_slot("a")->confirmed_lsn;
  }

  void SetUp() override { create_slot({Operation::kCreate, kFirstSession, "a"}); }

  SlotSet slots_{Scope::kCluster};
};

TEST_F(SlotSetTest, CleanupOfDuplicateCreationKeepsExistingSlot) {
  EXPECT_EQ(apply_command({Operation::kCreate, kFirstSession, "a"}), sql_state::kDuplicateObject);
  apply_command({Operation::kRelease, kFirstSession, "a"});
  EXPECT_NE(slots_.find_slot("a"), nullptr);
}

// Release 0.3.0 applies the same records below version 4.
TEST_F(SlotSetTest, DuplicateCreationPreventsRollbackFromVersion4) {
  for (const bool is_version_4 : {false, true}) {
    create_slot({Operation::kCreate, kFirstSession, "b"});
    slots_.apply_command({Operation::kCreate, kSecondSession, "b"}, {.is_version_4 = is_version_4});
    apply_command({.operation = Operation::kDrop, .name = "b", .is_rollback = true});
    EXPECT_EQ(slots_.find_slot("b") != nullptr, is_version_4);
  }
}

TEST_F(SlotSetTest, AcquisitionIsExclusiveAndFenced) {
  apply_command({Operation::kAcquire, kFirstSession, "a"});
  EXPECT_EQ(apply_command({Operation::kAcquire, kSecondSession, "a"}), sql_state::kObjectInUse);
  EXPECT_EQ(apply_command({Operation::kDrop, kSecondSession, "a"}), sql_state::kObjectInUse);
  apply_command({Operation::kRevokeNode, {kFirstSession.node_id}});
  apply_command({Operation::kAcquire, kSecondSession, "a"});
  EXPECT_EQ(advance_slot(kFirstSession, 900), 100);
  EXPECT_EQ(advance_slot(kSecondSession, 200), 200);
  EXPECT_EQ(advance_slot(kSecondSession, 150), 200);
}

TEST_F(SlotSetTest, InvalidationIsIgnoredIfSlotAdvancedSinceDecision) {
  Command invalidation{.operation = Operation::kInvalidate,
                       .name = "a",
                       .restart_lsn = 200,
                       .invalidation = Invalidation::kWalRemoved};
  apply_command({Operation::kAcquire, kFirstSession, "a"});
  advance_slot(kFirstSession, 200);
  apply_command(invalidation);
  EXPECT_EQ(slots_.get_minimum_restart_lsn(), 200);
  ++invalidation.restart_lsn;
  apply_command(invalidation);
  EXPECT_EQ(slots_.get_minimum_restart_lsn(), kMaxLsn);
  EXPECT_EQ(apply_command({Operation::kAcquire, kSecondSession, "a"}),
            sql_state::kObjectNotInPrerequisiteState);
}

TEST_F(SlotSetTest, CopyRetainsWalAfterSourceIsDropped) {
  const Command copy{
      .operation = Operation::kCreate, .session = kSecondSession, .name = "b", .source_name = "a"};
  apply_command(copy);
  apply_command({Operation::kDrop, kFirstSession, "a"});
  EXPECT_EQ(slots_.get_minimum_restart_lsn(), 100);
  apply_command({Operation::kRelease, kSecondSession, "b"});
  EXPECT_EQ(apply_command(copy), sql_state::kUndefinedObject);
}

TEST_F(SlotSetTest, TemporarySlotBelongsToItsSession) {
  create_slot({.operation = Operation::kCreate,
               .session = kFirstSession,
               .name = "t",
               .is_temporary = true});
  EXPECT_EQ(apply_command({Operation::kAcquire, kSecondSession, "t"}), sql_state::kObjectInUse);
  apply_command({Operation::kEndSession, kFirstSession});
  EXPECT_EQ(slots_.find_slot("t"), nullptr);
  EXPECT_NE(slots_.find_slot("a"), nullptr);
}

TEST_F(SlotSetTest, RedoOfEarlierOffRecordHasNoEffect) {
  slots_.apply_deactivation(40);
  EXPECT_TRUE(slots_.has_valid_slot());
  slots_.apply_deactivation(120);
  EXPECT_EQ(slots_.find_slot("a")->invalidation, Invalidation::kWalLevelInsufficient);
}

TEST_F(SlotSetTest, SlotCountIsLimited) {
  for (size_t index = 1; index < kMaxSlotCount; ++index) {
    create_slot({Operation::kCreate, kFirstSession, std::to_string(index)});
  }
  EXPECT_EQ(apply_command({Operation::kCreate, kFirstSession, "b"}),
            sql_state::kConfigurationLimitExceeded);
}

TEST(SlotName, FollowsPostgresRules) {
  const auto validate_name = [](const std::string& name) {
    return capture_sql_state([&] { validate_slot_name(name); });
  };
  EXPECT_EQ(validate_name(std::string(63, 'a')), sql_state::kSuccessfulCompletion);
  EXPECT_EQ(validate_name(std::string(64, 'a')), sql_state::kNameTooLong);
  EXPECT_EQ(validate_name(""), sql_state::kInvalidName);
  EXPECT_EQ(validate_name("Orders"), sql_state::kInvalidName);
  EXPECT_EQ(validate_name("pg_conflict_detection"), sql_state::kReservedName);
}

TEST(Command, BackfillIsRecognizedWithoutDecoding) {
  for (auto operation = Operation::kCreate; is_defined(operation, kNewestFormatVersion);
       operation = static_cast<Operation>(static_cast<int>(operation) + 1)) {
    for (const FormatVersion version : {kFormatVersion1, kFormatVersion3, kNewestFormatVersion}) {
      if (is_defined(operation, version)) {
        EXPECT_EQ(is_backfill_command(encode_command({operation, kFirstSession, "a"}, version)),
                  operation == Operation::kBackfill);
      }
    }
  }
}

TEST(Command, DescriptionIsOneLine) {
  EXPECT_EQ(describe_command({.operation = Operation::kDrop, .name = "a\nb"}), R"(drop slot=a\nb)");
}

}  // namespace
}  // namespace walshift::slot
