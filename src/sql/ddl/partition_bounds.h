#pragma once

#include "sql/ddl/context.h"

namespace walshift::sql::ddl {

// Evaluates a PartitionBoundSpec node for a new partition of `parent`, which is locked. Throws
// 42P17 if it overlaps another partition.
catalog::PartitionBound read_partition_bound(const Node& specification,
                                             const catalog::Table& parent,
                                             std::string_view partition_name, Context& context);

}  // namespace walshift::sql::ddl
