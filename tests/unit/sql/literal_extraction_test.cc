#include "sql/engine/literal_extraction.h"

#include <gmock/gmock.h>

#include "types/type.h"

namespace walshift::sql {
namespace {

using testing::ElementsAre;

TEST(LiteralExtractionTest, ReplacesNumbersAndStrings) {
  const auto result = extract_literals("insert into t1 values(-1,5000000000,2.50,'it''s');\n");
  ASSERT_TRUE(result);
  EXPECT_EQ(result->text, "insert into t1 values(- $1 , $2 , $3 , $4 )");
  EXPECT_THAT(result->literals, ElementsAre("1", "5000000000", "2.50", "it's"));
  EXPECT_THAT(result->literal_types,
              ElementsAre(types::kInt4, types::kInt8, types::kNumeric, kInvalidOid));
}

TEST(LiteralExtractionTest, KeepsCommentsAndIdentifiers) {
  const auto result = extract_literals(R"(SELECT "1" /* 'a' */ FROM t ORDER BY b LIMIT 3)");
  ASSERT_TRUE(result);
  EXPECT_EQ(result->text, R"(SELECT "1" /* 'a' */ FROM t ORDER BY b LIMIT  $1 )");
}

TEST(LiteralExtractionTest, KeepsTheLiteralsThatAParameterCannotReplace) {
  for (const auto& [text, expected] : std::initializer_list<std::pair<const char*, const char*>>{
           {"SELECT a+1 FROM t WHERE b=2 GROUP BY 1 LIMIT 3",
            "SELECT a+1 FROM t WHERE b= $1  GROUP BY 1 LIMIT  $2 "},
           {"WITH w AS (SELECT 1::numeric(4,2)) TABLE w",
            "WITH w AS (SELECT  $1 ::numeric(4,2)) TABLE w"},
           {"SELECT 1e-5,.5,E'a',j->>'k',6", "SELECT 1e-5,.5,E'a',j->>'k', $1 "}}) {
    EXPECT_EQ(extract_literals(text).value().text, expected);
  }
}

TEST(LiteralExtractionTest, SplitsOnlyQueriesOfPlannableAndTransactionStatements) {
  EXPECT_THAT(split_statements("BEGIN; SELECT ';' /* ; */;\nCOMMIT;\n"),
              ElementsAre("BEGIN", "SELECT ';' /* ; */", "COMMIT"));
  for (const char* text :
       {"", ";", "SELECT 1; ", "SELECT ';' a", "SELECT 1; DROP TABLE t", "SELECT 1; /*"}) {
    EXPECT_THAT(split_statements(text), ElementsAre()) << text;
  }
}

TEST(LiteralExtractionTest, RejectsTextWhoseMeaningCouldChange) {
  for (const char* text : {"",
                           "BEGIN",
                           "SET a = 1",
                           "SELECT a",
                           "SELECT 1; SELECT 2",
                           "SELECT $1, 2",
                           "SELECT a FROM t ORDER BY 1",
                           "SELECT a FROM t GROUP BY (1)",
                           "SELECT DISTINCT ON (1) a FROM t",
                           "SELECT -2147483648",
                           "SELECT 9223372036854775808",
                           "SELECT 1e5",
                           "SELECT 1.5e5",
                           "SELECT .5",
                           "SELECT 5.",
                           "SELECT E'a\\n'",
                           "SELECT B'01'",
                           "SELECT U&'a'",
                           "SELECT $$a$$",
                           "SELECT 'a",
                           "SELECT 'a''"}) {
    EXPECT_FALSE(extract_literals(text)) << text;
  }
}

}  // namespace
}  // namespace walshift::sql
