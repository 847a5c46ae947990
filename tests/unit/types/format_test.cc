#include "types/format.h"

#include <gmock/gmock.h>

#include "tests/unit/common/test_support.h"
#include "types/identifier.h"

namespace walshift::types {
namespace {

Type make_type(std::string_view name, const std::vector<int32_t>& modifiers) {
  return resolve_type(name, modifiers);
}

TEST(FormatTest, NormalizesInput) {
  const FormatOptions options{TimeZone::parse_setting("america/new_york").value()};
  const std::tuple<Type, const char*, const char*> cases[] = {
      {kInt4, " +1_000 ", "1000"},
      {kInt2, "-0x8000", "-32768"},
      {kBool, "YES", "t"},
      {kFloat4, "1000000", "1e+06"},
      {kFloat8, "1e23", "9.999999999999999e+22"},
      {kNumeric, "-0.0", "0.0"},
      {make_type("numeric", {4, 2}), "-1.005", "-1.01"},
      {make_type("numeric", {2, -2}), "1250", "1300"},
      {make_type("bpchar", {3}), "é", "é  "},
      {make_type("varchar", {2}), "éé  ", "éé"},
      {make_type("timestamp", {0}), "2024-12-31 23:59:59.5", "2025-01-01 00:00:00"},
      {kTimestamptz, "Jan 8, 1999 4:05 PM PST", "1999-01-08 19:05:00-05"},
      {kTimestamptz, "2024-03-10T02:30", "2024-03-10 03:30:00-04"},
      {kTimestamptz, "2024-11-03 01:30", "2024-11-03 01:30:00-05"},
      {kInterval, "P1Y2M3DT4H5M6.5S", "1 year 2 mons 3 days 04:05:06.5"},
      {kTextArray, "{ a b , null }", "{\"a b\",NULL}"},
      {kRegtype, "INT[]", "integer[]"},
  };
  for (const auto& [type, input, expected] : cases) {
    EXPECT_EQ(format_text(parse_text(input, type, options), type.oid, options), expected);
  }
}

TEST(FormatTest, RejectsInvalidText) {
  const std::tuple<Type, const char*, SqlState> cases[] = {
      {kInt4, "", "22P02"},
      {kInt4, "2147483648", "22003"},
      {kFloat4, "1e39", "22003"},
      {kNumeric, "1e99999999999999999999", "22003"},
      {make_type("numeric", {4, 2}), "99.995", "22003"},
      {make_type("varchar", {2}), "abc", "22001"},
      {kText, "\xC3", "22021"},
      {kDate, "2023-02-29", "22008"},
      {kDate, "2023-02", "22007"},
      {kTimestamptz, "now", "0A000"},
      {kInterval, "99999999999 days", "22015"},
      {kTextArray, "{a,}", "22P02"},
      {kTextArray, "{{a}}", "0A000"},
  };
  for (const auto& [type, input, expected] : cases) {
    EXPECT_EQ(capture_sql_state([&] { parse_text(input, type); }), expected) << input;
  }
}

TEST(FormatTest, RejectsInvalidBinary) {
  EXPECT_EQ(capture_sql_state([] { parse_binary("abc", kInt4); }), "08P01");
  EXPECT_EQ(capture_sql_state([] { parse_binary("abc", kInt2); }), "22P03");
  EXPECT_EQ(capture_sql_state([] { parse_binary("\xFF", kText); }), "22021");
  std::string null_element;
  append_binary(null_element, Value::from_array({Value()}, 0), kInt2Vector);
  EXPECT_EQ(capture_sql_state([&] { parse_binary(null_element, kInt2Vector); }), "22P03");
}

TEST(TypeTest, FormatsModifiers) {
  EXPECT_EQ(format_type(make_type("numeric", {10, -2})), "numeric(10,-2)");
  EXPECT_EQ(format_type(make_type("timestamptz", {3})), "timestamp(3) with time zone");
}

TEST(IdentifierTest, QuotesAndSplits) {
  EXPECT_EQ(quote_identifier("orders"), "orders");
  EXPECT_EQ(quote_identifier("order"), "\"order\"");
  EXPECT_THAT(split_identifiers(" Public . " + quote_identifier("A.\"b")),
              testing::ElementsAre("public", "A.\"b"));
  EXPECT_EQ(capture_sql_state([] { split_identifiers("a."); }), sql_state::kInvalidName);
}

}  // namespace
}  // namespace walshift::types
