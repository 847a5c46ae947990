#pragma once

#include "catalog/catalog.h"
#include "transaction/scan.h"

namespace walshift::transaction {

// Returns "Key (a, b)=(1, 2)" for an error detail. `values` is a whole row.
std::string format_key(const catalog::Table& table,
                       const std::vector<catalog::AttributeNumber>& columns,
                       const RowValues& values);

// Throws 40001. `operation` is "update" or "delete".
[[noreturn]] void throw_concurrent_write(std::string_view operation);

// Throws 23505 for the whole row `values`.
[[noreturn]] void throw_unique_violation(const catalog::Catalog& catalog, IndexEvaluator* evaluator,
                                         const catalog::Table& table, const catalog::Index& index,
                                         const RowValues& values, bool is_index_build = false);

// Throws 27000, for a row that a trigger or function has changed since its statement began.
[[noreturn]] void throw_triggered_change();

}  // namespace walshift::transaction
