#include "sql/functions/registry.h"
#include "tests/unit/sql/sql_test_support.h"

namespace walshift::sql {
namespace {

// visit(value) is true and counts its calls, which shows how many rows a plan reads.
class PlannerTest : public SqlFixture {
 protected:
  PlannerTest() {
    const auto count_visit = [this](const FunctionCall&) {
      ++visit_count_;
      return types::Value::from_bool(true);
    };
    engine.get_functions().add_scalar("visit", {types::kInt8}, types::kBool, count_visit,
                                      Volatility::kStable);
    engine.get_functions().add_scalar("~", {types::kInt4, types::kInt4}, types::kBool, count_visit,
                                      Volatility::kStable);
    execute_sql(
        "CREATE TABLE t (id int PRIMARY KEY, tens smallint, ones bigint, name varchar(8) UNIQUE);"
        "CREATE INDEX ON t (tens, ones);"
        "INSERT INTO t SELECT i, i / 10, i % 10, 'n' || i FROM generate_series(0, 99) i");
  }

  int count_visits(std::string_view text) {
    visit_count_ = 0;
    execute_sql(text);
    return visit_count_;
  }

  // No condition moves before a match with a constant pattern, so this one sees every row.
  int count_scanned_rows(const std::string& clauses) {
    return count_visits("SELECT * FROM t WHERE id ~ 0 " + clauses);
  }

 private:
  int visit_count_ = 0;
};

TEST_F(PlannerTest, UsesIndexesForEqualities) {
  EXPECT_EQ(count_scanned_rows("AND ones = 1"), 100);
  EXPECT_EQ(count_scanned_rows("AND 5::bigint = id"), 1);
  EXPECT_EQ(count_scanned_rows("AND id = 5000000000"), 0);
  EXPECT_EQ(count_scanned_rows("AND name = 'n7'"), 1);
  EXPECT_EQ(count_scanned_rows("AND tens = 3"), 10);
  EXPECT_EQ(count_scanned_rows("AND tens = NULL"), 0);
}

TEST_F(PlannerTest, UsesIndexesForLists) {
  EXPECT_EQ(count_scanned_rows("AND id IN (3, 1, 3, NULL)"), 2);
  EXPECT_EQ(count_scanned_rows("AND (id = 1 OR id = 2)"), 2);
  EXPECT_EQ(count_scanned_rows("AND tens = ANY ('{1,2}') AND ones = 4"), 2);
  EXPECT_EQ(count_scanned_rows("AND id IN (SELECT generate_series(1, 4))"), 4);
}

TEST_F(PlannerTest, UsesIndexesForRanges) {
  EXPECT_EQ(count_scanned_rows("AND id BETWEEN 10 AND 14"), 5);
  EXPECT_EQ(count_scanned_rows("AND 97 < id"), 2);
  EXPECT_EQ(count_scanned_rows("AND tens = 2 AND ones < 3"), 3);
  EXPECT_EQ(count_scanned_rows("AND (tens, ones) > (8, 5)"), 14);
}

TEST_F(PlannerTest, UsesIndexOrder) {
  EXPECT_EQ(count_scanned_rows("ORDER BY id DESC LIMIT 3"), 3);
  EXPECT_EQ(count_scanned_rows("ORDER BY tens, ones LIMIT 3"), 3);
  EXPECT_EQ(count_scanned_rows("AND tens = 4 ORDER BY ones DESC LIMIT 2"), 2);
  EXPECT_EQ(count_scanned_rows("ORDER BY tens, ones DESC LIMIT 3"), 11);
  EXPECT_EQ(count_scanned_rows("ORDER BY tens NULLS FIRST LIMIT 3"), 100);
  EXPECT_EQ(count_visits("SELECT min(id), max(name) FROM t WHERE visit(id)"), 2);
}

TEST_F(PlannerTest, SkipsScanForFalseCondition) { EXPECT_EQ(count_scanned_rows("AND 1 = 0"), 0); }

TEST_F(PlannerTest, JoinsThroughIndexOrHashTable) {
  EXPECT_EQ(count_visits("SELECT FROM t a, t b WHERE a.id ~ 0 AND a.id = b.ones AND b.id = 5"), 1);
  EXPECT_EQ(count_visits("SELECT FROM t a JOIN t b ON visit(a.id + b.id) AND a.id + 1 = b.id + 1"),
            100);
  EXPECT_EQ(
      count_visits("UPDATE t SET ones = 0 FROM (VALUES (1), (2)) v (i) WHERE id ~ 0 AND id = i"),
      2);
}

TEST_F(PlannerTest, EvaluatesUncorrelatedSubqueriesOnce) {
  EXPECT_EQ(count_visits("SELECT (SELECT count(*) FROM t WHERE visit(id)) FROM t"), 100);
  EXPECT_EQ(count_visits("SELECT ones NOT IN (SELECT -id FROM t WHERE visit(id)) FROM t"), 100);
  EXPECT_EQ(count_visits("WITH w AS (SELECT id FROM t WHERE visit(id)) SELECT FROM w a, w b"), 100);
}

TEST_F(PlannerTest, HashesTableThatCorrelatedSubqueryRescans) {
  EXPECT_LE(count_visits("SELECT FROM t a WHERE NOT EXISTS (SELECT FROM t b WHERE visit(b.id) AND "
                         "b.ones = a.id + 10)"),
            500);
}

}  // namespace
}  // namespace walshift::sql
