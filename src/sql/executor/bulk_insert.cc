#include "sql/executor/bulk_insert.h"

#include <deque>

#include "common/core_count.h"
#include "runtime/background_job.h"
#include "sql/executor/enclosing_write.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/pipeline.h"
#include "storage/scan_permit.h"
#include "transaction/bulk/row_loader.h"
#include "transaction/database.h"
#include "transaction/write_state.h"

namespace walshift::sql {
namespace {

using transaction::RowLoader;

constexpr uint64_t kCheckIntervalRowCount = 1024;
constexpr size_t kMaxBatchSize = size_t{1} << 20;
constexpr size_t kMinBatchSize = size_t{16} << 10;
constexpr size_t kMaxBatchCount = 8;
// Rows and keys may be this many times as large as their input.
constexpr size_t kMaxExpansion = 4;
// Of a batch's input size: the input, the rows and keys, and their blocks.
constexpr size_t kMemoryFactor = 2 + 2 * kMaxExpansion;
// What a row costs in a batch besides its bytes.
constexpr size_t kRowOverhead = 24;
// Fewer rows are not worth a block.
constexpr size_t kMinLoadedRowCount = 32;

bool has_parameter(const Expression& expression) {
  return contains_node(
      expression, [](const Expression& node) { return node.kind == ExpressionKind::kParameter; });
}

// A conversion of a user-defined type or an object name asks the session, which runs meanwhile.
bool is_worker_safe(const Expression& expression) {
  const auto needs_session = [](const Expression& node) {
    const Oid element = types::get_element_type(node.type.oid);
    const Oid type = element != kInvalidOid ? element : node.type.oid;
    return types::is_user_type(type) || types::is_oid_alias_type(type);
  };
  return is_parallel_safe(expression) && !contains_node(expression, [&](const Expression& node) {
           return !node.arguments.empty() &&
                  (needs_session(node) || std::ranges::any_of(node.arguments, needs_session));
         });
}

bool can_insert_in_bulk(const Insert& insert, Execution& execution) {
  const ModifyTarget& target = insert.target;
  const auto is_insert_trigger = [](const catalog::Trigger& trigger) {
    return trigger.has_type(catalog::trigger_type::kInsert);
  };
  const auto can_evaluate = [&](const Expression& expression) {
    return insert.source || is_worker_safe(expression) || !has_parameter(expression);
  };
  // User-defined code could miss the rows that are not yet in the write set.
  return !insert.on_conflict && target.returning.empty() && !target.table->partition_key &&
         (target.enclosing_tree == nullptr ||
          std::ranges::none_of(target.enclosing_tree->get_keys(), &catalog::Index::has_expressions,
                               &catalog::PartitionKey::definition)) &&
         !(insert.source
               ? EnclosingWrite::is_using_table(execution.get_session(), target.table->oid)
               : std::ranges::any_of(insert.rows[0], calls_routine)) &&
         std::ranges::none_of(target.table->triggers, is_insert_trigger) &&
         std::ranges::all_of(insert.rows[0], can_evaluate) &&
         std::ranges::all_of(target.checks, is_worker_safe, &BoundCheck::expression) &&
         std::ranges::all_of(target.generated_values, is_worker_safe, &Assignment::expression) &&
         RowLoader::can_load_table(execution.get_transaction(), *target.table);
}

class BulkInserter {
 public:
  // `source` is null for INSERT ... SELECT, whose expressions the session evaluates.
  BulkInserter(const Insert& insert, RecordSource* source, TableWriter& writer,
               Execution& execution)
      : insert_(insert),
        source_(source),
        writer_(writer),
        execution_(execution),
        loader_(execution.get_transaction(), *insert.target.table, reserve_batches(), error_line_) {
    for (const Expression& expression : insert.rows[0]) {
      is_session_column_.push_back(source == nullptr || !is_worker_safe(expression));
    }
    session_value_count_ = std::ranges::count(is_session_column_, true);
    runtime::Task::get_current().set_workload_class(runtime::WorkloadClass::kBackground);
  }

  // `read_row` returns the next record, which is empty without a RecordSource, or nullopt.
  void insert_rows(const auto& read_row) {
    try {
      while (read_batch(read_row)) {
      }
      finish_batches();
      loader_.finish_load();
    } catch (const Error&) {
      if (source_ != nullptr && error_line_ != 0) {
        source_->set_error_line_number(error_line_);
      }
      throw;
    }
  }

 private:
  struct Row {
    size_t record_end;
    uint64_t line_number;
  };

  struct Batch {
    std::string_view get_record(size_t index) const {
      const size_t begin = index == 0 ? 0 : rows[index - 1].record_end;
      return std::string_view(records).substr(begin, rows[index].record_end - begin);
    }

    std::string records;
    std::vector<Row> rows;
    types::Row session_values;  // Row by row.
    RowLoader::Batch* output = nullptr;
    std::vector<KeyChange> key_changes;
    std::optional<storage::ScanPermit> permit;
    std::optional<runtime::BackgroundJob> job;  // Last, because it uses the others.
  };

  // Returns the number of batches.
  size_t reserve_batches() {
    const size_t threshold_size =
        execution_.get_transaction().get_database().get_spill_directory().get_threshold_size();
    batch_size_ = std::clamp(threshold_size / 8, kMinBatchSize, kMaxBatchSize);
    while (!memory_.try_add_bytes(2 * kMemoryFactor * batch_size_) && batch_size_ > kMinBatchSize) {
      batch_size_ = std::max(batch_size_ / 2, kMinBatchSize);
    }
    batch_count_ = 2;
    while (batch_count_ < std::min(kMaxBatchCount, get_core_count() / 2) &&
           memory_.get_size() < get_work_memory_limit() / 16 &&
           memory_.try_add_bytes(kMemoryFactor * batch_size_)) {
      ++batch_count_;
    }
    return batch_count_;
  }

  // Returns false at the end of the input.
  bool read_batch(const auto& read_row) {
    // Beyond one worker, the batches share the cores with other long scans.
    while (started_count_ - finished_count_ == batches_.size() ||
           (started_count_ - finished_count_ > 1 && storage::ScanPermit::get_free_count() < 0)) {
      finish_batch();
    }
    Batch& batch = batches_[started_count_ % batches_.size()];
    batch.records.clear();
    batch.rows.clear();
    batch.session_values.clear();
    for (size_t size = 0; size < batch_size_;) {
      runtime::yield_if_due();
      std::optional<std::string_view> record;
      size_t row_size = 0;
      try {
        record = read_row();
        row_size = record ? record->size() + evaluate_session_values() : 0;
      } catch (const Error& error) {
        if (!error.get_state().starts_with("22")) {
          throw;
        }
        input_error_ = std::current_exception();
      }
      if (!record || input_error_ || row_size >= batch_size_) {
        start_batch(batch);
        finish_batches();  // Their errors precede that of the input.
        if (input_error_) {
          std::rethrow_exception(input_error_);
        }
        if (record) {
          insert_row(*record, session_values_);
        }
        return record.has_value();
      }
      batch.records += *record;
      batch.rows.push_back(
          {batch.records.size(), source_ != nullptr ? source_->get_line_number() : 0});
      std::ranges::move(session_values_, std::back_inserter(batch.session_values));
      size += kRowOverhead + row_size;
    }
    start_batch(batch);
    return true;
  }

  // Sets session_values_ and returns their size.
  size_t evaluate_session_values() {
    size_t size = 0;
    session_values_.clear();
    for (size_t index = 0; session_values_.size() < session_value_count_; ++index) {
      if (is_session_column_[index]) {
        const types::Value& value =
            session_values_.emplace_back(evaluate_expression(insert_.rows[0][index], execution_));
        // Only the session can read an external value.
        size += sizeof(value) + (value.is_external() ? batch_size_ : value.get_shared_size());
      }
    }
    return size;
  }

  // `execution` has the parameters of the row.
  void compute_values(std::span<const types::Value> session_values, Execution& execution,
                      types::Row& values) const {
    values.clear();
    for (size_t index = 0, session_index = 0; index < is_session_column_.size(); ++index) {
      values.push_back(is_session_column_[index]
                           ? session_values[session_index++]
                           : evaluate_expression(insert_.rows[0][index], execution));
    }
  }

  std::span<const types::Value> get_session_values(const Batch& batch, size_t row_index) const {
    return std::span(batch.session_values)
        .subspan(row_index * session_value_count_, session_value_count_);
  }

  void insert_row(std::string_view record, std::span<const types::Value> session_values) {
    if (source_ != nullptr) {
      source_->parse_record(record, execution_.get_parameters());
    }
    compute_values(session_values, execution_, writer_.get_new_values());
    writer_.insert_new_values(insert_);
  }

  void start_batch(Batch& batch) {
    batch.output = &loader_.start_batch(started_count_++ % batches_.size(), batch.rows.size());
    batch.key_changes.clear();
    if (batch.rows.size() >= kMinLoadedRowCount) {
      batch.permit.emplace();
      batch.job.emplace([this, &batch] { encode_batch(batch); });
    }
  }

  // Runs on a worker.
  void encode_batch(Batch& batch) const {
    PlanStatistics statistics;
    Execution execution(leader_, statistics);
    TableWriter writer(insert_.target, execution, /*fires_triggers=*/false);
    const RecordSource::Parser parse_record =
        source_ != nullptr ? source_->create_worker_parser() : nullptr;
    const catalog::Table& table = *insert_.target.table;
    RowLoader::Batch& output = *batch.output;
    try {
      for (size_t index = 0;
           index < batch.rows.size() && output.get_size() < kMaxExpansion * batch_size_; ++index) {
        if (parse_record) {
          parse_record(batch.get_record(index), execution.get_parameters());
        }
        types::Row& values = writer.get_new_values();
        compute_values(get_session_values(batch, index), execution, values);
        writer.complete_new_values();
        if (!output.try_add_row(values, batch.rows[index].line_number)) {
          break;
        }
        if (std::optional<KeyChange> change =
                table.foreign_keys.empty() ? std::nullopt : find_key_change(table, {}, values);
            change &&
            (batch.key_changes.empty() || change->new_row != batch.key_changes.back().new_row)) {
          batch.key_changes.push_back(*std::move(change));
        }
      }
    } catch (const Error&) {
      // The session repeats the row.
    }
    if (output.get_row_count() < kMinLoadedRowCount) {
      output.discard_rows();
      batch.key_changes.clear();
    }
    output.finish_batch();
  }

  void finish_batch() {
    Batch& batch = batches_[finished_count_++ % batches_.size()];
    if (batch.job) {
      batch.job->finish();
      batch.job.reset();
      batch.permit.reset();
      loader_.add_batch(*batch.output);
      writer_.record_loaded_rows(batch.output->get_row_count(), batch.key_changes);
    }
    for (size_t index = batch.output->get_row_count(); index < batch.rows.size(); ++index) {
      runtime::yield_if_due();
      error_line_ = batch.rows[index].line_number;
      loader_.prepare_rejected_row(*batch.output, index);
      insert_row(batch.get_record(index), get_session_values(batch, index));
    }
    error_line_ = 0;
  }

  void finish_batches() {
    while (finished_count_ < started_count_) {
      finish_batch();
    }
  }

  const Insert& insert_;
  RecordSource* const source_;
  TableWriter& writer_;
  Execution& execution_;
  PlanStatistics statistics_;
  const Execution leader_{execution_, statistics_};  // A copy that the session does not change.
  std::vector<bool> is_session_column_;
  size_t session_value_count_ = 0;
  types::Row session_values_;
  uint64_t error_line_ = 0;  // 0 while an error would be about the last record.
  std::exception_ptr input_error_;
  MemoryReservation memory_;
  size_t batch_size_ = 0;
  size_t batch_count_ = 0;
  size_t started_count_ = 0;
  size_t finished_count_ = 0;
  RowLoader loader_;
  std::deque<Batch> batches_ =
      std::deque<Batch>(batch_count_);  // Last, because their jobs use the other members.
};

}  // namespace

bool should_insert_in_bulk(const Insert& insert, uint64_t row_count, Execution& execution) {
  return row_count > 0 && row_count % kCheckIntervalRowCount == 0 &&
         execution.get_transaction().get_context().get_write_state().get_spill() != nullptr &&
         can_insert_in_bulk(insert, execution);
}

void insert_records_in_bulk(const Insert& insert, RecordSource& source, TableWriter& writer,
                            Execution& execution) {
  BulkInserter(insert, &source, writer, execution).insert_rows([&] {
    return source.read_record();
  });
}

void insert_stream_in_bulk(const Insert& insert, RowStream& source, TableWriter& writer,
                           Execution& execution) {
  BulkInserter(insert, nullptr, writer, execution).insert_rows([&] {
    return source.advance() ? std::optional<std::string_view>("") : std::nullopt;
  });
}

}  // namespace walshift::sql
