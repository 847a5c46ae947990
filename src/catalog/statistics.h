#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/objects.h"

// What a sample tells about the rows of a table. Statistics are no part of a Catalog, so an update
// invalidates no transaction and adds nothing to the schema history.
namespace walshift::catalog {

// For a column or an index expression. The counts are estimates for the whole table.
struct ColumnStatistics {
  Oid index_oid = kInvalidOid;  // Set for an expression.
  AttributeNumber number = 0;   // In the table, or in that index.
  Oid type = kInvalidOid;
  uint64_t null_count = 0;
  uint64_t distinct_count = 0;
  uint32_t average_size = 0;
  types::Row common_values;             // Ascending.
  std::vector<uint64_t> common_counts;  // Parallel to `common_values`.
  types::Row histogram_bounds;          // They divide the other values into equal parts.
};

struct TableStatistics {
  StorageId storage_id = 0;
  uint64_t row_count = 0;
  uint64_t sample_row_count = 0;
  uint64_t change_count = 0;  // The table's, when the sample began. Later changes count again.
  // The sample included writes that can still be rolled back, so its values must not be shown.
  bool is_provisional = false;
  std::vector<ColumnStatistics> columns;

  // Returns nullptr if the column was added, or its type changed, after the sample.
  const ColumnStatistics* find_column(AttributeNumber number, Oid type,
                                      Oid index_oid = kInvalidOid) const;
  uint64_t get_average_row_size() const;
};

using StatisticsPtr = std::shared_ptr<const TableStatistics>;

// The encoding exists from format version 4. decode_statistics throws XX001 for malformed input.
std::string encode_statistics(const TableStatistics& statistics);
TableStatistics decode_statistics(std::string_view bytes);

}  // namespace walshift::catalog
