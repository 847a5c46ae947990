// The methods of StatementPlan that serve EXPLAIN.
#include <algorithm>

#include "sql/access/row_security.h"
#include "sql/engine/statement_plan.h"
#include "sql/executor/execution.h"
#include "sql/explain/explainer.h"
#include "sql/session_context.h"

namespace walshift::sql {
namespace {

bool can_read_relation(Oid oid, SessionContext& session) {
  try {
    Authorizer(session).check_relation_access(oid, privilege::kSelect);
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

std::unique_ptr<Cursor> StatementPlan::explain_body(const PlanPtr& self,
                                                    const PlanVariants::Variant& variant,
                                                    types::Row parameters,
                                                    SessionContext& session) const {
  PlanStatistics statistics;
  OperatorStatistics total{.loop_count = 1};
  if (explain_->analyzes) {
    const TimePoint start_time = get_monotonic_time();
    for (const auto cursor = execute_body(self, variant, parameters, session, &statistics);
         cursor->fetch_row();) {
      ++total.row_count;
    }
    total.startup_time = total.total_time = get_monotonic_time() - start_time;
  }
  Execution execution(session, variant->subplans, variant->variable_count, std::move(parameters));
  Explainer explainer(bound_, variant->subplans, statistics, session.get_format_options(),
                      execution);
  PlanNode root;
  if (target_ == nullptr) {
    root = explainer.describe_operator(variant->root);
  } else {
    root = explainer.describe_modification(bound_.body, variant->root);
    root.statistics = total;
  }
  for (const CommonTable* table : bound_.writing_tables) {
    explainer.refer_to_common_table(*table);
  }
  explainer.add_subplans(root);
  // The row counts below a barrier tell which of its hidden rows satisfy the query's conditions.
  ExplainOptions options = *explain_;
  options.has_child_statistics =
      std::ranges::all_of(required_privileges_,
                          [&](const RequiredPrivilege& required) {
                            return required.view_oid == kInvalidOid ||
                                   can_read_relation(required.object_oid, session);
                          }) &&
      std::ranges::none_of(bound_.secured_references, [&](const SecuredReference& reference) {
        return hides_rows(session, {reference.table_oid});
      });
  options.has_costs &= options.has_child_statistics;
  return std::make_unique<MaterializedCursor>("EXPLAIN",
                                              format_plan(root, options, total.total_time));
}

}  // namespace walshift::sql
