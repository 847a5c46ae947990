#pragma once

#include <vector>

#include "sql/executor/table_scan.h"
#include "sql/planner/conditions.h"

namespace walshift::sql {

// An order in which the query would like to read a table.
struct OrderRequest {
  struct Key {
    const Expression* expression;
    bool is_descending;
    bool nulls_first;
  };

  std::vector<Key> keys;
  // Only the first rows are read, so the order is worth one row lookup per secondary index entry.
  bool has_limit = false;
};

// How much of a table a path reads, from most to least.
enum class Selectivity { kWholeTable, kRange, kEquality, kUniqueKey };

struct AccessChoice {
  AccessPath path;
  Selectivity selectivity = Selectivity::kWholeTable;
  Expressions remaining_conditions;  // Those that `path` does not enforce.
  bool provides_order = false;
};

// Chooses the index for the table `item` by rule; there are no statistics. Any variable of
// `conditions` that is not the table's must be set before the scan opens.
AccessChoice choose_access_path(const FromItem& item, const Expressions& conditions,
                                const OrderRequest& order = {});

}  // namespace walshift::sql
