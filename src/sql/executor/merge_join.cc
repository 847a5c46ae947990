#include "sql/executor/merge_join.h"

#include "sql/executor/evaluator.h"
#include "types/compare.h"

namespace walshift::sql {

RowStream MergeSemiJoin::open_stream(Execution& execution) const {
  RowStream right_rows = right.open_stream(execution);
  types::Value right_value;
  const auto find_match = [&](const types::Value& value) {
    while (true) {
      const int order = right_value.is_null()
                            ? -1
                            : types::compare_values(right_value, value, left_key->type.oid);
      if (order >= 0 || !right_rows.advance()) {
        return order == 0;
      }
      right_value = evaluate_expression(*right_key, execution);
    }
  };
  for (RowStream left_rows = left.open_stream(execution); left_rows.advance();) {
    const types::Value value = evaluate_expression(*left_key, execution);
    if ((!value.is_null() && find_match(value)) != is_anti_join) {
      co_yield RowReady{};
    }
  }
}

}  // namespace walshift::sql
