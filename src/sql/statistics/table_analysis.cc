#include "sql/statistics/table_analysis.h"

#include <cmath>

#include "runtime/task.h"
#include "sql/statistics/column_sample.h"
#include "sql/statistics/key_sampler.h"
#include "transaction/transaction.h"
#include "types/external_value.h"

namespace walshift::sql {
namespace {

constexpr size_t kMaxSampleRowCount = 15000;
// Either limit ends the sample of a table with wide rows early.
constexpr size_t kMaxSampleMemorySize = size_t{4} << 20;
constexpr size_t kMaxReadSize = size_t{64} << 20;

// The columns and index expressions of the sampled rows.
class RowSample {
 public:
  RowSample(const catalog::Table& table, transaction::IndexEvaluator* evaluator)
      : table_(table), evaluator_(evaluator) {
    for (const catalog::Column& column : table.columns) {
      if (!column.is_dropped) {
        add_column(nullptr, column.number - 1, column.type.oid);
      }
    }
    for (const catalog::Index& index : table.indexes) {
      for (size_t position = 0; position < index.columns.size(); ++position) {
        // The expressions of another index can fail on the rows that it lacks.
        if (index.columns[position] == 0 && index.is_valid && index.predicate.empty()) {
          add_column(&index, position, index.elements[position].type.oid);
        }
      }
    }
  }

  bool is_full() const { return memory_size_ > kMaxSampleMemorySize || read_size_ > kMaxReadSize; }

  void add_row(const types::Row& row, uint64_t cluster_number) {
    for (auto& [index, position, sample] : columns_) {
      const types::Value value = index != nullptr
                                     ? evaluator_->evaluate_key(table_, *index, row)->at(position)
                                     : row[position];
      memory_size_ += sample.add_value(value, cluster_number);
      read_size_ += value.is_external() ? 0 : value.get_shared_size();
    }
    // An index expression can have read an external value.
    for (const types::Value& value : row) {
      if (value.is_external() && value.get_external().get_source() == nullptr) {
        read_size_ += value.get_shared_size();
      }
    }
  }

  std::vector<catalog::ColumnStatistics> summarize_columns(double table_row_count) {
    std::vector<catalog::ColumnStatistics> result;
    for (Column& column : columns_) {
      result.push_back(column.sample.summarize_values(table_row_count));
    }
    return result;
  }

 private:
  struct Column {
    const catalog::Index* index;  // Null for a column of the table.
    size_t position;
    ColumnSample sample;
  };

  void add_column(const catalog::Index* index, size_t position, Oid type) {
    columns_.push_back({index, position,
                        ColumnSample({index != nullptr ? index->oid : kInvalidOid,
                                      static_cast<catalog::AttributeNumber>(position + 1), type})});
  }

  const catalog::Table& table_;
  transaction::IndexEvaluator* const evaluator_;
  std::vector<Column> columns_;
  size_t memory_size_ = 0;
  size_t read_size_ = 0;
};

}  // namespace

catalog::TableStatistics analyze_table(const catalog::Table& table,
                                       transaction::Transaction& transaction) {
  const auto [row_count, keys] = sample_keys(table, kMaxSampleRowCount, transaction);
  catalog::TableStatistics statistics{table.storage_id,
                                      static_cast<uint64_t>(std::llround(row_count))};
  RowSample sample(table, transaction.get_options().index_evaluator);
  types::Row row;
  for (auto key = keys.begin(); key != keys.end() && !sample.is_full(); ++key) {
    runtime::yield_if_due();
    if (transaction.get_reader().read_row(table, key->row_key, row)) {
      sample.add_row(row, key->cluster_number);
      ++statistics.sample_row_count;
    }
  }
  if (statistics.sample_row_count > 0) {
    statistics.columns = sample.summarize_columns(row_count);
  }
  return statistics;
}

}  // namespace walshift::sql
