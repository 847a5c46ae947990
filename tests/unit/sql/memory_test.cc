#include "common/memory_budget.h"
#include "tests/unit/sql/sql_test_support.h"

namespace walshift::sql {
namespace {

class MemoryTest : public SqlFixture {
 protected:
  MemoryTest() { set_memory_budget(size_t{16} << 20); }
  ~MemoryTest() override { set_memory_budget(0); }

  void exhaust_work_memory() { other_sessions_.force_add_bytes(get_work_memory_limit()); }

 private:
  MemoryReservation other_sessions_;
};

TEST_F(MemoryTest, SortIsStableAcrossSeveralMergePasses) {
  exhaust_work_memory();
  const size_t reserved_size = get_reserved_work_memory();
  session.begin_transaction();
  PlanPtr plan = session.prepare_sql(
      "SELECT i, ARRAY[ROW(i, NULL)], repeat('x', 500) FROM generate_series(0, 29999) i "
      "ORDER BY i % 100");
  auto cursor = engine.open_cursor(plan, {}, session);
  for (int index = 0; index < 30000; ++index) {
    ASSERT_EQ(fetch_rows(*cursor, *plan, 1),
              fmt::format("{0},{{\"({0},)\"}},{1:x>500}", index / 300 + index % 300 * 100, ""));
    ASSERT_LT(get_reserved_work_memory() - reserved_size, size_t{2} << 20);
  }
  EXPECT_FALSE(cursor->fetch_row());
  cursor.reset();
  EXPECT_EQ(get_reserved_work_memory(), reserved_size);
}

TEST_F(MemoryTest, EveryUserOfTheSorterSpills) {
  exhaust_work_memory();
  const std::string source = " FROM generate_series(1, 30000) i";
  EXPECT_EQ(execute_sql("SELECT i" + source + " ORDER BY -i LIMIT 2 OFFSET 20000"), "10000;9999");
  EXPECT_EQ(execute_sql("SELECT sum(i ORDER BY -i)" + source), "450015000");
  EXPECT_EQ(execute_sql("SELECT bool_and(r = (i + 999) / 1000) FROM (SELECT i, rank() OVER "
                        "(PARTITION BY i % 1000 ORDER BY i) AS r" +
                        source + ") s"),
            "t");
}

TEST_F(MemoryTest, ValuesThatExceedTheLimitFailAndReleaseTheirMemory) {
  const size_t reserved_size = get_reserved_work_memory();
  for (const char* query :
       {"SELECT array_agg(i) FROM {0}", "SELECT array_agg(i ORDER BY i) FROM {0}",
        "SELECT array_agg(i) FROM {0} GROUP BY i > 0", "SELECT ARRAY(SELECT i FROM {0})"}) {
    EXPECT_EQ(
        session.capture_state(fmt::format(fmt::runtime(query), "generate_series(1, 500000) AS i")),
        sql_state::kOutOfMemory)
        << query;
    EXPECT_EQ(get_reserved_work_memory(), reserved_size) << query;
  }
}

TEST_F(MemoryTest, WritesAndIndexJoinsNeedNoWorkMemory) {
  execute_sql(
      "CREATE TABLE parent (id text PRIMARY KEY);"
      "CREATE TABLE child (id text PRIMARY KEY REFERENCES parent ON DELETE CASCADE);"
      "CREATE TABLE grandchild (id text PRIMARY KEY REFERENCES child)");
  exhaust_work_memory();
  const std::string keys = "SELECT lpad(i::text, 99, '0') FROM generate_series(1, 4000) i";
  EXPECT_EQ(execute_sql("INSERT INTO parent " + keys + " RETURNING id"), execute_sql(keys));
  EXPECT_EQ(session.capture_state("INSERT INTO child SELECT 'absent' UNION ALL " + keys),
            sql_state::kForeignKeyViolation);
  EXPECT_EQ(execute_sql("INSERT INTO child " + keys), "INSERT 0 4000");
  EXPECT_EQ(execute_sql("SELECT count(*) FROM parent JOIN child USING (id)"), "4000");
  execute_sql("INSERT INTO grandchild SELECT min(id) FROM child");
  EXPECT_EQ(session.capture_state("DELETE FROM parent"), sql_state::kForeignKeyViolation);
}

}  // namespace
}  // namespace walshift::sql
