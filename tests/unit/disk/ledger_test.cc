#include "disk/ledger.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/error.h"

namespace walshift::disk {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20;

class LedgerTest : public testing::Test {
 protected:
  std::atomic<uint64_t> available_size_ = 500 * kMiB;  // The reserve is 100 MiB.
  Ledger ledger_{[this] { return Space{available_size_, 1000 * kMiB}; }};
};

TEST_F(LedgerTest, ReservationCountsUntilItIsWrittenOrEnds) {
  Reservation reservation = ledger_.reserve_space(Use::kTransaction, 300 * kMiB);
  EXPECT_EQ(ledger_.measure_usable_size(), 100 * kMiB);
  EXPECT_THROW(ledger_.reserve_space(Use::kTransaction, 101 * kMiB), Error);
  available_size_ -= 200 * kMiB;
  reservation.record_write(200 * kMiB);
  EXPECT_EQ(ledger_.measure_usable_size(), 100 * kMiB);
  reservation = {};
  EXPECT_EQ(ledger_.measure_usable_size(), 200 * kMiB);
}

TEST_F(LedgerTest, SeedMayUseThreeQuartersOfTheReserve) {
  EXPECT_THROW(ledger_.reserve_space(Use::kSeed, 476 * kMiB), Error);
  const Reservation reservation = ledger_.reserve_space(Use::kSeed, 300 * kMiB);
  EXPECT_EQ(ledger_.measure_usable_size(Use::kSeed), 175 * kMiB);
  EXPECT_EQ(ledger_.measure_usable_size(), 100 * kMiB);
}

// The fault tests' checker recognizes the refusal by these words, as in a spill's message.
TEST_F(LedgerTest, RefusalNamesALargeTransaction) {
  try {
    ledger_.reserve_space(Use::kTransaction, 401 * kMiB);
    FAIL();
  } catch (const Error& error) {
    EXPECT_NE(error.get_message().find("large transaction"), std::string::npos);
  }
}

TEST_F(LedgerTest, CompactionThatDoesNotFitBesideAnotherWaitsForIt) {
  const std::atomic<bool> is_cancelled = false;
  Reservation first = ledger_.reserve_compaction(150 * kMiB, is_cancelled);
  std::atomic<bool> is_first_running = true;
  const std::jthread second([&] {
    const Reservation reservation = ledger_.reserve_compaction(600 * kMiB, is_cancelled);
    EXPECT_FALSE(is_first_running);
  });
  std::this_thread::sleep_for(50ms);
  is_first_running = false;
  first = {};
}

TEST_F(LedgerTest, CancellationEndsTheWaitOfACompaction) {
  std::atomic<bool> is_cancelled = false;
  const Reservation first = ledger_.reserve_compaction(150 * kMiB, is_cancelled);
  std::jthread second([&] { ledger_.reserve_compaction(600 * kMiB, is_cancelled); });
  is_cancelled = true;
  second.join();
  EXPECT_EQ(ledger_.measure_usable_size(), 300 * kMiB);
}

}  // namespace
}  // namespace walshift::disk
