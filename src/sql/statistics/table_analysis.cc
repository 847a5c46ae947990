#include "sql/statistics/table_analysis.h"

#include <cmath>
#include <random>

#include "catalog/partition_tree.h"
#include "runtime/task.h"
#include "sql/statistics/column_sample.h"
#include "sql/statistics/key_sampler.h"
#include "transaction/apply/statistics_registry.h"
#include "transaction/database.h"
#include "transaction/keys.h"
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

// Samples a bounded number of partitions, which are chosen in proportion to their rows.
KeySample sample_partitions(const catalog::PartitionTree& tree,
                            transaction::Transaction& transaction) {
  constexpr size_t kChoiceCount = 24;
  KeySample sample;
  std::vector<double> row_counts;
  for (const catalog::PartitionNode* leaf : tree.get_leaves()) {
    const auto statistics =
        transaction.get_database().get_statistics().find_statistics(leaf->table->storage_id);
    row_counts.push_back(statistics ? static_cast<double>(statistics->row_count)
                                    : sample_keys(*leaf->table, 1, transaction).table_row_count);
    sample.table_row_count += row_counts.back();
  }
  const bool has_few_rows = sample.table_row_count <= kMaxSampleRowCount;
  const double step = std::max(sample.table_row_count, 1.0) / kChoiceCount;
  double position = 0;
  for (size_t index = 0; index < row_counts.size(); ++index) {
    const double old_position = std::exchange(position, position + row_counts[index] / step);
    const auto key_count =
        has_few_rows ? kMaxSampleRowCount
                     : static_cast<size_t>(std::round(position) - std::round(old_position)) *
                           kMaxSampleRowCount / kChoiceCount;
    if (key_count == 0 || row_counts[index] == 0) {
      continue;
    }
    for (SampledKey& key :
         sample_keys(*tree.get_leaves()[index]->table, key_count, transaction).keys) {
      key.cluster_number = key.cluster_number * row_counts.size() + index;
      sample.keys.push_back(std::move(key));
    }
  }
  std::ranges::shuffle(sample.keys, std::mt19937_64());
  return sample;
}

}  // namespace

catalog::TableStatistics analyze_table(const catalog::Table& table,
                                       transaction::Transaction& transaction) {
  const catalog::PartitionTreePtr tree =
      table.is_partitioned() ? transaction.get_catalog()->share_partition_tree(table.oid) : nullptr;
  const auto [row_count, keys] = tree != nullptr
                                     ? sample_partitions(*tree, transaction)
                                     : sample_keys(table, kMaxSampleRowCount, transaction);
  catalog::TableStatistics statistics{table.storage_id,
                                      static_cast<uint64_t>(std::llround(row_count))};
  RowSample sample(table, transaction.get_options().index_evaluator);
  types::Row row;
  for (auto key = keys.begin(); key != keys.end() && !sample.is_full(); ++key) {
    runtime::yield_if_due();
    const catalog::PartitionNode* leaf =
        tree != nullptr ? tree->find_leaf(transaction::get_storage_id(key->row_key)) : nullptr;
    if (transaction.get_reader().read_row(leaf != nullptr ? *leaf->table : table, key->row_key,
                                          row)) {
      if (leaf != nullptr) {
        leaf->to_root.convert_row(row);
      }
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
