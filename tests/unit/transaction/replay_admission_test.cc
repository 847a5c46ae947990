#include "transaction/replay_admission.h"

#include <gtest/gtest.h>

#include <future>

#include "runtime/event_loop.h"
#include "tests/unit/runtime/busy_event_loop.h"

namespace walshift::transaction {
namespace {

// Its deadline is far beyond the duration of a test.
constexpr size_t kLargeCost = 1000 * ReplayAdmission::kMaxUnappliedCost;

class ReplayAdmissionTest : public testing::Test {
 protected:
  static void wait_until(const std::function<bool()>& condition) {
    while (!condition()) {
      runtime::sleep_for(100us);
    }
  }

  // Returns when the writer waits. Once admitted, it appends a record that ends at the next LSN.
  std::shared_ptr<runtime::Task> start_writer(int id, size_t cost) {
    const size_t waiter_count = admission_.get_waiter_count();
    auto task = loop_.spawn([this, id, cost] {
      try {
        ReplayAdmission::Ticket ticket = admission_.admit_write(cost);
        admitted_ids_.push_back(id);
        ticket.report_append(++end_lsn_);
      } catch (const Error&) {
        ++interrupted_count_;
      }
    });
    wait_until([&] { return admission_.get_waiter_count() > waiter_count; });
    return task;
  }

  // Applies all records, and waits for the next.
  void apply_records() {
    const Lsn lsn = end_lsn_;
    applied_watermark_.advance_to(lsn);
    wait_until([&] { return end_lsn_ > lsn; });
  }

  void append_large_record() { admission_.admit_write(kLargeCost).report_append(++end_lsn_); }

  runtime::Watermark applied_watermark_;
  std::atomic<Duration> standby_lag_{};
  const StandbyLagSource lag_source_ = [this] { return standby_lag_.load(); };
  ReplayAdmission admission_{applied_watermark_, lag_source_};
  std::atomic<Lsn> end_lsn_ = kInvalidLsn;
  std::atomic<int> interrupted_count_ = 0;
  std::vector<int> admitted_ids_;
  runtime::EventLoop loop_{"test"};
};

TEST_F(ReplayAdmissionTest, AdmitsOneLargeWritePerApplyAndSmallerOnesFirst) {
  append_large_record();
  start_writer(1, 10 * kLargeCost);
  start_writer(2, 10 * kLargeCost);
  start_writer(3, kLargeCost);
  for (const size_t waiter_count : {2, 1, 0}) {
    apply_records();
    EXPECT_EQ(admission_.get_waiter_count(), waiter_count);
  }
  EXPECT_EQ(admitted_ids_, (std::vector{3, 1, 2}));
}

TEST_F(ReplayAdmissionTest, SmallerWritesDoNotStarveALargeOne) {
  append_large_record();
  start_writer(0, 3 * kLargeCost);
  for (int id = 1; id <= 7; ++id) {
    start_writer(id, kLargeCost);
    apply_records();
  }
  EXPECT_EQ(std::ranges::count(admitted_ids_, 0), 1);
}

TEST_F(ReplayAdmissionTest, AdmitsALockHolderFirst) {
  append_large_record();
  start_writer(1, kLargeCost);
  const auto holder = start_writer(2, kLargeCost);
  holder->set_blocking_others(true);
  holder->unpark();
  std::promise<void> promise;
  loop_.post([&] { promise.set_value(); });
  promise.get_future().wait();
  apply_records();
  EXPECT_EQ(admitted_ids_, std::vector{2});
}

TEST_F(ReplayAdmissionTest, AnInterruptOrAFailedAppendBlocksNoOtherWriter) {
  {
    const ReplayAdmission::Ticket ticket = admission_.admit_write(kLargeCost);
    const auto first = start_writer(1, kLargeCost);
    start_writer(2, kLargeCost);
    first->interrupt(Error(sql_state::kQueryCanceled, "canceled"));
    wait_until([&] { return interrupted_count_ == 1; });
  }
  wait_until([&] { return end_lsn_ == 1; });
  EXPECT_EQ(admitted_ids_, std::vector{2});
}

TEST_F(ReplayAdmissionTest, APauseHoldsAPacedWriteBeyondItsDeadline) {
  admission_.admit_write(1, /*is_paced=*/true).report_append(++end_lsn_);
  runtime::sleep_for(2 * BulkPacer::kMinPause);
  const TimePoint start_time = get_monotonic_time();
  for (int index = 0; index < 1000; ++index) {
    admission_.get_pacer().record_commit(start_time - 1ms, start_time - 1ms, start_time);
  }
  applied_watermark_.advance_to(end_lsn_);
  admission_.admit_write(1, /*is_paced=*/true);
  EXPECT_GE(get_monotonic_time() - start_time, BulkPacer::kIdleTimeout);
}

TEST_F(ReplayAdmissionTest, CpuPressureHoldsAWriteUntilItEnds) {
  std::optional<runtime::BusyEventLoop> busy_loop(std::in_place);
  // Nothing is unapplied, because no ticket has a record.
  const auto writer = loop_.spawn([this] {
    for (;; runtime::check_interrupts(), ++end_lsn_) {
      admission_.admit_write(kLargeCost);
    }
  });
  wait_until([&] { return writer->get_wait_event() == runtime::WaitEvent::kOther; });
  busy_loop.reset();
  wait_until([&, lsn = end_lsn_.load()] { return end_lsn_ > lsn; });
}

TEST_F(ReplayAdmissionTest, StandbyLagHoldsAWriteUntilItsDeadline) {
  standby_lag_ = 1s;
  const TimePoint start_time = get_monotonic_time();
  admission_.admit_write(200);
  EXPECT_GE(get_monotonic_time() - start_time, 200 * ReplayAdmission::kTimeoutPerCost);
  start_writer(1, kLargeCost);
  standby_lag_ = 0s;
  wait_until([&] { return end_lsn_ == 1; });
}

}  // namespace
}  // namespace walshift::transaction
