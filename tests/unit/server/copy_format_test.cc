#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "server/copy/format.h"
#include "tests/unit/common/test_support.h"

namespace walshift::server {
namespace {

using namespace std::string_literals;
using Fields = std::vector<std::optional<std::string>>;

const CopyOptions kText{.columns = {{"a"}, {"b"}}};
const CopyOptions kCsv{
    .format = CopyFormat::kCsv, .delimiter = ',', .null_text = "", .columns = kText.columns};
const CopyOptions kCsvWithEscape{.format = CopyFormat::kCsv,
                                 .delimiter = ',',
                                 .escape = '\\',
                                 .null_text = "N",
                                 .columns = kText.columns};
const CopyOptions kBinary{.format = CopyFormat::kBinary, .columns = kText.columns};

// With the default `chunk_size`, every token spans a chunk boundary.
Fields read_fields(const CopyOptions& options, std::string_view input, size_t chunk_size = 1) {
  size_t offset = 0;
  CopyReader reader(options, [&] {
    return offset < input.size()
               ? std::optional(input.substr(std::exchange(offset, offset + chunk_size), chunk_size))
               : std::nullopt;
  });
  Fields fields;
  while (reader.read_row()) {
    for (const CopyField& field : reader.get_fields()) {
      fields.push_back(field.is_null ? std::nullopt : std::optional(field.bytes));
    }
  }
  return fields;
}

TEST(CopyFormatTest, ReadsEscapesAndNulls) {
  EXPECT_EQ(read_fields(kText, "\\N\t\\\\N\n\\101\\x42\\xg\t\\\t\\n\n\\.\n"),
            (Fields{std::nullopt, "\\N", "ABxg", "\t\n"}));
  EXPECT_EQ(read_fields(kCsv, ",\"\"\n\"a\"\"\r\n\",b\n"),
            (Fields{std::nullopt, "", "a\"\r\n", "b"}));
  EXPECT_EQ(read_fields(kBinary,
                        std::string(kBinaryCopyHeader) + "\0\2\0\0\0\1x\xFF\xFF\xFF\xFF\xFF\xFF"s),
            (Fields{"x", std::nullopt}));
}

TEST(CopyFormatTest, AcceptsCommonFileVariants) {
  for (const char* input :
       {"1,2\n3,4", "1,2\r\n3,4\n", "1,2\r3,4\r", "\xEF\xBB\xBF\"1\",2\n\n3,4\n\n"}) {
    EXPECT_EQ(read_fields(kCsv, input), (Fields{"1", "2", "3", "4"})) << input;
  }
}

TEST(CopyFormatTest, RejectsHeaderWithSwappedColumns) {
  CopyOptions options = kCsv;
  options.header = CopyHeader::kPresent;
  EXPECT_EQ(capture_sql_state([&] { read_fields(options, "b,a\n1,2"); }),
            sql_state::kBadCopyFileFormat);
  for (const char* input : {"a,b\n1,2", "b,c\n1,2", "title\n1,2"}) {
    EXPECT_EQ(read_fields(options, input), (Fields{"1", "2"}));
  }
}

TEST(CopyFormatTest, RejectsMalformedInput) {
  for (const char* input : {"1\n", "1,2,3\n", "1,\"2\n", "1,2\n3,4\r5,6\n", "1,2\n\\.\n3,4\n"}) {
    EXPECT_EQ(capture_sql_state([&] { read_fields(kCsv, input); }), sql_state::kBadCopyFileFormat)
        << input;
  }
  for (const std::string& rows : {"\0\1"s, "\0\2\0\0\0\5x"s, "\xFF\xFFx"s}) {
    EXPECT_EQ(
        capture_sql_state([&] { read_fields(kBinary, std::string(kBinaryCopyHeader) + rows); }),
        sql_state::kBadCopyFileFormat);
  }
}

TEST(CopyFormatTest, FieldsSurviveRoundTrip) {
  EXPECT_TRUE(rc::check([] {
    const std::string alphabet = "\\\"\r\n\t,.Nx0" + std::string(*rc::gen::element(0, 200), 'a');
    const auto generator = rc::gen::container<std::string>(rc::gen::elementOf(alphabet));
    const Fields expected{*generator, *generator};
    for (const CopyOptions& options : {kText, kCsv, kCsvWithEscape}) {
      std::string line;
      append_copy_field(line, *expected[0], options, /*forces_quote=*/false);
      line += options.delimiter;
      append_copy_field(line, *expected[1], options, /*forces_quote=*/false);
      RC_ASSERT((read_fields(options, line + "\n") == expected));
      RC_ASSERT((read_fields(options, line + "\n", /*chunk_size=*/50) == expected));
    }
  }));
}

}  // namespace
}  // namespace walshift::server
