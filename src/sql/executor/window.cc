#include "sql/executor/window.h"

#include <algorithm>

#include "common/log.h"
#include "runtime/task.h"
#include "sql/executor/computed_key.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/frame_aggregator.h"
#include "sql/executor/row_spool.h"
#include "sql/executor/sorter.h"

namespace walshift::sql {
namespace {

using types::Value;

std::string evaluate_partition_key(const WindowCall& call, Execution& execution) {
  std::string key;
  for (const Expression& expression : call.partition_by) {
    append_computed_key(key, evaluate_expression(expression, execution), expression.type.oid);
  }
  return key;
}

std::string_view get_key_prefix(std::string_view key, size_t value_count) {
  size_t size = 0;
  for (size_t i = 0; i < value_count; ++i) {
    size += types::get_key_value_size(key.substr(size));
  }
  return key.substr(0, size);
}

// Returns the signed distance of `bound` from the current row.
int64_t evaluate_frame_offset(const FrameBound& bound, std::string_view bound_name,
                              Execution& execution) {
  if (!bound.offset) {
    return 0;
  }
  const Value offset = evaluate_expression(*bound.offset, execution);
  if (offset.is_null()) {
    throw Error(sql_state::kNullValueNotAllowed, "frame {} offset must not be null", bound_name);
  }
  if (offset.get_integer() < 0) {
    throw Error(sql_state::kInvalidPrecedingOrFollowingSize, "frame {} offset must not be negative",
                bound_name);
  }
  const int64_t distance = std::min(offset.get_integer(), INT64_MAX / 2);
  return bound.kind == FrameBoundKind::kPreceding ? -distance : distance;
}

Value make_fraction(int64_t numerator, int64_t denominator) {
  return Value::from_float(static_cast<double>(numerator) / static_cast<double>(denominator));
}

// As in PostgreSQL, each frame evaluates volatile arguments anew and adds floats in row order.
bool can_aggregate_in_parts(const WindowCall& call) {
  const std::string& name = call.call.function->name;
  return (!types::is_float_type(call.call.type.oid) || name == "min" || name == "max") &&
         !is_volatile(call.call) && !(call.filter && is_volatile(*call.filter));
}

struct Partition {
  explicit Partition(Execution& execution) : rows(execution) {}

  RowSpool rows;
  std::vector<bool> is_peer;  // Whether each row has the same sort key as the row before it.
};

// Computes one window call for the rows of one partition, in order.
class PartitionEvaluator {
 public:
  PartitionEvaluator(const Window& window, const WindowCall& call, Partition& partition,
                     Execution& execution)
      : window_(window),
        call_(call),
        rows_(partition.rows),
        is_peer_(partition.is_peer),
        execution_(execution),
        start_offset_(evaluate_frame_offset(call_.frame_start, "starting", execution)),
        end_offset_(evaluate_frame_offset(call_.frame_end, "ending", execution)) {}

  // Stores the next row with its result in the frame.
  void advance() {
    ++current_;
    if (current_ == peer_end_) {
      peer_begin_ = current_;
      ++peer_group_count_;
      do {
        ++peer_end_;
      } while (peer_end_ < std::ssize(rows_) && is_peer_[peer_end_]);
    }
    execution_.get_variable(call_.variable) = compute_result();
    load_row(current_);
  }

 private:
  void load_row(int64_t index) {
    runtime::yield_if_due();
    execution_.restore_variables(window_.saved_variables, rows_.read_row(index));
  }

  Value evaluate_argument(size_t argument_index, int64_t row_index) {
    load_row(row_index);
    return evaluate_expression(call_.call.arguments[argument_index], execution_);
  }

  // Returns the current row's window frame as a half-open range.
  std::pair<int64_t, int64_t> get_frame_range() const {
    const int64_t row_count = std::ssize(rows_);
    int64_t begin = 0;
    int64_t end = row_count;
    if (call_.frame_start.kind != FrameBoundKind::kUnbounded) {
      begin = std::clamp<int64_t>(call_.is_rows_mode ? current_ + start_offset_ : peer_begin_, 0,
                                  row_count);
    }
    if (call_.frame_end.kind != FrameBoundKind::kUnbounded) {
      end =
          std::clamp(call_.is_rows_mode ? current_ + end_offset_ + 1 : peer_end_, begin, row_count);
    }
    return {begin, end};
  }

  Value compute_result() {
    const auto [begin, end] = get_frame_range();
    switch (call_.function) {
      case WindowFunction::kAggregate:
        return aggregate_rows(begin, end);
      case WindowFunction::kRowNumber:
        return Value::from_integer(current_ + 1);
      case WindowFunction::kRank:
        return Value::from_integer(peer_begin_ + 1);
      case WindowFunction::kDenseRank:
        return Value::from_integer(peer_group_count_);
      case WindowFunction::kPercentRank:
        return make_fraction(peer_begin_, std::max<int64_t>(std::ssize(rows_) - 1, 1));
      case WindowFunction::kCumulativeDistribution:
        return make_fraction(peer_end_, std::ssize(rows_));
      case WindowFunction::kTile:
        return compute_bucket();
      case WindowFunction::kLag:
        return read_relative_row(-1);
      case WindowFunction::kLead:
        return read_relative_row(1);
      case WindowFunction::kFirstValue:
        return begin < end ? evaluate_argument(0, begin) : Value();
      case WindowFunction::kLastValue:
        return begin < end ? evaluate_argument(0, end - 1) : Value();
    }
    log_fatal("invalid window function {}", static_cast<int>(call_.function));
  }

  // The first buckets have one more row than the others.
  Value compute_bucket() {
    if (current_ == 0) {
      bucket_count_ = evaluate_argument(0, current_);
    }
    if (bucket_count_.is_null()) {
      return {};
    }
    if (bucket_count_.get_integer() <= 0) {
      constexpr SqlState kInvalidArgumentForNtile = "22014";
      throw Error(kInvalidArgumentForNtile, "argument of ntile must be greater than zero");
    }
    const auto [size, large_count] = std::div(std::ssize(rows_), bucket_count_.get_integer());
    const bool is_large = current_ < large_count * (size + 1);
    return Value::from_integer(
        1 + (is_large ? current_ / (size + 1) : (current_ - large_count) / size));
  }

  Value read_relative_row(int64_t direction) {
    const Value offset = evaluate_argument(1, current_);
    if (offset.is_null()) {
      return {};
    }
    const int64_t index = current_ + direction * offset.get_integer();
    return index >= 0 && index < std::ssize(rows_) ? evaluate_argument(0, index)
                                                   : evaluate_argument(2, current_);
  }

  Value aggregate_rows(int64_t begin, int64_t end) {
    if (!aggregator_) {
      aggregator_.emplace(
          *call_.call.function, can_aggregate_in_parts(call_),
          [this](Accumulator& target, int64_t index) { return add_row(target, index); },
          &aggregator_memory_);
    }
    return aggregator_->aggregate_rows(begin, end);
  }

  // Returns the size of the values that `accumulator` retains.
  size_t add_row(Accumulator& accumulator, int64_t index) {
    load_row(index);
    if (evaluate_condition(call_.filter, execution_)) {
      if (const CallArguments arguments(call_.call, execution_); !arguments.skips_call()) {
        accumulator.add_row(arguments.get_call());
        return accumulator.retains_rows() ? estimate_row_size(arguments.get_values()) : 0;
      }
    }
    return 0;
  }

  const Window& window_;
  const WindowCall& call_;
  RowSpool& rows_;
  const std::vector<bool>& is_peer_;
  Execution& execution_;
  const int64_t start_offset_;
  const int64_t end_offset_;
  int64_t current_ = -1;
  int64_t peer_begin_ = 0;
  int64_t peer_end_ = 0;
  int64_t peer_group_count_ = 0;
  Value bucket_count_;
  OperatorMemory aggregator_memory_{execution_};
  std::optional<FrameAggregator> aggregator_;
};

}  // namespace

RowStream Window::open_stream(Execution& execution) const {
  execution.check_stack_depth();
  const WindowCall* call = calls.front();
  Sorter sorter(execution);
  types::Row values;
  for (RowStream rows = input.open_stream(execution); rows.advance();) {
    std::string key = evaluate_partition_key(*call, execution);
    append_sort_key(key, call->order_by, execution);
    sorter.add_row(key, execution.save_variables(saved_variables, values));
  }
  for (std::optional<PackedRow> row = sorter.read_row(); row;) {
    const std::string prefix(get_key_prefix(row->get_key(), call->partition_by.size()));
    Partition partition(execution);
    for (std::string key; row && row->get_key().starts_with(prefix); row = sorter.read_row()) {
      row->unpack_values(values);
      partition.rows.add_row(values);
      partition.is_peer.push_back(row->get_key() == key);
      key = row->get_key();
    }
    std::vector<PartitionEvaluator> evaluators;
    evaluators.reserve(calls.size());
    for (const WindowCall* window_call : calls) {
      evaluators.emplace_back(*this, *window_call, partition, execution);
    }
    for (size_t i = 0; i < partition.rows.size(); ++i) {
      std::ranges::for_each(evaluators, &PartitionEvaluator::advance);
      co_yield RowReady{};
    }
  }
}

}  // namespace walshift::sql
