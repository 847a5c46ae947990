#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/cursor.h"
#include "sql/parser/parser.h"
#include "sql/virtual_table.h"

namespace walshift::sql {

class FunctionRegistry;
class PlanCache;
class SessionContext;
class StatementPlan;

// A prepared statement. Immutable, and shared between sessions.
class Plan {
 public:
  virtual ~Plan() = default;

  virtual const Statement& get_statement() const = 0;
  virtual const std::vector<types::Type>& get_parameter_types() const = 0;
  virtual bool is_ddl() const = 0;
  // True for SELECT, which may have no columns, and for statements with RETURNING.
  virtual bool returns_rows() const = 0;
  virtual const std::vector<ResultColumn>& get_result_columns() const = 0;
};
using PlanPtr = std::shared_ptr<const Plan>;

struct ParameterizedPlan {
  PlanPtr plan;
  std::vector<types::Value> parameters;
};

// Prepares and executes SELECT, INSERT, UPDATE, DELETE and DDL. Thread-safe once the registries
// are complete. The session must have a transaction in every call. The engine takes table locks
// and statement snapshots itself; after an exception, the caller rolls back.
class Engine {
 public:
  // Registers the built-in functions and system relations.
  Engine();
  ~Engine();

  FunctionRegistry& get_functions() { return *functions_; }
  const FunctionRegistry& get_functions() const { return *functions_; }
  VirtualTableRegistry& get_virtual_tables() { return virtual_tables_; }
  const VirtualTableRegistry& get_virtual_tables() const { return virtual_tables_; }

  // Infers the type of each parameter whose element of `parameter_oids` is missing or 0. Throws
  // 0A000 for any other kind of statement.
  PlanPtr prepare(const Statement& statement, std::span<const Oid> parameter_oids,
                  SessionContext& session);

  // Returns a statement that was prepared earlier from exactly `text`, or nullptr.
  std::shared_ptr<const Statement> find_cached_statement(std::string_view text) const;

  // Like parse_sql, but reuses the parse tree of a statement that was prepared earlier, or of a
  // transaction command. Needs no transaction.
  std::vector<Statement> parse_statements(std::string_view text) const;

  // Prepares the simple query `text` with its literals as parameters, so that statements that
  // differ only in literals are parsed and planned once. On nullopt, the caller parses `text`
  // itself.
  std::optional<ParameterizedPlan> prepare_template(std::string_view text, SessionContext& session);

  // Starts an execution. A statement that writes runs to completion here. If the catalog has
  // changed, `plan` is replaced by a new plan with the same parameter and result types, or the
  // call throws 0A000. `parameters` has one value per parameter type.
  std::unique_ptr<Cursor> open_cursor(PlanPtr& plan, std::vector<types::Value> parameters,
                                      SessionContext& session);

  // Overwrites its argument with the next parameter values, or returns false at the end.
  using ParameterReader = std::function<bool(std::span<types::Value>)>;

  // Executes an INSERT without RETURNING once per set of parameter values, as one statement, and
  // returns the number of inserted rows. Serves COPY FROM.
  uint64_t insert_rows(PlanPtr& plan, const ParameterReader& read_parameters,
                       SessionContext& session);

 private:
  // Both return a current plan with its tables locked. acquire_plan tries `plan` first, if not
  // null.
  PlanPtr acquire_plan(const Statement& statement, std::span<const Oid> parameter_oids,
                       std::shared_ptr<const StatementPlan> plan, SessionContext& session);
  const StatementPlan& begin_execution(PlanPtr& plan, SessionContext& session);

  std::unique_ptr<FunctionRegistry> functions_;
  VirtualTableRegistry virtual_tables_;
  std::unique_ptr<PlanCache> plan_cache_;
};

}  // namespace walshift::sql
