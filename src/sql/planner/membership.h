#pragma once

#include "sql/planner/planner.h"

// Plans IN, = ANY and EXISTS conditions as sets of keys.
namespace walshift::sql {

// A quick test that is true wherever plan_membership_test can succeed.
bool can_be_membership_test(const Expression& condition);

std::optional<MembershipTest> plan_membership_test(const Expression& condition, Planner& planner);

// Returns nullopt unless one hash table can answer the kAnyElement or kAnyRow for all rows.
std::optional<HashedAnyPlan> plan_hashed_test(const Expression& any_test);

}  // namespace walshift::sql
