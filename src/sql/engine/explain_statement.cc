// The methods of StatementPlan that serve EXPLAIN.
#include <algorithm>

#include "sql/engine/statement_plan.h"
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

std::unique_ptr<Cursor> StatementPlan::explain_body(const PlanPtr& self, types::Row parameters,
                                                    SessionContext& session) const {
  PlanStatistics statistics;
  OperatorStatistics total{.loop_count = 1};
  if (explain_->analyzes) {
    const TimePoint start_time = get_monotonic_time();
    for (const auto cursor = execute_body(self, std::move(parameters), session, &statistics);
         cursor->fetch_row();) {
      ++total.row_count;
    }
    total.startup_time = total.total_time = get_monotonic_time() - start_time;
  }
  Explainer explainer(bound_, subplans_, statistics, session.get_format_options());
  PlanNode root;
  if (target_ == nullptr) {
    root = explainer.describe_operator(root_);
  } else {
    root = describe_modification(explainer);
    root.statistics = total;
  }
  explainer.add_subplans(root);
  // The row counts inside a view tell which of its hidden rows satisfy the query's conditions.
  ExplainOptions options = *explain_;
  options.has_child_statistics =
      std::ranges::all_of(required_privileges_, [&](const RequiredPrivilege& required) {
        return required.view_oid == kInvalidOid || can_read_relation(required.table_oid, session);
      });
  return std::make_unique<MaterializedCursor>("EXPLAIN",
                                              format_plan(root, options, total.total_time));
}

PlanNode StatementPlan::describe_modification(Explainer& explainer) const {
  const auto* insert = std::get_if<Insert>(&bound_.body);
  const auto* update = std::get_if<Update>(&bound_.body);
  PlanNode node{insert != nullptr   ? "Insert"
                : update != nullptr ? "Update"
                                    : "Delete",
                target_->table->name};
  if (root_) {
    node.children.push_back(explainer.describe_operator(root_));
  }
  // The new values are not shown, but formatting them finds their subqueries.
  if (insert != nullptr) {
    for (const std::vector<Expression>& row : insert->rows) {
      for (const Expression& expression : row) {
        explainer.format_expression(expression);
      }
    }
    if (insert->on_conflict) {
      node.add_property("Conflict Resolution",
                        insert->on_conflict->assignments.empty() ? "NOTHING" : "UPDATE");
    }
  } else if (update != nullptr) {
    for (const Assignment& assignment : update->assignments) {
      explainer.format_expression(assignment.expression);
    }
  }
  return node;
}

}  // namespace walshift::sql
