#pragma once

#include <atomic>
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
#include "types/datetime_style.h"
#include "types/time_zone.h"

namespace walshift::transaction {
class SpillDirectory;
}

namespace walshift::sql {

class RecordSource;

class FunctionRegistry;
class PlanCache;
class SavedPlan;
class SessionContext;
class StatementPlan;
class TextStore;

// The settings under which a statement's literals were read, where they matter. A later plan of the
// statement must read the literals in the same way.
struct LiteralSettings {
  std::optional<types::TimeZone> zone;
  std::optional<types::DatetimeStyle> style;
};

// A prepared statement. Shared between sessions, and immutable apart from its memory accounting.
class Plan {
 public:
  virtual ~Plan();

  virtual const Statement& get_statement() const = 0;
  virtual const std::vector<types::Type>& get_parameter_types() const = 0;
  virtual bool is_ddl() const = 0;
  // The plan serves only statements that were first prepared under these settings.
  virtual LiteralSettings get_literal_settings() const { return {}; }
  // True for SELECT, which may have no columns, and for statements with RETURNING.
  virtual bool returns_rows() const = 0;
  virtual const std::vector<ResultColumn>& get_result_columns() const = 0;
  // True if the statement consumes a slot and its result has more than rows of its target table,
  // so that an unfetched row would be lost.
  virtual bool returns_consumed_changes() const { return false; }

  // The compute_query_id of the statement's text, computed at the first call.
  int64_t get_query_id() const;

  // An estimate, which includes the statement's text and parse tree.
  size_t get_memory_size() const { return memory_size_; }

  // Returns whether idle sessions may keep references to this plan. Such plans share a sixteenth of
  // the memory budget, and stay resident until their last reference is gone.
  bool try_make_resident() const;
  bool is_resident() const { return is_resident_.load(std::memory_order_relaxed); }

  // The size of a large row that the plan has returned recently, or 0.
  size_t get_large_row_size() const { return large_row_size_.load(std::memory_order_relaxed); }
  void set_large_row_size(size_t size) const { large_row_size_ = size; }

 protected:
  void set_memory_size(size_t size_without_statement);

 private:
  size_t memory_size_ = 0;
  mutable std::atomic<int64_t> query_id_ = 0;
  mutable std::atomic<bool> is_resident_ = false;
  mutable std::atomic<size_t> large_row_size_ = 0;
};
using PlanPtr = std::shared_ptr<const Plan>;

// Returns the text under which the plan of a client's single statement is cached.
inline std::string_view remove_semicolon(std::string_view text) {
  return text.substr(0, text.size() - (text.ends_with(';') ? 1 : 0));
}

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
                  SessionContext& session, const LiteralSettings& literal_settings = {});

  // Returns the cached plan of `text`, which may be for another catalog, or null. Needs no
  // transaction.
  PlanPtr find_cached_plan(std::string_view text, std::span<const Oid> parameter_oids,
                           const SessionContext& session) const;

  // Returns the cached plan of `text` if it is current, without locking its tables. Otherwise null.
  PlanPtr find_current_plan(std::string_view text, std::span<const Oid> parameter_oids,
                            SessionContext& session) const;

  // Returns a statement that was prepared earlier from exactly `text`, or nullptr.
  std::shared_ptr<const Statement> find_cached_statement(std::string_view text) const;

  // Waits until the caller may use the given number of bytes, or throws.
  using MemoryReserver = std::function<void(size_t)>;

  // Like parse_sql, but reuses the parse tree of a statement that was prepared earlier, or of a
  // transaction command. Needs no transaction. `reserve_memory`, if set, replaces parse_sql's
  // reservation.
  std::vector<Statement> parse_statements(std::string_view text,
                                          const MemoryReserver& reserve_memory = {}) const;

  // Caches `plan`, which is not DDL, although it is large. For a statement that is likely to recur.
  void share_plan(const PlanPtr& plan);

  // Returns a small substitute for `plan`, which is not DDL and has a text. Can wait for the disk.
  std::unique_ptr<SavedPlan> save_plan(const PlanPtr& plan, transaction::SpillDirectory& directory);

  // Like save_plan, for the result of SavedPlan::describe_plan on any node.
  std::unique_ptr<SavedPlan> import_plan(std::string_view description,
                                         transaction::SpillDirectory& directory);

  // Returns the plan that was saved, or a new one with the same parameter and result types, or
  // throws 0A000.
  PlanPtr restore_plan(SavedPlan& saved, const MemoryReserver& reserve_memory,
                       SessionContext& session);

  // Prepares `text` with its literals as parameters, so that statements that
  // differ only in literals are parsed and planned once. On nullopt, the caller parses `text`
  // itself.
  std::optional<ParameterizedPlan> prepare_template(std::string_view text, SessionContext& session);

  // Like prepare_template, for an INSERT with many rows. The plan inserts one row, and the result
  // has the parameters of all.
  std::optional<ParameterizedPlan> prepare_row_template(std::string_view text,
                                                        const MemoryReserver& reserve_memory,
                                                        SessionContext& session);

  // Returns the statements of `text` if it has several, all with valid syntax, that can be prepared
  // one by one from templates. Otherwise the result is empty, and the caller parses `text` whole.
  std::vector<std::string_view> split_for_templates(std::string_view text) const;

  // Returns whether `plan`, which is not DDL, is current with its tables locked.
  static bool is_plan_current(const Plan& plan, SessionContext& session);

  // Starts an execution. A statement that writes runs to completion here. If the catalog has
  // changed, `plan` is replaced by a new plan with the same parameter and result types, or the
  // call throws 0A000. `parameters` has one value per parameter type, or is from
  // prepare_row_template. The result types may change unless `is_described`.
  std::unique_ptr<Cursor> open_cursor(PlanPtr& plan, std::vector<types::Value> parameters,
                                      SessionContext& session, bool is_described = true);

  // Executes an INSERT without RETURNING once per record, as one statement, and
  // returns the number of inserted rows. Serves COPY FROM.
  uint64_t insert_rows(PlanPtr& plan, RecordSource& source, SessionContext& session);

 private:
  // Both return a current plan with its tables locked. acquire_plan tries `plan` first, if not
  // null.
  PlanPtr acquire_plan(const Statement& statement, std::span<const Oid> parameter_oids,
                       std::shared_ptr<const StatementPlan> plan, SessionContext& session,
                       const LiteralSettings& literal_settings = {});
  const StatementPlan& begin_execution(PlanPtr& plan, SessionContext& session,
                                       bool is_described = true);

  // `convert_literals` receives the plan's parameter types, and returns the parameters.
  std::optional<ParameterizedPlan> bind_template(std::string_view template_text,
                                                 std::span<const Oid> literal_types,
                                                 const auto& convert_literals,
                                                 SessionContext& session);

  std::unique_ptr<FunctionRegistry> functions_;
  VirtualTableRegistry virtual_tables_;
  std::unique_ptr<PlanCache> plan_cache_;
  std::unique_ptr<TextStore> saved_texts_;
};

}  // namespace walshift::sql
