#pragma once

#include <string>
#include <vector>

#include "catalog/objects.h"

namespace walshift::transaction {
class Transaction;
}

namespace walshift::sql {

struct SampledKey {
  std::string row_key;
  // Rows with the same number are neighbors that were chosen together, so they are not independent.
  uint64_t cluster_number = 0;
};

struct KeySample {
  double table_row_count = 0;
  std::vector<SampledKey> keys;  // In random order, so that each prefix is a sample too.
};

// Chooses up to `max_key_count` rows of the transaction's view. It scans a small table, and of a
// large one reads a fixed number of short key ranges. See journal/statistics.md.
KeySample sample_keys(const catalog::Table& table, size_t max_key_count,
                      transaction::Transaction& transaction);

}  // namespace walshift::sql
