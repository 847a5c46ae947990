#include "sql/executor/stored_cursor.h"

#include "runtime/task.h"
#include "sql/executor/execution.h"
#include "sql/executor/subquery.h"

namespace walshift::sql {

StoredCursor::StoredCursor(Cursor& source, bool includes_current_row, SessionContext& session) {
  const Subplans subplans;
  Execution execution(session, subplans, /*variable_count=*/0);
  while (std::exchange(includes_current_row, false) || source.fetch_row()) {
    runtime::yield_if_due();
    rows_.add_values(source.get_row(), execution);
  }
  // The session is charged for only one block.
  if (rows_.get_buffered_size() > SpillQueue::kBlockSize) {
    rows_.release_memory(execution);
  }
  command_tag_ = source.get_command_tag();
}

bool StoredCursor::fetch_row() {
  const bool has_row = rows_.has_rows();
  if (has_row) {
    runtime::yield_if_due();
    rows_.read_row().unpack_values(row_);
  }
  return has_row;
}

}  // namespace walshift::sql
