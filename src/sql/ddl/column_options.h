#pragma once

#include "sql/ddl/context.h"

// ALTER COLUMN ... SET and RESET (reservable).
namespace walshift::sql::ddl {

// True for such an AlterTableCmd. It needs only a kShareUpdateExclusive lock, because reservations
// and ordinary updates exclude each other by their row locks.
bool is_column_option_command(const Node& command);

void apply_column_options(const Node& command, catalog::Column& column, Context& context);

// Throws 42804 or 42P16 if a reservable column has another type, or is in a key or index.
void check_reservable_columns(const catalog::Table& table);

}  // namespace walshift::sql::ddl
