#include "slot/state_machine.h"

#include <gtest/gtest.h>

#include "common/history_epoch.h"

namespace walshift::slot {
namespace {

constexpr Term kForcedTerm = get_next_epoch_term(1);

// One node whose records commit at once. The record at index i of the log ends at LSN i + 1.
class StateMachineTest : public testing::Test, private Environment {
 protected:
  void start_term(Term term) {
    machine_->change_leadership(term);
    machine_->apply_term_start(term, ++applied_lsn_);
    apply_records();
  }

  void create_slot(Scope scope, const std::string& name) {
    for (const Operation operation : {Operation::kCreate, Operation::kPersist}) {
      machine_->submit_command(scope, {.operation = operation, .name = name});
      apply_records();
    }
  }

  // Restarts from a checkpoint at the end of the log.
  void restart_node(const std::optional<std::string>& local_slots) {
    const std::string checkpoint = machine_->encode_replicated_state();
    machine_.emplace(1, applied_lsn_, environment_);
    machine_->restore_replicated_state(checkpoint);
    if (local_slots) {
      machine_->restore_local_slots(*local_slots, 0);
    }
  }

  Invalidation get_invalidation(Scope scope, std::string_view name) const {
    return machine_->get_slot_set(scope).find_slot(name)->invalidation;
  }

  Environment& environment_ = *this;
  std::optional<StateMachine> machine_{std::in_place, 1, 1, environment_};

 private:
  void apply_records() {
    while (!unapplied_records_.empty()) {
      const auto apply_record = std::move(unapplied_records_.front());
      unapplied_records_.pop_front();
      apply_record(++applied_lsn_);
    }
  }

  std::optional<Lsn> append_status_record(Term, bool is_on) override {
    unapplied_records_.emplace_back(
        [=, this](Lsn end_lsn) { machine_->apply_status_record(is_on, end_lsn); });
    return applied_lsn_ + unapplied_records_.size();
  }

  std::optional<Lsn> append_slot_record(Term, std::string_view payload) override {
    unapplied_records_.emplace_back([this, payload = std::string(payload)](Lsn end_lsn) {
      machine_->apply_slot_record(payload, end_lsn - 1, end_lsn);
    });
    return applied_lsn_ + unapplied_records_.size();
  }

  void set_log_logical_info(bool) override {}
  void set_barrier(bool) override {}
  bool is_barrier_complete() override { return true; }
  void enable_writes(Term) override {}
  void send_to_primary(std::string) override {}
  Lsn get_applied_lsn() override { return applied_lsn_; }
  WallTime get_current_time() override { return 0; }
  bool is_held(std::string_view) override { return false; }

  Lsn applied_lsn_ = 0;
  std::deque<std::function<void(Lsn)>> unapplied_records_;
};

TEST_F(StateMachineTest, SuccessorOfForcedPrimaryInvalidatesOnlyEarlierSlots) {
  machine_->apply_cluster_version(kFormatVersion2);
  start_term(1);
  create_slot(Scope::kCluster, "a");
  create_slot(Scope::kLocal, "b");
  start_term(kForcedTerm + 1);
  EXPECT_EQ(get_invalidation(Scope::kCluster, "a"), Invalidation::kHistoryLost);
  EXPECT_EQ(get_invalidation(Scope::kLocal, "b"), Invalidation::kHistoryLost);
  EXPECT_FALSE(machine_->is_rich());

  create_slot(Scope::kCluster, "c");
  restart_node(std::nullopt);
  create_slot(Scope::kLocal, "d");
  start_term(kForcedTerm + 2);
  EXPECT_EQ(get_invalidation(Scope::kCluster, "c"), Invalidation::kNone);
  EXPECT_EQ(get_invalidation(Scope::kLocal, "d"), Invalidation::kNone);
}

TEST_F(StateMachineTest, FailedSaveReleasesOnlyWhatDroppedSlotsRetained) {
  start_term(1);
  create_slot(Scope::kLocal, "a");
  create_slot(Scope::kCluster, "activator");
  create_slot(Scope::kLocal, "b");
  const Slot stored = *machine_->get_slot_set(Scope::kLocal).find_slot("b");
  machine_->finish_local_save(*machine_->begin_local_save());
  create_slot(Scope::kCluster, "c");
  machine_->submit_command(Scope::kCluster, {.operation = Operation::kDrop, .name = "activator"});
  create_slot(Scope::kCluster, "d");
  for (const Command& command : {Command{.operation = Operation::kDrop, .name = "a"},
                                 {.operation = Operation::kAcquire, .name = "b"},
                                 {.operation = Operation::kAdvance,
                                  .name = "b",
                                  .restart_lsn = 100,
                                  .confirmed_lsn = 100}}) {
    machine_->submit_command(Scope::kLocal, command);
  }
  ASSERT_TRUE(machine_->begin_local_save());
  EXPECT_LT(machine_->get_minimum_confirmed_lsn(), stored.confirmed_lsn);
  machine_->abort_local_save();
  EXPECT_EQ(machine_->get_minimum_confirmed_lsn(), stored.confirmed_lsn);
  EXPECT_EQ(machine_->get_retained_lsn(), stored.restart_lsn);
}

TEST_F(StateMachineTest, SeedFromLaterEpochInvalidatesLocalSlots) {
  machine_->apply_cluster_version(kFormatVersion2);
  start_term(1);
  create_slot(Scope::kLocal, "a");
  const std::optional<std::string> local_slots = machine_->begin_local_save();
  start_term(kForcedTerm);
  restart_node(local_slots);
  EXPECT_EQ(get_invalidation(Scope::kLocal, "a"), Invalidation::kHistoryLost);
}

TEST_F(StateMachineTest, LocalSlotFromAfterALossAtVersion1SurvivesARestart) {
  start_term(1);
  create_slot(Scope::kLocal, "a");
  start_term(kForcedTerm);
  create_slot(Scope::kLocal, "b");
  restart_node(machine_->begin_local_save());
  EXPECT_EQ(get_invalidation(Scope::kLocal, "a"), Invalidation::kRestored);
  EXPECT_EQ(get_invalidation(Scope::kLocal, "b"), Invalidation::kNone);
}

}  // namespace
}  // namespace walshift::slot
