#pragma once

#include <bitset>

#include "sql/planner/planner.h"

namespace walshift::sql {

// Indexes in JoinGraph::inputs. The binder permits fewer joins in a statement.
using InputSet = std::bitset<256>;

inline bool is_subset(const InputSet& subset, const InputSet& set) {
  return (subset & ~set).none();
}

struct JoinCondition {
  Conjunct conjunct;
  InputSet inputs;  // Those that it reads.
};

struct JoinInput {
  const FromItem* item;
  VariableSet variables;
  bool is_nullable = false;  // The input is the nullable side of an outer join.
  Conjuncts on_conjuncts;    // Of that join.
  bool has_side_effects = false;
  bool consumes_changes = false;
  bool is_lateral = false;
  InputSet predecessors;  // They must be joined earlier.
  InputSet neighbors;     // The predecessors, and the inputs that `conditions` read.
  std::vector<JoinCondition> conditions;  // Those of WHERE and inner joins that read this input.
};

// Inner and one-sided outer joins as a list of inputs, which may be joined one by one in any order
// that respects their predecessors and does not start with a nullable one.
struct JoinGraph {
  std::vector<JoinInput> inputs;
  Conjuncts constant_conjuncts;  // They read no input.
  // They follow all joins, unless they can limit the side effects of a LATERAL input.
  Conjuncts volatile_conjuncts;
};

JoinGraph build_join_graph(const FromItems& items, Conjuncts conjuncts, Planner& planner);

}  // namespace walshift::sql
