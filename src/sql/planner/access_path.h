#pragma once

#include <vector>

#include "sql/planner/estimator.h"

namespace walshift::sql {

// One way to read a table.
struct AccessChoice {
  std::vector<AccessPath> paths;  // Several for the union of different indexes.
  Estimate estimate;              // Before any filter.
  Expressions used_conditions;    // Those that limit what is read.
  Expressions enforced_conditions;
  size_t ordered_key_count = 0;
  bool has_at_most_one_row = false;

  bool uses_condition(const Expression* condition) const {
    return std::ranges::count(used_conditions, condition) > 0;
  }
  Conjuncts remove_enforced(Conjuncts conjuncts) const;
};

// Lists the ways to read the table `item` that provide a prefix of the goal's order, if that is not
// empty. A lookup of one unique key is listed alone. Any variable of `conjuncts` that is not the
// table's must be set before the scan opens. `read_variables` includes the columns that the scan
// must return.
std::vector<AccessChoice> list_access_choices(const FromItem& item, const Conjuncts& conjuncts,
                                              const Goal& goal, const VariableSet& read_variables,
                                              Estimator& estimator);

}  // namespace walshift::sql
