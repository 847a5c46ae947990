#include "sql/routine/domain_checker.h"

#include "sql/binder/domain_binder.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/subquery.h"
#include "sql/parser/parser.h"
#include "transaction/transaction.h"

namespace walshift::sql {

const std::vector<StandaloneExpression>& DomainChecker::bind_checks(const catalog::Domain& domain,
                                                                    SessionContext& session) {
  if (const auto entry = checks_.find(domain.oid); entry != checks_.end()) {
    return entry->second;
  }
  const catalog::CatalogPtr catalog = session.get_transaction().get_catalog();
  std::erase_if(checks_,
                [&](const auto& entry) { return catalog->find_domain(entry.first) == nullptr; });
  std::vector<StandaloneExpression> checks;
  checks.reserve(domain.checks.size());
  for (const catalog::CheckConstraint& check : domain.checks) {
    checks.push_back(bind_table_expression(
        *parse_expression(check.expression), domain.make_value_table(), types::kBool,
        "check constraints", {*catalog, session.get_functions()}));
  }
  return checks_[domain.oid] = std::move(checks);
}

void DomainChecker::check_value(const catalog::Domain& domain, const types::Value& value,
                                SessionContext& session) {
  if (domain.value.is_not_null && value.is_null()) {
    throw make_domain_violation(domain.name, "");
  }
  static const Subplans kNoSubplans;
  for (size_t index = 0; const StandaloneExpression& check : bind_checks(domain, session)) {
    Execution execution(session, kNoSubplans, check.variable_types.size());
    execution.get_variable(0) = value;
    if (const types::Value result = evaluate_expression(check.expression, execution);
        !result.is_null() && !result.get_bool()) {
      throw make_domain_violation(domain.name, domain.checks[index].name);
    }
    ++index;
  }
}

}  // namespace walshift::sql
