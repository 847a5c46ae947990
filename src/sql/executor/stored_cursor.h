#pragma once

#include "sql/cursor.h"
#include "sql/executor/spill_queue.h"

namespace walshift::sql {

class SessionContext;

// The result of a statement that has already run. Unlike other cursors, it may outlive its
// transaction, and unlike a MaterializedCursor, it can exceed memory.
class StoredCursor final : public Cursor {
 public:
  StoredCursor(std::string command_tag, SpillQueue&& rows)
      : command_tag_(std::move(command_tag)), rows_(std::move(rows)) {}
  // Stores the remaining rows of `source`, after its current one if `includes_current_row`.
  StoredCursor(Cursor& source, bool includes_current_row, SessionContext& session);

  bool fetch_row() override;
  std::span<const types::Value> get_row() const override { return row_; }
  std::string get_command_tag() const override { return command_tag_; }

 private:
  std::string command_tag_;
  SpillQueue rows_;
  types::Row row_;
};

}  // namespace walshift::sql
