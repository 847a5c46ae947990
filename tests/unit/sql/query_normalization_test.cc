#include "sql/parser/query_normalization.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace walshift::sql {
namespace {

TEST(QueryNormalization, ReplacesConstants) {
  for (const auto& [text, expected] : std::initializer_list<std::pair<const char*, const char*>>{
           {" SELECT -1.5e-3, .5, 0xFF, a1 -2, $$x$$, E'\\'' FROM t2 /* 7 */ WHERE b=-4",
            "SELECT $1, $2, $3, a1 -$4, $5, $6 FROM t2 /* 7 */ WHERE b=$7"},
           {"SELECT 'x', $2 ORDER BY 2 DESC, 1 LIMIT 5",
            "SELECT $3, $2 ORDER BY 2 DESC, 1 LIMIT $4"},
           {"a IN (1, -2, $1) OR a IN (3) OR a IN (4, b) OR ARRAY['x', 'y']",
            "a IN ($1 /*, ... */) OR a IN ($2) OR a IN ($3, b) OR ARRAY[$4 /*, ... */]"},
           {"ALTER ROLE \"5\" PASSWORD 'secret'", "ALTER ROLE \"5\" PASSWORD $1"}}) {
    EXPECT_EQ(normalize_query(text, 100), expected);
  }
  EXPECT_EQ(normalize_query("SELECT 'secret', äö", 15), "SELECT $1, äö");
  EXPECT_EQ(normalize_query("SELECT 'secret', äö", 14), "SELECT $1, ä");
}

TEST(QueryNormalization, DistinguishesStructureOnly) {
  EXPECT_EQ(compute_query_id("SELECT a FROM t WHERE b = -1.5 AND c IN (1, 2, 3)"),
            compute_query_id("select A from t /* x */ where b=$1 and c in ('x')"));
  const std::vector<const char*> texts = {"SELECT a",
                                          "SELECT \"A\"",
                                          "SELECT \"a\"",
                                          "SELECT a b",
                                          "SELECT ab",
                                          "SELECT 1",
                                          "SELECT 1, 2",
                                          "SELECT a - 1",
                                          "SELECT a + 1",
                                          "SELECT a, b ORDER BY 1",
                                          "SELECT a, b ORDER BY 2"};
  std::set<int64_t> ids;
  for (const char* text : texts) {
    EXPECT_TRUE(ids.insert(compute_query_id(text)).second) << text;
  }
}

TEST(QueryNormalization, HidesStringsInAnySequenceOfTokens) {
  constexpr std::array kTokens = {"1", "-", ".",    "e",    "$1",     "(", ")",         "[",
                                  "]", ",", " in ", " by ", " array", " ", " 'secret' "};
  std::minstd_rand random(1);
  for (int round = 0; round < 20'000; ++round) {
    std::string text;
    for (size_t count = random() % 12; count > 0; --count) {
      text += kTokens[random() % kTokens.size()];
    }
    if (text.find("--") == std::string::npos) {
      ASSERT_EQ(normalize_query(text, 200).find("secret"), std::string::npos) << text;
    }
    ASSERT_NE(compute_query_id(text), 0);
  }
}

}  // namespace
}  // namespace walshift::sql
