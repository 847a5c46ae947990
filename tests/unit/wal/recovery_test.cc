// Opening a log must truncate every torn write, and never drop a synced record silently.

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "tests/unit/common/test_support.h"
#include "tests/unit/wal/record_support.h"
#include "wal/segment.h"
#include "wal/wal.h"

namespace {
bool is_truncation_interrupted = false;
}  // namespace

// Emulates a power loss after the end of the last block, but not the new size, has become durable.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" int ftruncate(int descriptor, off_t size) noexcept {
  if (!is_truncation_interrupted) {
    return static_cast<int>(syscall(SYS_ftruncate, descriptor, size));
  }
  const std::string zeros(4096 - size % 4096, '\0');
  std::ignore = pwrite(descriptor, zeros.data(), zeros.size(), size);
  errno = EIO;
  return -1;
}

namespace walshift::wal {
namespace {

namespace fs = std::filesystem;

class RecoveryTest : public ::testing::Test {
 protected:
  static constexpr size_t kSegmentHeaderSize = 20;
  static constexpr size_t kSegmentSize = 300'000;  // Exceeds the padding, as the real size does.

  // Writes one group as a power loss just after its sync leaves it: with no sync marker, and with a
  // trailer that covers only the earlier groups.
  void write_group(const std::vector<std::string>& payloads) {
    if (end_lsn == kFirstLsn) {
      Wal::initialize(path, kFirstLsn, {});
    }
    std::string records;
    for (const std::string& payload : payloads) {
      records += encode_record(RecordType::kLeanTransaction, payload, end_lsn + records.size());
    }
    Segment(path, kFirstLsn, File::Mode::kReadWrite).write_records(end_lsn, records, end_lsn);
    end_lsn += records.size();
    fs::resize_file(first_path, 4096);  // Less padding to scan.
  }

  // Appends a term of `count` records that each fill a segment. Returns all segments.
  std::vector<Lsn> write_term(Term term, int count) {
    Wal wal({.directory = path, .segment_size = kSegmentSize});
    wal.begin_term(term);
    for (; count > 0; --count) {
      end_lsn =
          wal.append(RecordType::kLeanTransaction, std::string(kSegmentSize, 'x'), term).end_lsn;
      wal.get_flush_watermark().wait_for(end_lsn);
    }
    return Segment::list_segments(path);
  }

  SqlState open_log(Lsn redo_lsn = kFirstLsn) const {
    return capture_sql_state([&] { const Wal wal({.directory = path, .redo_lsn = redo_lsn}); });
  }

  void write_bytes(size_t offset, std::string_view bytes) const {
    File(first_path, File::Mode::kReadWrite).write_at(offset, bytes);
  }

  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "wal";
  const Path first_path = Segment::get_path(path, kFirstLsn);
  Lsn end_lsn = kFirstLsn;
};

TEST_F(RecoveryTest, DetectsAFlippedBitInEveryByteOfTheRecords) {
  write_group({"first"});
  write_group({std::string(23, 'x'), "", "last"});
  const std::string original = read_file(first_path);
  for (size_t offset = 0; offset < kSegmentHeaderSize + end_lsn - kFirstLsn; ++offset) {
    for (const int mask : {0x01, 0x20}) {
      std::string corrupt = original;
      corrupt[offset] = static_cast<char>(corrupt[offset] ^ mask);
      write_bytes(0, corrupt);
      ASSERT_EQ(open_log(), "XX001") << offset;
      ASSERT_TRUE(read_file(first_path) == corrupt) << offset;
    }
  }
}

TEST_F(RecoveryTest, AcceptsEverySubsetOfTheSectorsOfAWrite) {
  constexpr size_t kSectorSize = 512;
  constexpr unsigned kSectorCount = 4;
  // The write starts inside a sector, or has a sector boundary in its first size or checksum.
  for (const size_t first_size : {100, 476, 482, 483}) {
    fs::remove_all(path);
    end_lsn = kFirstLsn;
    write_group({std::string(first_size, 'a')});
    const Lsn synced_lsn = end_lsn;
    const std::string before = read_file(first_path);
    write_group({std::string(700, 'b'), "c", std::string(600, 'd')});
    const std::string after = read_file(first_path);
    for (unsigned subset = 0; subset < 1U << kSectorCount; ++subset) {
      for (unsigned sector = 0; sector < kSectorCount; ++sector) {
        const std::string& source = ((subset >> sector) & 1) != 0 ? after : before;
        write_bytes(sector * kSectorSize, source.substr(sector * kSectorSize, kSectorSize));
      }
      const LogExtent extent = inspect_log(path);
      ASSERT_FALSE(extent.has_lost_records()) << first_size << " " << subset;
      ASSERT_GE(extent.end_lsn, synced_lsn);
    }
  }
}

TEST_F(RecoveryTest, DetectsEachMissingOrTruncatedSegment) {
  for (const Lsn start_lsn : write_term(1, 4)) {
    const Path segment_path = Segment::get_path(path, start_lsn);
    const std::string original = read_file(segment_path);
    fs::resize_file(segment_path, 500);
    EXPECT_EQ(open_log(), "XX001");
    fs::remove(segment_path);
    EXPECT_EQ(open_log(), "XX001");
    write_file_atomically(segment_path, original);
  }
  EXPECT_EQ(open_log(), "00000");
}

TEST_F(RecoveryTest, DetectsAnOlderSegmentOrTermHistory) {
  write_term(1, 0);
  Term term = 1;
  for (const Path& file_path : {first_path, path / "terms"}) {
    const std::string older = read_file(file_path);
    write_term(++term, 0);
    const std::string current = read_file(file_path);
    write_file_atomically(file_path, older);
    EXPECT_EQ(open_log(), "XX001");
    write_file_atomically(file_path, current);
  }
}

TEST_F(RecoveryTest, StartsAfterAGapThatPrecedesTheRedoLsn) {
  const std::vector<Lsn> start_lsns = write_term(1, 4);
  fs::remove(Segment::get_path(path, start_lsns[1]));
  Wal wal({.directory = path, .redo_lsn = start_lsns[3]});
  EXPECT_EQ(wal.get_retention().get_oldest_lsn(), start_lsns[2]);
  fs::remove(Segment::get_path(path, start_lsns[2]));
  EXPECT_EQ(capture_sql_state([&] { wal.read_batch(start_lsns[2], kMaxLsn, 1); }), "XX001");
}

TEST_F(RecoveryTest, SkipsACorruptRecordBeforeTheRedoLsn) {
  write_group({"checkpointed"});
  write_bytes(kSegmentHeaderSize, "X");
  const Lsn redo_lsn = end_lsn;
  EXPECT_EQ(inspect_log(path, redo_lsn).end_lsn, end_lsn);
  write_group({"later"});
  EXPECT_EQ(open_log(redo_lsn), "00000");
  EXPECT_EQ(inspect_log(path, redo_lsn).end_lsn, end_lsn);
}

TEST_F(RecoveryTest, TruncationRemovesTheRecordsOfAFailedWrite) {
  Wal wal({.directory = path});
  end_lsn = wal.begin_term(1).end_lsn;
  wal.get_flush_watermark().wait_for(end_lsn);
  wal.end_term();
  const std::string payload = std::string(50, '-') + "never synced";
  write_bytes(kSegmentHeaderSize + end_lsn - kFirstLsn,
              encode_record(RecordType::kLeanTransaction, payload, end_lsn));
  wal.truncate(end_lsn);
  EXPECT_EQ(read_file(first_path).find("never synced"), std::string::npos);
}

TEST_F(RecoveryTest, InterruptedTruncationIsNoCorruption) {
  Lsn kept_end_lsn = kInvalidLsn;
  {
    Wal wal({.directory = path});
    kept_end_lsn = wal.begin_term(1).end_lsn;
    end_lsn = wal.append(RecordType::kLeanTransaction, std::string(10'000, 'x'), 1).end_lsn;
  }
  SyncMarker(path).write_contents(kept_end_lsn, TermHistory::load(path));
  is_truncation_interrupted = true;
  EXPECT_THROW(Segment(path, kFirstLsn, File::Mode::kReadWrite).truncate(kept_end_lsn), Error);
  is_truncation_interrupted = false;
  const LogExtent extent = inspect_log(path);
  EXPECT_FALSE(extent.has_lost_records());
  EXPECT_EQ(extent.end_lsn, kept_end_lsn);
}

}  // namespace
}  // namespace walshift::wal
