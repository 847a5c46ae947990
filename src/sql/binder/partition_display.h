#pragma once

#include "sql/binder/display.h"

// Shows partition keys and bounds as PostgreSQL does.
namespace walshift::sql {

std::string_view get_strategy_keyword(catalog::PartitionStrategy strategy);

// The result of pg_get_partkeydef.
std::string format_partition_key(const catalog::Table& table, const DisplayOptions& options);

// The other functions take a partition. This one returns its clause FOR VALUES or DEFAULT.
std::string format_partition_bound(const catalog::Table& table, const DisplayOptions& options);

// Returns the condition that its rows satisfy at all levels, or nullopt if there is none.
std::optional<std::string> format_partition_constraint(const catalog::Table& table,
                                                       const DisplayOptions& options);

// Returns a condition that only rows outside its own bound satisfy, or nullopt if it is not simple.
std::optional<std::string> format_bound_exclusion(const catalog::Table& table,
                                                  const DisplayOptions& options);

}  // namespace walshift::sql
