#include "catalog/statistics.h"

#include <algorithm>

#include "common/codec.h"

namespace walshift::catalog {
namespace {

struct EncodedValues {
  uint64_t count = 0;
  std::string row;

  auto get_fields() { return std::tie(count, row); }
};

EncodedValues encode_values(const types::Row& values) {
  return {values.size(), types::encode_row(values)};
}

types::Row decode_values(const EncodedValues& encoded) {
  types::Row values(encoded.count);
  types::decode_row(encoded.row, values);
  return values;
}

struct EncodedColumn {
  ColumnStatistics column;
  EncodedValues common_values;
  EncodedValues histogram_bounds;

  auto get_fields() {
    return std::tie(column.index_oid, column.number, column.type, column.null_count,
                    column.distinct_count, column.average_size, common_values, column.common_counts,
                    histogram_bounds);
  }
};

struct EncodedTable {
  TableStatistics table;
  std::vector<EncodedColumn> columns;

  auto get_fields() {
    return std::tie(table.storage_id, table.row_count, table.sample_row_count, table.is_provisional,
                    columns, table.change_count);
  }
};

}  // namespace

const ColumnStatistics* TableStatistics::find_column(AttributeNumber number, Oid type,
                                                     Oid index_oid) const {
  const auto column = std::ranges::find_if(columns, [&](const ColumnStatistics& candidate) {
    return candidate.number == number && candidate.type == type && candidate.index_oid == index_oid;
  });
  return column != columns.end() ? &*column : nullptr;
}

uint64_t TableStatistics::get_average_row_size() const {
  uint64_t size = 0;
  for (const ColumnStatistics& column : columns) {
    size += column.index_oid == kInvalidOid ? column.average_size : 0;
  }
  return size;
}

std::string encode_statistics(const TableStatistics& statistics) {
  EncodedTable encoded{statistics};
  for (const ColumnStatistics& column : statistics.columns) {
    encoded.columns.push_back(
        {column, encode_values(column.common_values), encode_values(column.histogram_bounds)});
  }
  return codec::encode(encoded, kFormatVersion4);
}

TableStatistics decode_statistics(std::string_view bytes) {
  auto encoded = codec::decode<EncodedTable>(bytes, "table statistics");
  for (auto& [column, common_values, histogram_bounds] : encoded.columns) {
    column.common_values = decode_values(common_values);
    column.histogram_bounds = decode_values(histogram_bounds);
    encoded.table.columns.push_back(std::move(column));
  }
  return std::move(encoded.table);
}

}  // namespace walshift::catalog
