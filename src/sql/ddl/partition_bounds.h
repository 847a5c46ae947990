#pragma once

#include "sql/ddl/context.h"

// Defines the bounds of partitions, and checks rows against them.
namespace walshift::sql::ddl {

// Evaluates a PartitionBoundSpec node for a new partition of `parent`, which is locked. Throws
// 42P17 if it overlaps another partition.
catalog::PartitionBound read_partition_bound(const Node& specification,
                                             const catalog::Table& parent,
                                             std::string_view partition_name, Context& context);

// Both follow the storing of the new partition `table_oid`, and throw 23514. The first requires
// that it and its own partitions are locked. The second locks the default partition beside it.
void validate_partition_rows(Oid table_oid, Context& context);
void narrow_default_partition(Oid table_oid, Context& context);

}  // namespace walshift::sql::ddl
