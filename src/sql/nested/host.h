#pragma once

#include <memory>
#include <optional>
#include <span>

#include "catalog/access.h"
#include "sql/engine/engine.h"
#include "sql/session_context.h"

namespace walshift::sql {

// A running statement of a function's body.
struct NestedCursor {
  PlanPtr plan;  // Null for a statement that the engine does not plan.
  std::unique_ptr<Cursor> cursor;
  std::optional<std::vector<ResultColumn>> utility_columns;

  // Returns nullptr if the statement returns no rows.
  const std::vector<ResultColumn>* find_columns() const;
  // Returns the number in the command tag, or 0.
  int64_t get_row_count() const;
};

// The work of a block with an EXCEPTION clause. Destruction keeps the work.
class Subtransaction {
 public:
  virtual ~Subtransaction() = default;
  virtual void roll_back() = 0;
};

// What user-defined code needs from its session. This class serves a session without a client or
// settings. Only the session's task calls it.
class RoutineHost {
 public:
  // The arguments must outlive this object.
  RoutineHost(SessionContext& session, Engine& engine) : session_(session), engine_(engine) {}
  virtual ~RoutineHost() = default;

  SessionContext& get_session() const { return session_; }
  Engine& get_engine() const { return engine_; }

  // Precedes each statement that takes a snapshot, as it does a client's statements.
  virtual void wait_for_current_state() {}

  // Undoes what an earlier statement did to prevent its own cancellation.
  virtual void restore_cancellation() {}

  // Runs SET or SHOW. Throws 0A000 for other statements.
  virtual NestedCursor execute_utility(const Statement& statement);

  virtual std::unique_ptr<Subtransaction> begin_subtransaction();

  // Applies `settings` and, if it is valid, the current role `role_oid`, until the result is
  // destroyed.
  virtual std::shared_ptr<void> apply_settings(std::span<const catalog::RoleSetting> settings,
                                               Oid role_oid);

  // Sends the buffered notices if there are many.
  virtual void flush_notices() {}

 private:
  SessionContext& session_;
  Engine& engine_;
};

}  // namespace walshift::sql
