#include "tests/unit/sql/sql_test_support.h"

namespace walshift::sql {
namespace {

using transaction::is_blocked;
using transaction::IsolationLevel;
using transaction::start_task;

class ExecutorTest : public SqlFixture {
 protected:
  ExecutorTest() {
    execute_sql(
        "CREATE TABLE t (id int PRIMARY KEY, amount int CHECK (amount >= 0), name text NOT NULL "
        "DEFAULT 'x');"
        "INSERT INTO t VALUES (1, 10, 'a'), (2, NULL, 'b'), (3, 10, 'c')");
  }

  // Runs `second` until it blocks on the uncommitted `first`, then commits `first`.
  std::string execute_after_lock_wait(std::string_view first, std::string_view second) {
    session.begin_transaction();
    execute_sql(first);
    std::string result;
    auto task = start_task([&] { result = other_session.execute_sql(second); });
    EXPECT_TRUE(is_blocked(task));
    session.commit();
    const SqlState state = task.get();
    return state == sql_state::kSuccessfulCompletion ? result : std::string(state);
  }
};

TEST_F(ExecutorTest, SortsAndLimits) {
  EXPECT_EQ(execute_sql("SELECT id FROM t ORDER BY amount DESC, name DESC"), "2;3;1");
  EXPECT_EQ(execute_sql("SELECT DISTINCT ON (amount) id FROM t ORDER BY amount, id DESC"), "3;2");
  EXPECT_EQ(execute_sql(
                "SELECT i FROM generate_series(1, 2000) i ORDER BY i % 1000, -i LIMIT 3 OFFSET 1"),
            "1000;1001;1");
  EXPECT_EQ(execute_sql("SELECT id FROM t ORDER BY name LIMIT 9223372036854775807 OFFSET 2"), "3");
  EXPECT_EQ(session.capture_state("SELECT 1 LIMIT -1"), sql_state::kInvalidRowCountInLimitClause);
}

TEST_F(ExecutorTest, EvaluatesVolatileOutputsInResultOrder) {
  execute_sql("CREATE SEQUENCE s");
  EXPECT_EQ(execute_sql("SELECT name, nextval('s') FROM t ORDER BY name DESC LIMIT 2"), "c,1;b,2");
  EXPECT_EQ(execute_sql("SELECT nextval('s')"), "3");
}

TEST_F(ExecutorTest, Aggregates) {
  EXPECT_EQ(execute_sql("SELECT count(*), sum(amount), count(DISTINCT amount) FROM t"), "3,20,1");
  EXPECT_EQ(execute_sql("SELECT count(*), max(id) FROM t WHERE false"), "0,NULL");
  EXPECT_EQ(
      execute_sql(
          "SELECT amount, string_agg(name, '' ORDER BY id DESC) FROM t GROUP BY 1 ORDER BY 1"),
      "10,ca;NULL,b");
}

TEST_F(ExecutorTest, AdvancesSetReturningFunctionsTogether) {
  EXPECT_EQ(execute_sql("SELECT generate_series(1, 2), generate_series(5, 7)"), "1,5;2,6;NULL,7");
  EXPECT_EQ(execute_sql("SELECT * FROM unnest(ARRAY['a', 'b']) WITH ORDINALITY"), "a,1;b,2");
}

TEST_F(ExecutorTest, EvaluatesRecursiveQueriesOnDemand) {
  EXPECT_EQ(execute_sql("WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n "
                        "FROM r LIMIT 3"),
            "1;2;3");
  EXPECT_EQ(execute_sql("WITH RECURSIVE r (n) AS (SELECT 0 UNION SELECT (n + 1) % 3 FROM r) SELECT "
                        "count(*) FROM r a, r b"),
            "9");
  EXPECT_EQ(execute_sql("SELECT (WITH RECURSIVE r (n) AS (SELECT id UNION ALL SELECT n - 1 FROM r "
                        "WHERE n > 0) SELECT sum(n) FROM r) FROM t"),
            "1;3;6");
}

TEST_F(ExecutorTest, RejectsScalarSubqueryWithSeveralRows) {
  EXPECT_EQ(session.capture_state("SELECT (SELECT id FROM t)"), sql_state::kCardinalityViolation);
}

TEST_F(ExecutorTest, RejectsLongChainOfCommonTables) {
  std::string text = "WITH w0 AS (SELECT 1)";
  for (int i = 1; i <= 5000; ++i) {
    text += fmt::format(", w{} AS (SELECT * FROM w{})", i, i - 1);
  }
  EXPECT_EQ(session.capture_state(text + " SELECT * FROM w5000"), sql_state::kStatementTooComplex);
}

TEST_F(ExecutorTest, ChecksConstraints) {
  EXPECT_EQ(session.capture_state("INSERT INTO t VALUES (4, -1)"), sql_state::kCheckViolation);
  EXPECT_EQ(session.capture_state("UPDATE t SET name = NULL"), sql_state::kNotNullViolation);
  EXPECT_EQ(session.capture_state("UPDATE t SET id = 2 WHERE id = 1"), sql_state::kUniqueViolation);
  EXPECT_EQ(execute_sql("INSERT INTO t VALUES (4) RETURNING *"), "4,NULL,x");
}

TEST_F(ExecutorTest, LoadInKeyOrderFindsEarlierAndConcurrentRows) {
  execute_sql("INSERT INTO t VALUES (300)");
  session.begin_transaction();
  EXPECT_EQ(execute_sql("INSERT INTO t SELECT generate_series(101, 500) ON CONFLICT DO NOTHING"),
            "INSERT 0 399");
  other_session.execute_sql("INSERT INTO t VALUES (505), (800)");
  EXPECT_EQ(execute_sql("INSERT INTO t SELECT generate_series(501, 900) ON CONFLICT DO NOTHING"),
            "INSERT 0 398");
  other_session.execute_sql("INSERT INTO t VALUES (901)");
  EXPECT_EQ(session.capture_state("INSERT INTO t VALUES (901)"), sql_state::kUniqueViolation);
}

TEST_F(ExecutorTest, ResolvesConflicts) {
  const std::string action = " ON CONFLICT (id) DO UPDATE SET amount = t.amount + excluded.amount";
  EXPECT_EQ(execute_sql("INSERT INTO t VALUES (1), (4), (4) ON CONFLICT DO NOTHING"), "INSERT 0 1");
  EXPECT_EQ(execute_sql("INSERT INTO t VALUES (1, 5), (5, 5)" + action + " RETURNING id, amount"),
            "1,15;5,5");
  EXPECT_EQ(execute_sql("INSERT INTO t VALUES (1, 5)" + action + " WHERE t.amount < 15"),
            "INSERT 0 0");
  EXPECT_EQ(session.capture_state("INSERT INTO t VALUES (6, 1), (6, 1)" + action),
            sql_state::kCardinalityViolation);
}

TEST_F(ExecutorTest, StatementDoesNotSeeItsOwnWrites) {
  EXPECT_EQ(execute_sql("INSERT INTO t SELECT id + 3 FROM t"), "INSERT 0 3");
  EXPECT_EQ(execute_sql("UPDATE t SET id = id + 100"), "UPDATE 6");
  EXPECT_EQ(execute_sql(
                "UPDATE t SET amount = t.amount + 1 FROM t u WHERE t.id = 101 RETURNING t.amount"),
            "11");
}

TEST_F(ExecutorTest, RejectsWritesInReadOnlyTransaction) {
  session.begin_transaction();
  session.get_transaction().set_read_only(true);
  EXPECT_EQ(session.capture_state("DELETE FROM t WHERE false"), sql_state::kReadOnlySqlTransaction);
}

TEST_F(ExecutorTest, ReadCommittedRechecksNewestVersion) {
  EXPECT_EQ(execute_after_lock_wait("UPDATE t SET amount = 11 WHERE id = 1",
                                    "UPDATE t SET name = 'z' WHERE amount = 10 RETURNING id"),
            "3");
  EXPECT_EQ(
      execute_after_lock_wait("UPDATE t SET amount = 20 WHERE id = 1",
                              "UPDATE t SET amount = amount + 1 WHERE name = 'a' RETURNING amount"),
      "21");
  EXPECT_EQ(execute_after_lock_wait("UPDATE t SET amount = 0 WHERE id = 1",
                                    "UPDATE t SET amount = amount - 1 WHERE id = 1 AND amount > 0"),
            "UPDATE 0");
  EXPECT_EQ(execute_after_lock_wait("UPDATE t SET amount = 1 WHERE id = 1",
                                    "DELETE FROM t USING (VALUES (0)) v (n) WHERE amount = n"),
            "DELETE 0");
  EXPECT_EQ(execute_after_lock_wait("UPDATE t SET id = 9 WHERE id = 1",
                                    "DELETE FROM t WHERE name = 'a' RETURNING id"),
            "9");
}

TEST_F(ExecutorTest, LimitCountsOnlyRowsThatPassRecheck) {
  EXPECT_EQ(execute_after_lock_wait(
                "UPDATE t SET amount = 0 WHERE id = 1",
                "SELECT id FROM t WHERE amount = 10 ORDER BY name LIMIT 1 FOR UPDATE"),
            "3");
}

TEST_F(ExecutorTest, AppliesWaitPolicy) {
  other_session.begin_transaction();
  other_session.execute_sql("SELECT FROM t WHERE id = 1 FOR UPDATE");
  EXPECT_EQ(execute_sql("SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"), "2");
  EXPECT_EQ(session.capture_state("SELECT FROM t WHERE id = 1 FOR UPDATE NOWAIT"),
            sql_state::kLockNotAvailable);
  EXPECT_EQ(session.capture_state("SELECT FROM t LEFT JOIN t u ON true FOR UPDATE"),
            sql_state::kFeatureNotSupported);
}

TEST_F(ExecutorTest, DoesNotWaitForRowThatFailsConditionInSnapshot) {
  other_session.begin_transaction();
  other_session.execute_sql("UPDATE t SET amount = 0 WHERE id = 1");
  EXPECT_EQ(execute_sql("DELETE FROM t WHERE id = 1 AND amount = 0"), "DELETE 0");
}

TEST_F(ExecutorTest, RepeatableReadRejectsConcurrentUpdate) {
  session.begin_transaction(IsolationLevel::kRepeatableRead);
  execute_sql("SELECT 1");
  other_session.execute_sql("UPDATE t SET amount = 0 WHERE id = 1");
  EXPECT_EQ(execute_sql("DELETE FROM t WHERE id = 1 AND amount = 0"), "DELETE 0");
  EXPECT_EQ(session.capture_state("DELETE FROM t WHERE id = 1"), sql_state::kSerializationFailure);
}

TEST_F(ExecutorTest, OnlyReturnedDataWaitsForUnconfirmedCommit) {
  other_session.begin_transaction();
  other_session.execute_sql("UPDATE t SET amount = 20");
  is_apply_paused = true;
  auto commit = start_commit(other_session.get_transaction());
  session.begin_transaction();
  EXPECT_EQ(execute_sql("UPDATE t SET amount = amount + 1 WHERE id = 1"), "UPDATE 1");
  EXPECT_EQ(execute_sql("UPDATE t SET amount = 0 WHERE id = 2"), "UPDATE 1");
  EXPECT_EQ(execute_sql("INSERT INTO t VALUES (4) RETURNING id"), "4");
  auto task = start_task(
      [&] { EXPECT_EQ(execute_sql("DELETE FROM t WHERE id = 1 RETURNING amount"), "21"); });
  EXPECT_TRUE(is_blocked(task));
  is_apply_paused = false;
  EXPECT_EQ(task.get(), sql_state::kSuccessfulCompletion);
}

TEST_F(ExecutorTest, CursorKeepsItsSnapshot) {
  session.begin_transaction();
  PlanPtr plan = session.prepare_sql("SELECT name FROM t WHERE id IN (1, 2, 3)");
  const auto cursor = engine.open_cursor(plan, {}, session);
  EXPECT_EQ(fetch_rows(*cursor, *plan, 1), "a");
  other_session.execute_sql("DELETE FROM t WHERE id = 2");
  execute_sql("DELETE FROM t WHERE id = 3; SELECT 1");
  EXPECT_EQ(fetch_rows(*cursor, *plan), "b;c");
  EXPECT_EQ(execute_sql("SELECT name FROM t"), "a");
}

TEST_F(ExecutorTest, CachesPlansUntilCatalogOrSearchPathChanges) {
  session.begin_transaction();
  PlanPtr plan = session.prepare_sql("SELECT id FROM t");
  EXPECT_EQ(session.prepare_sql("SELECT id FROM t"), plan);
  EXPECT_NE(engine.find_cached_statement("SELECT id FROM t"), nullptr);
  execute_sql("CREATE SCHEMA s; CREATE TABLE s.t (id int); INSERT INTO s.t VALUES (7)");
  EXPECT_EQ(session.execute_plan(plan), "1;2;3");
  session.search_path = {"s"};
  EXPECT_EQ(session.execute_plan(plan), "7");
  execute_sql("DROP TABLE t; CREATE TABLE t (id text)");
  EXPECT_EQ(capture_sql_state([&] { session.execute_plan(plan); }),
            sql_state::kFeatureNotSupported);
}

TEST_F(ExecutorTest, EvictsLeastRecentlyUsedPlans) {
  session.begin_transaction();
  for (int i = 0; i < 3000; ++i) {
    session.prepare_sql(fmt::format("SELECT {}", i));
    ASSERT_NE(engine.find_cached_statement("SELECT 0"), nullptr);
  }
  EXPECT_EQ(engine.find_cached_statement("SELECT 1"), nullptr);
}

TEST_F(ExecutorTest, SharesPlanBetweenStatementsThatDifferInLiterals) {
  session.begin_transaction();
  auto first = engine.prepare_template("SELECT id + 1 FROM t WHERE name = 'a'", session).value();
  auto second = engine.prepare_template("SELECT id + 20 FROM t WHERE name = 'c'", session).value();
  EXPECT_EQ(first.plan, second.plan);
  EXPECT_EQ(session.execute_plan(second.plan, second.parameters), "23");
  auto rounded = engine.prepare_template("SELECT 1::numeric(10, 2)", session).value();
  EXPECT_EQ(session.execute_plan(rounded.plan, rounded.parameters), "1.00");
  EXPECT_FALSE(engine.prepare_template("SELECT 1::float(24)", session));
  EXPECT_FALSE(engine.prepare_template("SELECT * FROM t WHERE id = 'x'", session));
}

}  // namespace
}  // namespace walshift::sql
