#include "common/memory_budget.h"
#include "tests/unit/sql/sql_test_support.h"

namespace walshift::sql {
namespace {

class PlanCacheTest : public SqlFixture {
 protected:
  PlanCacheTest() {
    set_memory_budget(size_t{16} << 20);
    session.begin_transaction();
  }
  ~PlanCacheTest() override { set_memory_budget(0); }

  // The plan takes about a tenth of the cache.
  static std::string format_large_query(int index) {
    return fmt::format("SELECT {}, '{}'", index, std::string(20'000, 'x'));
  }
};

TEST_F(PlanCacheTest, KeepsAPlanForEachSearchPath) {
  const auto prepare_for_roles = [&] {
    std::vector<PlanPtr> plans;
    for (int index = 0; index < 50; ++index) {
      session.search_path = {fmt::format("role{}", index), "public"};
      plans.push_back(session.prepare_sql("SELECT 1"));
    }
    return plans;
  };
  const std::vector<PlanPtr> first_plans = prepare_for_roles();
  EXPECT_EQ(prepare_for_roles(), first_plans);
}

TEST_F(PlanCacheTest, SharesLargePlansOnRequestAndEvictsBySize) {
  for (int index = 0; index < 20; ++index) {
    const PlanPtr plan = session.prepare_sql(format_large_query(index));
    EXPECT_NE(session.prepare_sql(format_large_query(index)), plan);
    engine.share_plan(plan);
    EXPECT_EQ(session.prepare_sql(format_large_query(index)), plan);
  }
  EXPECT_EQ(engine.find_cached_statement(format_large_query(0)), nullptr);
  EXPECT_NE(engine.find_cached_statement(format_large_query(15)), nullptr);
}

TEST_F(PlanCacheTest, BoundsResidentPlans) {
  std::vector<PlanPtr> plans;
  for (int index = 0; index < 20; ++index) {
    plans.emplace_back(session.prepare_sql(format_large_query(index)))->try_make_resident();
  }
  EXPECT_TRUE(plans.front()->is_resident());
  EXPECT_FALSE(plans.back()->is_resident());
  plans.front().reset();
  plans[1].reset();
  EXPECT_TRUE(plans.back()->try_make_resident());
}

}  // namespace
}  // namespace walshift::sql
