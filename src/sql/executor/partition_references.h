#pragma once

#include <absl/functional/function_ref.h>

#include "sql/executor/partition_routing.h"

// Finds the partitions that a foreign key's checks and actions read. The caller has locked `table`,
// which is partitioned, and `row` has its columns.
namespace walshift::sql {

using KeyTester = absl::FunctionRef<bool(const catalog::Table& leaf, const catalog::Index& index,
                                         const types::Row& leaf_row)>;

// Returns the result of `test` for the leaf of `row` and its part of the unique index `index_oid`,
// or false if there is no such leaf.
bool test_referenced_leaf(const catalog::Table& table, Oid index_oid, const types::Row& row,
                          bool should_lock, transaction::Transaction& transaction, KeyTester test);

// Locks and visits the leaves that can have a row which equals `row` in `columns`. Returns false as
// soon as `visit` does.
bool visit_referencing_leaves(const catalog::Table& table,
                              const std::vector<catalog::AttributeNumber>& columns,
                              const types::Row& row, bool is_write,
                              transaction::Transaction& transaction,
                              absl::FunctionRef<bool(const catalog::PartitionNode&)> visit);

}  // namespace walshift::sql
