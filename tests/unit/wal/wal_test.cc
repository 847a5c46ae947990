#include "wal/wal.h"

#include <gmock/gmock.h>

#include "runtime/queue_delay.h"
#include "tests/unit/common/test_support.h"
#include "tests/unit/wal/record_support.h"
#include "wal/reader.h"
#include "wal/segment.h"
#include "wal/verifier.h"

namespace walshift::wal {
namespace {

using ::testing::ElementsAre;

class WalTest : public ::testing::Test {
 protected:
  WalTest() {
    reopen();
    wal->begin_term(1);
  }

  Path get_wal_directory() const { return directory.get_path() / "wal"; }

  // Without a tail cache, every read of flushed WAL uses the files.
  void reopen() {
    wal.emplace(WalOptions{get_wal_directory(), /*segment_size=*/4096, /*tail_cache_size=*/0});
  }

  AppendResult append_durably(std::string_view payload, Term term = 1) {
    const AppendResult result = wal->append(RecordType::kLeanTransaction, payload, term);
    wal->get_flush_watermark().wait_for(result.end_lsn);
    return result;
  }

  std::vector<std::string> read_payloads() {
    std::vector<std::string> payloads;
    Reader reader(*wal, wal->get_retention().get_oldest_lsn());
    while (const auto record = reader.read_record(kMaxLsn)) {
      if (record->type != RecordType::kTermStart) {
        payloads.emplace_back(record->payload);
      }
    }
    return payloads;
  }

  // Closes the log and calls `modify` with the first segment and the offset of `payload` in it.
  void modify_segment(std::string_view payload, const std::function<void(File&, size_t)>& modify) {
    wal.reset();
    const Path path = get_wal_directory() / fmt::format("{:016X}.wal", kFirstLsn);
    File file(path, File::Mode::kReadWrite);
    modify(file, read_file(path).find(payload));
  }

  TemporaryDirectory directory;
  std::optional<Wal> wal;
};

TEST_F(WalTest, RecoversRecordsOfAllSizesAcrossSegments) {
  std::vector<std::string> expected;
  for (const size_t size : {0, 1, 5000, 100, 300'000, 3'000'000, 7}) {
    append_durably(expected.emplace_back(size, static_cast<char>('a' + size % 26)));
  }
  EXPECT_EQ(read_payloads(), expected);
  reopen();
  EXPECT_EQ(read_payloads(), expected);
  EXPECT_GT(Segment::list_segments(get_wal_directory()).size(), 2U);
}

TEST_F(WalTest, FindsRecordBeforeAnLsnWithAnyExpectedStart) {
  append_durably("first");
  const Lsn end_lsn = append_durably("second").end_lsn;
  const Lsn last_lsn = append_durably("third").end_lsn;
  reopen();
  for (Lsn start_lsn = kFirstLsn - 1; start_lsn <= last_lsn + 1; ++start_lsn) {
    for (const Lsn lsn : {end_lsn - 1, end_lsn}) {
      std::vector<std::string> payloads;
      wal->visit_record_before(
          lsn, [&](const Record& record) { payloads.emplace_back(record.payload); }, start_lsn);
      EXPECT_THAT(payloads, ElementsAre("second")) << start_lsn;
    }
  }
}

TEST_F(WalTest, KeepsEveryConcurrentAppend) {
  {
    std::vector<std::jthread> writers;
    for (const char* payload : {"a", "b", "c", "d"}) {
      writers.emplace_back([this, payload] {
        for (int count = 0; count < 2000; ++count) {
          ASSERT_EQ(wal->append(RecordType::kLeanTransaction, payload, 1).status,
                    AppendStatus::kAppended);
        }
      });
    }
  }
  reopen();
  const std::vector<std::string> payloads = read_payloads();
  EXPECT_EQ(payloads.size(), 8000U);
  EXPECT_EQ(std::ranges::count(payloads, "c"), 2000);
}

TEST_F(WalTest, SpacesGroupsOnlyWhileWritersQueue) {
  const TimePoint previous_time(1s + 100us);
  const auto append_with_queue_delay = [&](Duration delay) {
    runtime::set_queue_delay(delay);
    append_durably("a");
    runtime::set_queue_delay({});
    return (wal->get_next_group_time(previous_time) - TimePoint(1s)) / 1us;
  };
  EXPECT_EQ(append_with_queue_delay(1500us), 500);
  EXPECT_EQ(append_with_queue_delay(400us), 100);
  EXPECT_EQ(append_with_queue_delay(1s), 2000);
  wal->end_term();
  EXPECT_EQ(wal->get_next_group_time(previous_time), previous_time);
}

TEST_F(WalTest, BarrierRejectsOnlyLeanTransactions) {
  wal->set_barrier(true);
  EXPECT_EQ(append_durably("lean").status, AppendStatus::kRejectedByBarrier);
  EXPECT_EQ(wal->append(RecordType::kRichTransaction, "rich", 1).status, AppendStatus::kAppended);
  wal->set_barrier(false);
  append_durably("lean again");
  EXPECT_THAT(read_payloads(), ElementsAre("rich", "lean again"));
  EXPECT_EQ(wal->get_barrier_rejection_count(), 1U);
}

TEST_F(WalTest, RejectsAppendsOutsideTheOpenTerm) {
  EXPECT_EQ(append_durably("x", 2).status, AppendStatus::kWrongTerm);
  wal->end_term();
  EXPECT_EQ(append_durably("x", 1).status, AppendStatus::kWrongTerm);
  EXPECT_EQ(append_durably("x", 0).status, AppendStatus::kWrongTerm);
}

TEST_F(WalTest, PermitsNoEarlyReplayOfAReplacedTail) {
  const Lsn committed_lsn = append_durably("first").end_lsn;
  append_durably("uncommitted");
  wal->end_term();
  wal->truncate(committed_lsn);
  // The end of the removed record is inside its replacement.
  const std::string payload(1000, 'x');
  const RecordEncoder encoder(RecordType::kRichTransaction, payload);
  std::string record(encoder.get_size(), '\0');
  encoder.write_to(record.data(), committed_lsn);
  ASSERT_TRUE(wal->append_replicated(wal->get_insert_position(), record));
  EXPECT_EQ(wal->permit_early_replay(committed_lsn + record.size()), committed_lsn);
}

TEST_F(WalTest, TruncatesATornTail) {
  append_durably("first");
  const Path marker_path = get_wal_directory() / "synced";
  const std::string marker = read_file(marker_path);
  append_durably("second");
  modify_segment("second", [](File& file, size_t offset) { file.truncate(offset + 2); });
  write_file_atomically(marker_path, marker);  // The crash precedes the second sync.
  reopen();
  EXPECT_THAT(read_payloads(), ElementsAre("first"));
  EXPECT_FALSE(wal->has_lost_durable_records());
}

TEST_F(WalTest, IgnoresTheSyncMarkerOfATailThatRelease1Replaced) {
  const Lsn committed_lsn = append_durably("first").end_lsn;
  append_durably(std::string(1000, 'x'));
  const Path marker_path = get_wal_directory() / "synced";
  const std::string marker = read_file(marker_path);
  wal->end_term();
  wal->truncate(committed_lsn);
  wal->begin_term(2);
  for (const size_t size : {1, 2000}) {  // The log ends before the marked LSN, and then after it.
    const std::string expected(size, 'y');
    append_durably(expected, wal->get_insert_position().term);
    wal.reset();
    write_file_atomically(marker_path, marker);
    reopen();
    EXPECT_EQ(read_payloads().back(), expected);
    wal->begin_term(wal->get_insert_position().term + 1);
  }
}

TEST_F(WalTest, ReadLimitInsideARecordIsAnError) {
  wal.emplace(WalOptions{.directory = get_wal_directory()});
  wal->begin_term(2);
  const AppendResult result = append_durably("record", 2);
  Reader reader(*wal, result.start_lsn);
  EXPECT_THROW(reader.read_record(result.end_lsn - 1), Error);
}

TEST_F(WalTest, RemembersCorruptionOfSyncedRecords) {
  append_durably("first");
  append_durably("second");
  append_durably("third");
  modify_segment("second", [](File& file, size_t offset) { file.write_at(offset, "X"); });
  EXPECT_THROW(scan_log(get_wal_directory(), [](const Record&) {}), Error);
  EXPECT_EQ(capture_sql_state([&] { reopen(); }), sql_state::kDataCorrupted);
  wal.emplace(WalOptions{.directory = get_wal_directory(),
                         .try_quarantine_records = [](Lsn) { return true; }});
  reopen();
  EXPECT_THAT(read_payloads(), ElementsAre("first"));
  EXPECT_TRUE(wal->has_lost_durable_records());
  wal->clear_lost_durable_records();
  EXPECT_FALSE(wal->has_lost_durable_records());
}

TEST_F(WalTest, NeverReturnsACorruptRecordOfAnOlderSegment) {
  append_durably("first" + std::string(5000, 'x'));
  append_durably("second");
  modify_segment("first", [](File& file, size_t offset) { file.write_at(offset, "X"); });
  reopen();
  EXPECT_EQ(capture_sql_state([&] { read_payloads(); }), sql_state::kDataCorrupted);
}

TEST_F(WalTest, ReplacesADivergentTail) {
  const Lsn common_lsn = append_durably("common").end_lsn;
  wal->begin_term(2);
  append_durably(std::string(5000, 'x'), 2);
  const LogPosition stale{2, append_durably("stale", 2).end_lsn};
  wal->end_term();
  wal->truncate(common_lsn);
  EXPECT_EQ(wal->read_batch_after(stale, kMaxLsn, 100), std::nullopt);

  const std::string record = encode_record(RecordType::kLeanTransaction, "new", common_lsn);
  EXPECT_FALSE(wal->append_replicated({2, common_lsn}, record));
  EXPECT_THROW(std::ignore = wal->append_replicated({1, common_lsn + 1}, record), Error);
  EXPECT_TRUE(wal->append_replicated({1, common_lsn}, record));
  reopen();
  EXPECT_THAT(read_payloads(), ElementsAre("common", "new"));
  EXPECT_EQ(wal->get_flush_position(), (LogPosition{1, common_lsn + record.size()}));
}

TEST_F(WalTest, RemovesOnlyWhatNoHolderNeeds) {
  append_durably(std::string(5000, 'a'));
  const Lsn held_lsn = append_durably(std::string(5000, 'b')).start_lsn;
  append_durably("c");
  auto hold = wal->get_retention().acquire_hold("orders", held_lsn);
  wal->remove_unretained_segments();
  EXPECT_EQ(read_payloads().size(), 2U);
  EXPECT_EQ(wal->get_retention().acquire_hold("late", kFirstLsn), nullptr);
  EXPECT_EQ(wal->get_retention().acquire_oldest_hold("seed")->get_lsn(), held_lsn);
  EXPECT_EQ(wal->get_retention().describe_holds(), "orders from " + format_lsn(held_lsn));

  hold.reset();
  wal->remove_unretained_segments();
  EXPECT_THAT(read_payloads(), ElementsAre("c"));
  EXPECT_EQ(capture_sql_state([&] { wal->read_batch(held_lsn, kMaxLsn, 100); }),
            sql_state::kUndefinedFile);
}

TEST(TermHistory, FindsTheCommonEnd) {
  TermHistory left;
  left.add_term(1, 100);
  TermHistory right = left;
  EXPECT_EQ(left.find_common_end(500, right, 400), 400U);
  left.add_term(2, 300);
  right.add_term(3, 200);
  EXPECT_EQ(left.find_common_end(500, right, 400), 200U);
  EXPECT_EQ(left.get_term_at(100), 0U);
  EXPECT_EQ(left.get_term_at(300), 1U);
  EXPECT_EQ(left.get_term_at(301), 2U);
}

// `log` has a letter per record: L(ean), R(ich), + (on), - (off); C is a checkpoint in rich mode.
bool is_valid_log(std::string_view log) {
  Verifier verifier;
  const std::map<char, Record> records = {
      {'L', {1, 2, RecordType::kLeanTransaction}},
      {'R', {1, 2, RecordType::kRichTransaction}},
      {'+', {1, 2, RecordType::kStatus, "\1"}},
      {'-', {1, 2, RecordType::kStatus, std::string_view("\0", 1)}}};
  return sql_state::kSuccessfulCompletion == capture_sql_state([&] {
           for (const char letter : log) {
             letter == 'C' ? verifier.check_level(true, 2)
                           : verifier.check_record(records.at(letter));
           }
         });
}

TEST(Verifier, EnforcesInvariantI3) {
  for (const char* log : {"LRL+RR-RL+R", "RR-L", "L+RCR-L", "RCR"}) {
    EXPECT_TRUE(is_valid_log(log)) << log;
  }
  for (const char* log : {"+RLR", "++", "+--", "RL-", "CL", "LC", "-C", "C+"}) {
    EXPECT_FALSE(is_valid_log(log)) << log;
  }
}

}  // namespace
}  // namespace walshift::wal
