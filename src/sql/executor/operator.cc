#include "sql/executor/operator.h"

#include "sql/executor/execution.h"

namespace walshift::sql {
namespace {

RowStream measure_stream(RowStream rows, OperatorStatistics& statistics) {
  ++statistics.loop_count;
  for (bool is_first = true;; is_first = false) {
    const TimePoint start_time = get_monotonic_time();
    const bool has_row = rows.advance();
    const Duration duration = get_monotonic_time() - start_time;
    statistics.total_time += duration;
    statistics.startup_time += is_first ? duration : Duration();
    if (!has_row) {
      co_return;
    }
    ++statistics.row_count;
    co_yield RowReady{};
  }
}

}  // namespace

OperatorStatistics& OperatorStatistics::operator+=(const OperatorStatistics& other) {
  loop_count += other.loop_count;
  row_count += other.row_count;
  startup_time += other.startup_time;
  total_time += other.total_time;
  return *this;
}

RowStream Operator::open_stream(Execution& execution) const {
  if (PlanStatistics* statistics = execution.get_statistics()) [[unlikely]] {
    return measure_stream(step_->open_stream(execution), (*statistics)[this]);
  }
  return step_->open_stream(execution);
}

}  // namespace walshift::sql
