#pragma once

#include "catalog/statistics.h"

namespace walshift::transaction {
class Transaction;
}

namespace walshift::sql {

// Computes the statistics of `table` from a sample of the transaction's view. It takes no lock, and
// its memory does not depend on the size of the table.
catalog::TableStatistics analyze_table(const catalog::Table& table,
                                       transaction::Transaction& transaction);

}  // namespace walshift::sql
