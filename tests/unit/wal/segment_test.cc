#include "wal/segment.h"

#include <gtest/gtest.h>

#include "tests/unit/common/test_support.h"
#include "tests/unit/wal/record_support.h"

namespace walshift::wal {
namespace {

TEST(SegmentTest, ReportsProgressWithinALargeRecord) {
  const TemporaryDirectory directory;
  Segment::create(directory.get_path(), kFirstLsn);
  Segment segment(directory.get_path(), kFirstLsn, File::Mode::kReadWrite);
  const std::string payload(3 * kMaxUnsyncedSize, 'x');
  const std::string record = encode_record(RecordType::kLeanTransaction, payload, kFirstLsn);
  int progress_count = 0;
  segment.write_records(kFirstLsn, record, kFirstLsn, [&] { ++progress_count; });
  EXPECT_EQ(progress_count, 3);
  EXPECT_TRUE(segment.read_records(kFirstLsn, 1).bytes == record);
  EXPECT_EQ(segment.find_synced_lsn(), kFirstLsn);
}

}  // namespace
}  // namespace walshift::wal
