#include "sql/engine/shape_cache.h"

#include <gtest/gtest.h>

#include <random>

namespace walshift::sql {
namespace {

TEST(ShapeCacheTest, ReusesAShapeOnlyForLiteralsOfTheSameTypes) {
  ShapeCache cache;
  cache.make_template("UPDATE t1 SET a = 1, b = 2.5 WHERE c = 'x';");
  const auto result = cache.make_template("UPDATE t1 SET a = 345, b = 10.25 WHERE c = 'it''s';");
  EXPECT_EQ(cache.get_hit_count(), 1);
  EXPECT_EQ(result.value().literals, (std::vector<std::string>{"345", "10.25", "it's"}));
  cache.make_template("UPDATE t1 SET a = 5000000000, b = 2.5 WHERE c = 'x';");
  cache.make_template("UPDATE t2 SET a = 1, b = 2.5 WHERE c = 'x';");
  EXPECT_EQ(cache.get_hit_count(), 1);
}

TEST(ShapeCacheTest, AgreesWithTheLexerOnAnyTextInPlaceOfALiteral) {
  constexpr std::string_view kPatterns[] = {"SELECT ?",
                                            "SELECT a FROM t WHERE b = ? AND c IN (?,-?);",
                                            "SELECT ?,?  ;  \n",
                                            "SELECT ?? /* ? */ -- ?",
                                            "SELECT \"?\", j->>?, E?, t.?, ?[1], ?e?",
                                            "SELECT a+? FROM t WHERE b=? ORDER BY ? LIMIT ?",
                                            "SELECT ?::numeric(?), $a$?$a$, date ?"};
  constexpr std::string_view kUsualLiterals[] = {"7", "123", "'a'", "'b''c'", "1.5"};
  constexpr std::string_view kRareLiterals[] = {"",
                                                "2147483647",
                                                "2147483648",
                                                "2147483649",
                                                "9223372036854775808",
                                                "1.",
                                                ".5",
                                                "1.5.5",
                                                "1e5",
                                                "''",
                                                "'",
                                                "'a''",
                                                "'a' 'b'",
                                                "'\\'",
                                                "a",
                                                "$1",
                                                ";",
                                                "1;",
                                                "'a';--'",
                                                "*/",
                                                "00000000001",
                                                "'\n'"};
  std::mt19937 random(1);
  ShapeCache cache;
  for (int round = 0; round < 20'000; ++round) {
    std::string text;
    for (const char character : kPatterns[random() % std::size(kPatterns)]) {
      if (character != '?') {
        text += character;
      } else {
        text += random() % 6 != 0 ? kUsualLiterals[random() % std::size(kUsualLiterals)]
                                  : kRareLiterals[random() % std::size(kRareLiterals)];
      }
    }
    const std::optional<StatementTemplate> expected = extract_literals(text);
    const std::optional<StatementTemplate> result = cache.make_template(text);
    ASSERT_EQ(result.has_value(), expected.has_value()) << text;
    if (result) {
      ASSERT_EQ(std::tie(result->text, result->literals, result->literal_types),
                std::tie(expected->text, expected->literals, expected->literal_types))
          << text;
    }
  }
  EXPECT_GT(cache.get_hit_count(), 1000);
}

}  // namespace
}  // namespace walshift::sql
