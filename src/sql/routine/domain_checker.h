#pragma once

#include <map>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/session_context.h"

namespace walshift::sql {

// Evaluates the constraints of domains outside a plan, for one session. Not thread-safe.
class DomainChecker {
 public:
  // Throws 23502 or 23514.
  void check_value(const catalog::Domain& domain, const types::Value& value,
                   SessionContext& session);

 private:
  const std::vector<StandaloneExpression>& bind_checks(const catalog::Domain& domain,
                                                       SessionContext& session);

  std::map<Oid, std::vector<StandaloneExpression>> checks_;  // A domain cannot be altered.
};

}  // namespace walshift::sql
