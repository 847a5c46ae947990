#pragma once

#include "sql/system/relation_builder.h"

// Shows the planner's statistics.
namespace walshift::sql::system {

// Adds pg_stats.
void add_statistics_catalogs(VirtualTableRegistry& registry);

// Sets reltuples and relpages in the last row of pg_class, if `table` has statistics.
void assign_size_estimates(const catalog::Table& table, RowBuilder& rows);

}  // namespace walshift::sql::system
