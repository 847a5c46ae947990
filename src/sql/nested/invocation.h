#pragma once

#include <absl/functional/function_ref.h>

#include "catalog/routine.h"
#include "sql/nested/fragment.h"
#include "sql/nested/host.h"
#include "transaction/visibility.h"

namespace walshift::sql {

struct TypedValue {
  types::Value value;
  types::Type type;
};

// One call of a function, or one DO block: its variables, and the statements that it runs inside
// its caller's statement. These take the path of a client's statements, through the plan cache, the
// lease and the engine. Not thread-safe.
class Invocation {
 public:
  // Calls `run_body`, and then restores the caller's view, role and settings. `routine` is null for
  // a DO block. Throws 54001 if calls are nested too deeply.
  static void run(RoutineHost& host, const catalog::Routine* routine,
                  absl::FunctionRef<void(Invocation&)> run_body);

  Invocation(const Invocation&) = delete;
  ~Invocation();

  SessionContext& get_session() const { return session_; }
  RoutineHost& get_host() const { return host_; }
  const catalog::Catalog& get_catalog() const;

  // By slot. A variable of the type record has its value's row type, if there is one.
  std::vector<TypedValue>& get_variables() { return variables_; }

  // Returns the only value of the query `fragment`, or NULL for no row. Throws 21000 or 42601.
  TypedValue evaluate_fragment(const SqlFragment& fragment);

  NestedCursor open_fragment(const SqlFragment& fragment);

  // Runs all but the last statement of `text`, and opens that one. The result has no cursor if
  // there is none.
  NestedCursor open_dynamic_sql(std::string_view text, std::span<const TypedValue> arguments);

  // Returns nullptr for a statement that the engine does not plan.
  PlanPtr prepare_fragment(const SqlFragment& fragment) { return refresh_plan(fragment).plan; }

  // True if evaluate_fragment runs `plan`, which may be null, without a cursor.
  static bool is_simple_expression(const Plan* plan);

 private:
  struct PreparedFragment {
    PlanPtr plan;
    Statement utility;         // Set instead of `plan`.
    std::string record_shape;  // Of the fragment's variables, when `plan` was made.
  };

  Invocation(RoutineHost& host, const catalog::Routine* routine);

  PreparedFragment& refresh_plan(const SqlFragment& fragment);
  void encode_record_shape(const SqlFragment& fragment, std::string& shape) const;
  void make_plan(const SqlFragment& fragment, PreparedFragment& prepared);
  void update_variable_labels(const SqlFragment& fragment);
  types::Row collect_parameters(const SqlFragment& fragment) const;
  NestedCursor open_statement(PlanPtr& plan, const Statement& utility, types::Row parameters);
  void check_permitted(const Plan* plan, const Node& statement) const;

  SessionContext& session_;
  RoutineHost& host_;
  transaction::Visibility& visibility_;
  const bool is_function_;
  const bool is_read_only_;
  const bool was_view_frozen_;
  transaction::StatementView caller_view_;
  catalog::CatalogPtr initial_catalog_;  // Of NestingState, in the outermost invocation.
  std::vector<TypedValue> variables_;
  std::vector<PreparedFragment> prepared_fragments_;  // By SqlFragment::index.
  std::string shape_buffer_;
};

// Adds a line to the CONTEXT field of `error`, whose position in a nested statement it removes.
void add_error_context(Error& error, std::string_view line);

// Fetches the remaining rows.
void drain_cursor(Cursor& cursor);

}  // namespace walshift::sql
