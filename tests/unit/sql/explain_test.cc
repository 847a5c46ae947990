#include <gmock/gmock.h>

#include "tests/unit/sql/sql_test_support.h"

namespace walshift::sql {
namespace {

using testing::HasSubstr;

class ExplainTest : public SqlFixture {
 protected:
  ExplainTest() {
    execute_sql(
        "CREATE TABLE t (id int PRIMARY KEY, tens int, name text); CREATE INDEX ON t (tens);"
        "INSERT INTO t SELECT i, nullif(i / 10, 9), 'n' || i FROM generate_series(0, 99) i");
  }

  // Returns each line after a line end.
  std::string explain_query(const std::string& text) {
    std::string plan = "\n" + execute_sql("EXPLAIN " + text);
    std::ranges::replace(plan, ';', '\n');
    return plan;
  }
  std::string analyze_query(const std::string& text) {
    return explain_query("(ANALYZE, TIMING OFF, SUMMARY 0, COSTS false) " + text);
  }
};

TEST_F(ExplainTest, DescribesScansAndClauses) {
  EXPECT_EQ(analyze_query("SELECT name, count(*) FROM t WHERE tens > 7 AND name <> 'n80' "
                          "GROUP BY 1 ORDER BY 2 DESC LIMIT 3"),
            R"(
Limit (actual rows=3.00 loops=1)
  ->  Sort (actual rows=3.00 loops=1)
        Sort Key: count(*) DESC
        ->  HashAggregate (actual rows=9.00 loops=1)
              Group Key: name
              ->  Index Scan using t_tens_idx on t (actual rows=9.00 loops=1)
                    Index Cond: (tens > 7)
                    Filter: (name <> 'n80')
                    Rows Removed by Filter: 1)");
}

TEST_F(ExplainTest, DescribesHashJoinsAndSubqueries) {
  EXPECT_EQ(explain_query("(COSTS OFF) WITH w AS MATERIALIZED (SELECT 1 AS one) SELECT FROM t LEFT "
                          "JOIN t u USING (name) "
                          "WHERE t.id > (SELECT one FROM w)"),
            R"(
Hash Right Join
  Hash Cond: (t.name = t_1.name)
  ->  Seq Scan on t
  ->  Index Scan using t_pkey on t
        Index Cond: (t_1.id > (InitPlan 1))
  InitPlan 1
    ->  CTE Scan on w
  CTE w
    ->  Result)");
}

TEST_F(ExplainTest, IndexJoinChangesToAHashTableAfterManyLookups) {
  // The subquery hides the row count from the planner.
  const auto make_query = [](int row_count) {
    return fmt::format(
        "SELECT count(*), count(id), sum(id) FROM generate_series(1, (SELECT {})) i "
        "LEFT JOIN t ON tens = nullif(i % 10, 0) AND id % 2 = 0",
        row_count);
  };
  EXPECT_EQ(execute_sql(make_query(10)), "42,40,1960");
  EXPECT_THAT(analyze_query(make_query(10)), HasSubstr("Seq Scan on t (never executed)"));
  EXPECT_EQ(execute_sql(make_query(10000)), "42000,40000,1960000");
  EXPECT_THAT(analyze_query(make_query(10000)),
              HasSubstr("Seq Scan on t (actual rows=100.00 loops=1)"));
}

TEST_F(ExplainTest, WritesOnlyWithAnalyze) {
  EXPECT_EQ(analyze_query("DELETE FROM t WHERE id = 1"), R"(
Delete on t (actual rows=0.00 loops=1)
  ->  Locking Lookup using t_pkey on t (actual rows=1.00 loops=1)
        Index Cond: (id = 1))");
  session.begin_transaction();
  session.get_transaction().set_read_only(true);
  EXPECT_THAT(explain_query("DELETE FROM t"), HasSubstr("LockRows"));
  EXPECT_EQ(execute_sql("SELECT count(*) FROM t"), "99");
  EXPECT_EQ(session.capture_state("EXPLAIN ANALYZE DELETE FROM t"),
            sql_state::kReadOnlySqlTransaction);
}

TEST_F(ExplainTest, FormatsJsonAndAcceptsParameters) {
  session.begin_transaction();
  PlanPtr plan = session.prepare_sql(
      R"(EXPLAIN (FORMAT JSON, COSTS OFF) SELECT FROM t WHERE name = $1 || '"' LIMIT 1)");
  EXPECT_EQ(session.execute_plan(plan, {types::Value::from_text("a")}),
            R"([{"Plan": {"Node Type": "Limit", "Plans": [{"Node Type": "Seq Scan", )"
            R"json("Relation Name": "t", "Filter": "(name = ($1 || '\"'))"}]}}])json");
}

TEST_F(ExplainTest, RejectsUnsupportedOptionsAndStatements) {
  for (const char* text : {"(FORMAT XML) SELECT", "VERBOSE SELECT", "EXECUTE name"}) {
    EXPECT_EQ(session.capture_state(std::string("EXPLAIN ") + text),
              sql_state::kFeatureNotSupported);
  }
  EXPECT_EQ(session.capture_state("EXPLAIN (FAST) SELECT"), sql_state::kSyntaxError);
  EXPECT_EQ(session.capture_state("EXPLAIN (ANALYZE maybe) SELECT"), sql_state::kSyntaxError);
}

}  // namespace
}  // namespace walshift::sql
