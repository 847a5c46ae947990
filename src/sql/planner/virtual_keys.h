#pragma once

#include "sql/executor/sources.h"
#include "sql/planner/conditions.h"

namespace walshift::sql {

// Returns the equalities and lists of `conjuncts` that narrow the scan of the virtual table `item`,
// at most one per KeyRole. A filter must still evaluate them. A key reads outer variables only if a
// key of the role kRelation exists, so that a rescan costs little more than its rows.
std::vector<VirtualTableScan::Key> choose_virtual_keys(const FromItem& item,
                                                       const Conjuncts& conjuncts,
                                                       const VariableSet& variables);

}  // namespace walshift::sql
