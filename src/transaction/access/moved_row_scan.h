#pragma once

#include "transaction/scan.h"

namespace walshift::transaction {

// The index entries of a reserved row change only at commit. Returns the rows of `scan`, with each
// of `moved_rows` where its new values belong in `range`. `scan` reads all columns, the index has
// no expressions, and `moved_rows` are in key order.
std::unique_ptr<Scan> reorder_moved_rows(std::unique_ptr<Scan> scan, const catalog::Table& table,
                                         const ScanRange& range, std::vector<TableRow> moved_rows);

}  // namespace walshift::transaction
