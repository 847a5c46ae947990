#pragma once

#include "sql/executor/partition_scan.h"
#include "sql/planner/access_path.h"
#include "sql/planner/planner.h"

// What planning a partitioned table adds to planning a table. See journal/partitions.md.
namespace walshift::sql {

struct PlannedPruning {
  PartitionPruning pruning;
  bool selects_one_leaf = true;  // At most, in every execution.
  double leaf_count = 1;         // An estimate.
};

PlannedPruning plan_pruning(const FromItem& item, const Conjuncts& conjuncts, Estimator& estimator);

// Makes `scan` merge its leaves by the longest prefix of `order` for which that is possible. Each
// leaf's rows have that order. `variables` are the live ones of the table.
void plan_merge(PartitionScan& scan, std::span<const OrderKey> order, const VariableSet& variables);

// Returns what holds for the choices of two shapes. The paths are those of `left`.
AccessChoice combine_choices(AccessChoice left, const AccessChoice& right);

// Turns the estimate of `choice`, which is for one table with all rows, into that of `scan`.
void add_partition_costs(AccessChoice& choice, const PlannedPruning& pruning,
                         const PartitionScan& scan);

}  // namespace walshift::sql
