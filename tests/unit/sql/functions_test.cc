#include "tests/unit/sql/function_support.h"

namespace walshift::sql {
namespace {

using testing::ElementsAre;

class BuiltinFunctionTest : public testing::Test {
 protected:
  struct Case {
    std::string name;
    std::initializer_list<std::string> arguments;
    std::string expected;
  };

  void expect_results(std::initializer_list<Case> cases) {
    for (const auto& [name, arguments, expected] : cases) {
      EXPECT_EQ(caller_.call_function(name, arguments), expected)
          << name << testing::PrintToString(arguments);
    }
  }

  FunctionCaller caller_;
};

TEST_F(BuiltinFunctionTest, ResolvesOverloads) {
  expect_results({
      {"+", {"int2:1", "int8:2"}, "int8:3"},
      {"+", {"int2:1", "unknown:2"}, "int2:3"},
      {"+", {"float4:1", "int4:2"}, "float8:3"},
      {"+", {"unknown:1", "unknown:2"}, "42725"},
      {"=", {"text:1", "int4:1"}, "42883"},
      {"=", {"varchar:a", "bpchar:a "}, "bool:t"},
      {"||", {"unknown:a", "int4:1"}, "text:a1"},
      {"||", {"_int4:{1}", "numeric:2.5"}, "_numeric:{1,2.5}"},
  });
}

TEST_F(BuiltinFunctionTest, ChecksArithmeticAndCasts) {
  expect_results({
      {"+", {"int4:2147483647", "int4:1"}, "22003"},
      {"/", {"int8:-9223372036854775808", "int4:-1"}, "22003"},
      {"%", {"int4:1", "int4:0"}, "22012"},
      {"*", {"float8:1e308", "int4:10"}, "22003"},
      {"/", {"int4:101", "numeric:100.0"}, "numeric:1.0100000000000000"},
      {"/", {"numeric:2", "int4:3"}, "numeric:0.66666666666666666667"},
      {"floor", {"numeric:-0.5"}, "numeric:-1"},
      {"-", {"pg_lsn:1/0", "pg_lsn:0/1"}, "numeric:4294967295"},
      {"::int4", {"numeric:2.5"}, "int4:3"},
      {"::int4", {"float8:2.5"}, "int4:2"},
      {"::text", {"bool:t"}, "text:true"},
      {"::date", {"int4:1"}, "42846"},
  });
}

TEST_F(BuiltinFunctionTest, ProcessesStrings) {
  expect_results({
      {"md5", {"unknown:"}, "text:d41d8cd98f00b204e9800998ecf8427e"},
      {"substr", {"text:aébc", "int4:0", "int4:3"}, "text:aé"},
      {"lpad", {"text:a", "int4:4", "text:éb"}, "text:ébéa"},
      {"format", {"text:%I=%L", "text:user", "text:a'b"}, "text:\"user\"='a''b'"},
      {"concat_ws", {"text:,", "int4:1", "text", "bool:t"}, "text:1,t"},
      {"~~", {"text:abéb%", "text:%b_b\\%"}, "bool:t"},
      {"~*", {"name:Orders", "text:^(ord.*)$"}, "bool:t"},
      {"repeat", {"text:ab", "int4:2000000000"}, "54000"},
  });
}

TEST_F(BuiltinFunctionTest, UsesTheSessionTimeZone) {
  caller_.set_time_zone("America/New_York");
  expect_results({
      {"+",
       {"timestamptz:2024-03-09 12:00", "interval:1 day"},
       "timestamptz:2024-03-10 12:00:00-04"},
      {"+",
       {"timestamptz:2024-03-09 12:00", "interval:24 h"},
       "timestamptz:2024-03-10 13:00:00-04"},
      {"extract", {"text:day", "timestamptz:2024-01-01 00:00Z"}, "numeric:31"},
  });
}

TEST_F(BuiltinFunctionTest, AggregatesAndGeneratesRows) {
  expect_results({
      {"count", {}, "int8:2"},
      {"sum", {"int8:9223372036854775807"}, "numeric:18446744073709551614"},
      {"string_agg", {"text:a", "text:,"}, "text:a,a"},
      {"array_agg", {"int4"}, "_int4:{NULL,NULL}"},
      {"unnest", {"int2vector:1 2"}, "_int2:{1,2}"},
      {"generate_series", {"int4:5", "int4:1", "int4:-2"}, "_int4:{5,3,1}"},
      {"generate_series",
       {"int8:9223372036854775807", "int8:9223372036854775807"},
       "_int8:{9223372036854775807}"},
      {"generate_series", {"int4:1", "int4:2", "int4:0"}, "22023"},
  });
}

TEST(FunctionRegistryTest, MapsNamedDefaultAndVariadicArguments) {
  using namespace types;
  FunctionRegistry registry;
  registry.add_function(
      {.name = "example",
       .parameters = {{kName, "name"}, {kBool, "flag", Value()}, {kText, "options", Value()}},
       .is_variadic = true});
  const auto get_sources = [&](const std::vector<Type>& argument_types,
                               const std::vector<std::string>& names = {},
                               bool has_variadic_array = false) {
    return registry.resolve_function("example", argument_types, names, has_variadic_array)
        .argument_sources;
  };
  EXPECT_THAT(get_sources({kUnknown}), ElementsAre(0, ResolvedFunction::kDefaultArgument));
  EXPECT_THAT(get_sources({kBool, kText}, {"flag", "name"}), ElementsAre(1, 0));
  EXPECT_THAT(get_sources({kName, kBool, kText, kText}), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(get_sources({kName, kBool, kTextArray}, {}, true), ElementsAre(0, 1, 2));
  EXPECT_THROW(get_sources({kBool}, {"flag"}), Error);
}

}  // namespace
}  // namespace walshift::sql
