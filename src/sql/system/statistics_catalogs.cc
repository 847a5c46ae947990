#include "sql/system/statistics_catalogs.h"

#include <algorithm>
#include <numeric>

#include "transaction/apply/statistics_registry.h"
#include "transaction/database.h"
#include "transaction/transaction.h"
#include "types/format.h"

namespace walshift::sql::system {
namespace {

using catalog::ColumnStatistics;
using catalog::TableStatistics;
using types::Value;

catalog::StatisticsPtr find_statistics(const catalog::Table& table, SessionContext& session) {
  return session.get_transaction().get_database().get_statistics().find_statistics(
      table.storage_id);
}

Value make_quotient(uint64_t count, double divisor) {
  return Value::from_float(static_cast<float>(static_cast<double>(count) / divisor));
}

void assign_value_lists(const ColumnStatistics& column, double row_count, RowBuilder& rows) {
  const auto format_value = [&](const Value& value) {
    return types::format_text(value, column.type, rows.get_session().get_format_options());
  };
  std::vector<size_t> indexes(column.common_values.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, std::greater(),
                    [&](size_t index) { return column.common_counts[index]; });
  std::vector<std::string> values;
  types::Row frequencies;
  for (const size_t index : indexes) {
    values.push_back(format_value(column.common_values[index]));
    frequencies.push_back(make_quotient(column.common_counts[index], row_count));
  }
  std::vector<std::string> bounds;
  std::ranges::transform(column.histogram_bounds, std::back_inserter(bounds), format_value);
  rows.update_last_row({{"most_common_vals", make_nullable(!values.empty(), values)},
                        {"most_common_freqs", make_nullable(!values.empty(), frequencies)},
                        {"histogram_bounds", make_nullable(!bounds.empty(), bounds)}});
}

void assign_distribution(const TableStatistics& table, const ColumnStatistics& column,
                         RowBuilder& rows) {
  const auto row_count = static_cast<double>(table.row_count);
  // As in PostgreSQL, a count that probably grows with the table is a negative fraction.
  const double distinct_divisor = column.distinct_count > table.row_count / 10 ? -row_count : 1;
  rows.update_last_row({{"null_frac", make_quotient(column.null_count, row_count)},
                        {"avg_width", column.average_size},
                        {"n_distinct", make_quotient(column.distinct_count, distinct_divisor)}});
  if (!table.is_provisional) {
    assign_value_lists(column, row_count, rows);
  }
}

void add_stats_rows(const catalog::Catalog& catalog, RowBuilder& rows) {
  const Authorizer authorizer(rows.get_session());
  for (const auto& [oid, table] : rows.list_tables()) {
    const catalog::StatisticsPtr statistics = find_statistics(*table, rows.get_session());
    if (!statistics ||
        !authorizer.has_privilege(
            oid, table->has_row_security ? privilege::kOwnership : privilege::kSelect) ||
        !authorizer.has_privilege(table->schema_oid, privilege::kUsage)) {
      continue;
    }
    for (const catalog::Column& column : table->columns) {
      const ColumnStatistics* entry = statistics->find_column(column.number, column.type.oid);
      if (entry != nullptr && !column.is_dropped) {
        rows.add_row({{"schemaname", catalog.find_schema(table->schema_oid)->name},
                      {"tablename", table->name},
                      {"attname", column.name}});
        assign_distribution(*statistics, *entry, rows);
      }
    }
  }
}

}  // namespace

void add_statistics_catalogs(VirtualTableRegistry& registry) {
  add_relations(registry, "pg_catalog",
                {{"pg_stats", kInvalidOid,
                  "^schemaname:name *tablename:name attname:name inherited:bool=f null_frac:float4 "
                  "avg_width:int4 n_distinct:float4 most_common_vals:_text "
                  "most_common_freqs:_float4 histogram_bounds:_text correlation:float4 "
                  "most_common_elems:_text most_common_elem_freqs:_float4 "
                  "elem_count_histogram:_float4 range_length_histogram:_text "
                  "range_empty_frac:float4 range_bounds_histogram:_text",
                  add_stats_rows}});
}

void assign_size_estimates(const catalog::Table& table, RowBuilder& rows) {
  constexpr uint64_t kPageSize = 8192;
  if (const catalog::StatisticsPtr statistics = find_statistics(table, rows.get_session())) {
    const uint64_t size = statistics->row_count * statistics->get_average_row_size();
    rows.update_last_row(
        {{"reltuples", make_quotient(statistics->row_count, 1)},
         {"relpages", std::min<uint64_t>((size + kPageSize - 1) / kPageSize, INT32_MAX)}});
  }
}

}  // namespace walshift::sql::system
