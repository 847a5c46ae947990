#include "sql/executor/runs.h"

#include "sql/executor/computed_key.h"
#include "sql/executor/evaluator.h"
#include "types/key_codec.h"

namespace walshift::sql {
namespace {

constexpr size_t kMaxCombinedRowCount = 512;

// Between batches, `rows` has already produced the first row of the next one.
struct RunCursor {
  RowStream rows;
  bool has_row = rows.advance();
  types::Row next_values;
  size_t min_batch_row_count = 1;
};

RunCursor*& get_cursor(const RunSource& source, Execution& execution) {
  return execution.get_state(&source, []() -> RunCursor* { return nullptr; });
}

const std::string& encode_run_key(const RunSource& source, Execution& execution, std::string& key) {
  key.clear();
  for (const Expression* expression : source.keys) {
    append_computed_key(key, evaluate_expression(*expression, execution), expression->type.oid);
  }
  return key;
}

}  // namespace

RowStream RunScan::open_stream(Execution& execution) const {
  RunCursor& cursor = *get_cursor(*source, execution);
  std::string last_run_key;
  std::string key;
  for (size_t row_count = 1; cursor.has_row; cursor.has_row = cursor.rows.advance(), ++row_count) {
    if (row_count == cursor.min_batch_row_count) {
      encode_run_key(*source, execution, last_run_key);
    } else if (row_count > cursor.min_batch_row_count &&
               encode_run_key(*source, execution, key) != last_run_key) {
      execution.save_variables(source->saved_variables, cursor.next_values);
      break;
    }
    co_yield RowReady{};
  }
}

RowStream ForEachRun::open_stream(Execution& execution) const {
  for (RunCursor cursor{source->input.open_stream(execution)}; cursor.has_row;) {
    get_cursor(*source, execution) = &cursor;
    for (RowStream rows = body.open_stream(execution); rows.advance();) {
      co_yield RowReady{};
    }
    if (cursor.has_row) {
      execution.restore_variables(source->saved_variables, cursor.next_values);
    }
    if (!source->separates_runs) {
      cursor.min_batch_row_count = std::min(2 * cursor.min_batch_row_count, kMaxCombinedRowCount);
    }
  }
}

}  // namespace walshift::sql
