#include <gtest/gtest.h>

#include "common/bytes.h"
#include "common/crypto.h"
#include "common/identifiers.h"
#include "tests/unit/common/test_support.h"

namespace walshift {
namespace {

TEST(Hmac, DoesNotDependOnThePreviousKey) {
  // The first bytes of RFC 4231's second case, and of the empty message with the empty key.
  EXPECT_TRUE(
      compute_hmac_sha256("Jefe", "what do ya want for nothing?").starts_with("\x5b\xdc\xc1\x46"));
  EXPECT_TRUE(compute_hmac_sha256({}, {}).starts_with("\xb6\x13\x67\x9a"));
}

TEST(Lsn, UsesPostgresNotation) {
  EXPECT_EQ(format_lsn(0x16B374D848), "16/B374D848");
  EXPECT_EQ(parse_lsn("16/b374d848"), 0x16B374D848U);
  for (const char* text : {"", "16", "/1", "1/", "1/123456789", "1/-1", "1/1 "}) {
    EXPECT_EQ(parse_lsn(text), std::nullopt) << text;
  }
}

TEST(Bytes, RoundTripsAndRejectsTruncatedInput) {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_big_endian<int16_t>(-2);
  writer.write_varint(UINT64_MAX);
  writer.write_string("parcel");
  EXPECT_EQ(bytes.substr(0, 2), "\xFF\xFE");

  ByteReader reader(bytes);
  EXPECT_EQ(reader.read_big_endian<int16_t>(), -2);
  EXPECT_EQ(reader.read_varint(), UINT64_MAX);
  EXPECT_EQ(reader.read_string(), "parcel");
  EXPECT_EQ(capture_sql_state([&] { reader.read_varint(); }), sql_state::kDataCorrupted);
}

TEST(StateFile, DetectsCorruptionAndOtherVersions) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "state";
  EXPECT_EQ(read_state_file(path, 1), std::nullopt);

  write_state_file(path, 2, "payload");
  EXPECT_EQ(read_state_file(path, 2), "payload");
  EXPECT_EQ(capture_sql_state([&] { read_state_file(path, 1); }),
            sql_state::kObjectNotInPrerequisiteState);

  File(path, File::Mode::kReadWrite).write_at(14, "X");
  EXPECT_EQ(capture_sql_state([&] { read_state_file(path, 2); }), sql_state::kDataCorrupted);
}

}  // namespace
}  // namespace walshift
