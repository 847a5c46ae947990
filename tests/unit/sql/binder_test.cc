#include "sql/binder/binder.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "runtime/fiber.h"
#include "sql/binder/deparse.h"
#include "sql/functions/registry.h"
#include "sql/parser/parser.h"
#include "tests/unit/common/test_support.h"

namespace walshift::sql {
namespace {

using testing::ElementsAre;
using TextPairs = std::vector<std::pair<std::string_view, std::string_view>>;

class BinderTest : public testing::Test {
 protected:
  BoundStatement bind_text(std::string_view text) const {
    return bind_statement(*parse_sql(text).at(0).root, environment_);
  }

  StandaloneExpression bind_check(const Node& node) const {
    return bind_table_expression(node, table_, types::kBool, "CHECK", environment_);
  }

  SqlState bind_on_session_stack(const std::string& text) const {
    SqlState state;
    runtime::Fiber([&] { state = capture_sql_state([&] { bind_text(text); }); }).resume();
    return state;
  }

  const catalog::Table table_{
      .oid = 20000,
      .schema_oid = catalog::kPublicSchemaOid,
      .name = "t",
      .storage_id = 20001,
      .columns = {{"id", 1, types::kInt8},
                  {.name = "dropped", .number = 2, .type = types::kInt4, .is_dropped = true},
                  {.name = "amount", .number = 3, .type = types::kInt4, .default_expression = "-7"},
                  {"label", 4, {types::kVarchar, 8 + types::kTypmodOffset}}},
      .primary_key = catalog::Index{20002, "t_pkey", 0, {1}, true, 20003},
      .checks = {{20004, "t_amount_check", "(amount < 10)", {3}}}};
  const catalog::CatalogPtr catalog_ = catalog::Catalog::create_initial()->apply_changes(
      std::array{catalog::make_put_change(table_)});
  const FunctionRegistry functions_;
  const std::vector<std::string> search_path_{"public"};
  const BindEnvironment environment_{*catalog_, functions_, nullptr, search_path_};
};

std::string repeat_text(std::string_view text, size_t count) {
  return fmt::to_string(fmt::join(std::vector(count, text), ""));
}

TEST_F(BinderTest, InfersParameterTypes) {
  for (const auto& [text, expected] : TextPairs{
           {"UPDATE t SET amount = amount + $1 WHERE id = $2", "integer, bigint"},
           {"INSERT INTO t VALUES ($1, $2, $3)", "bigint, integer, character varying"},
           {"INSERT INTO t SELECT $1, $2", "bigint, integer"},
           {"SELECT $1 FROM t WHERE label = $2 AND $3 LIMIT $4", "text, text, boolean, bigint"},
           {"SELECT FROM t WHERE id = ANY($1) AND amount IN ($2, $3)",
            "bigint[], integer, integer"},
           {"SELECT FROM t WHERE $1 BETWEEN amount AND id", "integer"},
           {"SELECT $1 UNION SELECT 1.5", "numeric"}}) {
    std::vector<std::string> names;
    for (const types::Type& type : bind_text(text).parameter_types) {
      names.push_back(format_type(type));
    }
    EXPECT_EQ(fmt::to_string(fmt::join(names, ", ")), expected) << text;
  }
}

TEST_F(BinderTest, DescribesResultColumns) {
  const BoundStatement statement =
      bind_text("SELECT *, 1::int2, 3000000000, count(*) FROM t GROUP BY id");
  std::vector<std::string> columns;
  for (const OutputColumn& output : std::get<Query>(statement.body).outputs) {
    columns.push_back(
        fmt::format("{} {} {}", output.name, format_type(output.expression.type), output.attnum));
  }
  EXPECT_THAT(columns,
              ElementsAre("id bigint 1", "amount integer 3", "label character varying(8) 4",
                          "int2 smallint 0", "?column? bigint 0", "count bigint 0"));
}

TEST_F(BinderTest, CompletesInsertedRowsAndChecksTheNewRow) {
  const BoundStatement statement =
      bind_text("INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO NOTHING");
  const auto& insert = std::get<Insert>(statement.body);
  ASSERT_EQ(insert.rows.at(0).size(), 4);
  EXPECT_EQ(insert.rows[0][2].value.get_integer(), -7);
  EXPECT_TRUE(insert.rows[0][3].value.is_null());
  EXPECT_THAT(insert.on_conflict->arbiter_index_oids, ElementsAre(table_.primary_key->oid));
  EXPECT_EQ(insert.target.checks.at(0).expression.arguments[0].index,
            insert.target.new_row.first + 2);
}

TEST_F(BinderTest, RefusesUnsupportedClauses) {
  for (const std::string_view text :
       {"SELECT FROM t TABLESAMPLE SYSTEM (1)", "SELECT FROM t GROUP BY ROLLUP (id)",
        "SELECT id FROM t ORDER BY id FETCH FIRST 1 ROW WITH TIES", "SELECT id INTO u FROM t",
        "SELECT label COLLATE \"en_US\" FROM t", "SELECT ctid FROM t", "SELECT ARRAY[[1]]",
        "SELECT (SELECT max(amount)) FROM t", "SELECT unnest(ARRAY[generate_series(1, 2)])",
        "SELECT sum(id) OVER (ORDER BY id RANGE 1 PRECEDING) FROM t",
        "SELECT sum(id) OVER (ROWS 1 PRECEDING EXCLUDE TIES) FROM t",
        "SELECT FROM (SELECT FROM t) s FOR UPDATE", "WITH d AS (DELETE FROM t) TABLE d",
        "DELETE FROM t WHERE CURRENT OF c"}) {
    EXPECT_EQ(bind_on_session_stack(std::string(text)), "0A000") << text;
  }
}

TEST_F(BinderTest, ReportsSemanticErrors) {
  for (const auto& [text, expected] :
       TextPairs{{"SELECT dropped FROM t", "42703"},
                 {"SELECT id FROM t, t u", "42702"},
                 {"SELECT FROM missing", "42P01"},
                 {"SELECT id FROM t GROUP BY amount", "42803"},
                 {"SELECT (SELECT id) FROM t GROUP BY amount", "42803"},
                 {"SELECT $2::int", "42P18"},
                 {"SELECT $70000", "42P02"},
                 {"UPDATE t SET amount = label", "42804"}}) {
    EXPECT_EQ(bind_on_session_stack(std::string(text)), expected) << text;
  }
}

TEST_F(BinderTest, FormattedExpressionsBindToTheSameTree) {
  for (const std::string_view text :
       {"t.amount - -1 > - id * (2 + 3)", "(-1)::text = E'it''s \\\\'",
        "label::bpchar = 'ab'::char(2)", "ARRAY[label]::bpchar[] IS NULL", "amount NOT IN (1, 2)",
        "amount IN (1, id)", "id NOT BETWEEN SYMMETRIC 1 AND 2",
        "label NOT LIKE 'a%' OR label ILIKE 'b' AND NOT false",
        "(id > 1) IS NOT TRUE AND label IS NOT NULL", "id IS NOT DISTINCT FROM nullif(amount, 0)",
        "CASE amount + 1 WHEN 1 THEN true ELSE NULL END",
        "coalesce(id, greatest(1, 2.5)) > least(1e3, 2)",
        "id <> ALL ((ARRAY[1, 2])[:2]) AND id = ANY ('{1}')", "(id, amount) < (1, (ARRAY[1])[1])",
        "trim(both 'x' from label) COLLATE \"C\" < substring(label from 2)",
        "CURRENT_TIMESTAMP(0) > CURRENT_DATE AND USER = 'a'"}) {
    const auto original = parse_expression(text);
    const std::string formatted = deparse_expression(*original, environment_);
    EXPECT_TRUE(are_expressions_equal(bind_check(*original).expression,
                                      bind_check(*parse_expression(formatted)).expression))
        << formatted;
  }
}

TEST_F(BinderTest, ListsAndRenamesColumnsOfStoredExpressions) {
  const auto expression = parse_expression("t.amount > id AND label <> 'amount'");
  EXPECT_THAT(bind_check(*expression).columns, ElementsAre(1, 3, 4));
  EXPECT_EQ(deparse_expression(*expression, environment_, {"amount", "order"}),
            "((\"order\" > id) AND (label <> 'amount'))");
}

TEST_F(BinderTest, DeepNestingDoesNotOverflowTheStack) {
  for (const auto& [prefix, suffix] : TextPairs{{"", "+1"},
                                                {"", "::int"},
                                                {"", " ISNULL"},
                                                {"", " UNION SELECT 1"},
                                                {"", " UNION SELECT 1 EXCEPT SELECT 1"},
                                                {"1 UNION (SELECT ", ") UNION SELECT 1"},
                                                {"abs(", ")"},
                                                {"(SELECT ", ")"},
                                                {"1 FROM (SELECT ", ") s"},
                                                {"CASE WHEN true THEN ", " END"},
                                                {"", " + CASE WHEN true THEN 1. END"},
                                                {"coalesce(", ")"},
                                                {"nullif(", ", 1)"},
                                                {"ROW(", ")"},
                                                {"", " ISNULL BETWEEN false AND true"},
                                                {"", " ISNULL IN (true, false)"}}) {
    for (size_t depth = 8; depth < 200'000; depth += depth / 4) {
      const SqlState state = bind_on_session_stack("SELECT " + repeat_text(prefix, depth) + "1" +
                                                   repeat_text(suffix, depth));
      EXPECT_TRUE((state == "00000" && depth < 5000) || (state == "54001" && depth > 8))
          << prefix << suffix << " at depth " << depth << ": " << state;
    }
  }
}

TEST_F(BinderTest, AcceptsLongFlatLists) {
  for (const std::string& text : {"SELECT 1 IN (0" + repeat_text(", -1", 10'000) + ")",
                                  "SELECT true" + repeat_text(" OR 1 BETWEEN 2 AND 3", 10'000),
                                  "SELECT CASE" + repeat_text(" WHEN true THEN 1", 10'000) + " END",
                                  "INSERT INTO t VALUES (0)" + repeat_text(", (1)", 10'000)}) {
    EXPECT_EQ(bind_on_session_stack(text), "00000") << text.substr(0, 40);
  }
}

}  // namespace
}  // namespace walshift::sql
