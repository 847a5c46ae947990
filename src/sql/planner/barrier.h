#pragma once

#include "sql/planner/key_conditions.h"

// Decides which conditions may be evaluated inside a kBarrier item, on the rows that a view hides.
// Such a condition must be leakproof: it has no side effect, and cannot fail on any row.
namespace walshift::sql {

struct BarrierConjuncts {
  Conjuncts inside;
  Conjuncts outside;
  // The parts of `inside` that can fail but read none of the view's rows, as in `id = $1 + 1`. The
  // plan evaluates them first, so that their errors do not depend on hidden rows.
  Expressions fallible_operands;
  std::vector<const Query*> fallible_subqueries;
};

BarrierConjuncts split_at_barrier(const FromItem& barrier, Conjuncts conjuncts);

}  // namespace walshift::sql
