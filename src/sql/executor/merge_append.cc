#include "sql/executor/merge_append.h"

#include "sql/executor/execution.h"

namespace walshift::sql {
namespace {

// Both inputs store their rows in the same variables, so each keeps a copy of its current row.
struct MergeInput {
  RowStream rows;
  bool has_row = false;
  std::string key;
  types::Row values;
};

}  // namespace

RowStream MergeAppend::open_stream(Execution& execution) const {
  const Variables variables = list_variables(operation.item->variables);
  const auto read_row = [&](MergeInput& input) {
    input.has_row = input.rows.advance();
    if (input.has_row) {
      encode_key(keys, execution, input.key);
      execution.save_variables(variables, input.values);
    }
  };
  MergeInput left{operation.left.open_stream(execution)};
  read_row(left);
  MergeInput right{operation.right.open_stream(execution)};
  read_row(right);
  while (left.has_row || right.has_row) {
    MergeInput& first = !right.has_row || (left.has_row && left.key <= right.key) ? left : right;
    execution.restore_variables(variables, first.values);
    co_yield RowReady{};
    read_row(first);
  }
}

}  // namespace walshift::sql
