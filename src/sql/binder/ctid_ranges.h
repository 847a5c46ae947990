#pragma once

#include "sql/binder/scope.h"

// Change-capture tools split a table's initial copy into ranges of `ctid`, a row's block and offset
// in PostgreSQL's heap. Here all rows count as part of block 0, so that any set of ranges that
// partitions the blocks returns each row once. A row has no ctid value of its own.
namespace walshift::sql {

// True for an A_Expr that compares the ctid of the query's only table with <, <=, >, >= or BETWEEN.
bool is_ctid_range(const Node& node, const Scope& scope);

// The result throws 0A000 for a bound that lies inside block 0.
Expression bind_ctid_range(const Node& node, Scope& scope);

}  // namespace walshift::sql
