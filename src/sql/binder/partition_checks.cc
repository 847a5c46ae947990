#include "sql/binder/partition_checks.h"

#include "sql/parser/parser.h"

namespace walshift::sql {

const StandaloneExpression& PartitionChecks::get_expression(const catalog::Table& partition,
                                                            const catalog::CheckConstraint& check,
                                                            const BindEnvironment& environment) {
  {
    const LockGuard lock(mutex_);
    if (const auto entry = expressions_.find(check.oid); entry != expressions_.end()) {
      return entry->second;
    }
  }
  StandaloneExpression bound =
      bind_table_expression(*parse_expression(check.expression), partition, types::kBool,
                            "check constraints", environment);
  const LockGuard lock(mutex_);
  return expressions_.try_emplace(check.oid, std::move(bound)).first->second;
}

}  // namespace walshift::sql
