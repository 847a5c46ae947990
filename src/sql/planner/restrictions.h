#pragma once

#include "sql/planner/estimator.h"

// The conditions on one table, in the form that index ranges are made from.
namespace walshift::sql {

struct Restriction {
  KeyCondition condition;
  // If set, `condition` is the equality of this test's key `key_index`.
  const MembershipTest* driver = nullptr;
  size_t key_index = 0;
  // The condition that implies this one. Null if several do so together.
  const Expression* origin = nullptr;
  bool is_optional = false;  // See Conjunct.
};
using Restrictions = std::vector<Restriction>;

// One way to satisfy an OR. A row that satisfies the OR satisfies the `restrictions` of some
// alternative, and a row that satisfies an alternative's `conditions` satisfies the OR.
struct Alternative {
  Expressions conditions;
  Restrictions restrictions;
};

struct Disjunction {
  const Expression* origin;
  std::vector<Alternative> alternatives;
};

struct TableRestrictions {
  Restrictions common;  // Every row satisfies all of them.
  std::vector<Disjunction> disjunctions;
};

// `variables` are those of the table.
TableRestrictions collect_restrictions(const Conjuncts& conjuncts, const VariableSet& variables,
                                       Estimator& estimator);

// True if each row that satisfies all of `restrictions` satisfies `condition`.
bool is_enforced(const Expression* condition, std::span<const Restriction* const> restrictions);

}  // namespace walshift::sql
