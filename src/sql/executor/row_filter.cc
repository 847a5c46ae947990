#include "sql/executor/row_filter.h"

#include "sql/executor/standalone_evaluator.h"
#include "sql/parser/parser.h"
#include "sql/session_context.h"

namespace walshift::sql {

RowFilterCompiler make_row_filter_compiler(SessionContext& session) {
  return [&session](const catalog::Catalog& catalog, const catalog::Table& table,
                    std::string_view expression) {
    const BindEnvironment environment{catalog, session.get_functions()};
    auto evaluator = std::make_shared<StandaloneEvaluator>(
        bind_table_expression(*parse_expression(expression), table, types::kBool,
                              "publication WHERE expressions", environment),
        session);
    return [evaluator](const types::Row& row) { return evaluator->evaluate_row(row).is_true(); };
  };
}

}  // namespace walshift::sql
