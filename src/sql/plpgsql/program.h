#pragma once

#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/error.h"
#include "sql/nested/fragment.h"
#include "sql/parser/node.h"
#include "sql/session_context.h"

// A parsed PL/pgSQL body. Its variables are resolved to slots, and its SQL stays text until it
// runs. It depends on no catalog. Immutable, and therefore thread-safe.
namespace walshift::sql::plpgsql {

using Slot = uint32_t;
using LabelId = uint32_t;  // Each block and loop has one.

struct Statement;
using Statements = std::vector<Statement>;

// The type of a declaration. At most one member is set.
struct TypeReference {
  std::optional<types::Type> built_in_type;
  std::shared_ptr<const Node> type_name;
  std::optional<Slot> variable;            // variable%TYPE
  std::vector<std::string> column_name;    // table.column%TYPE
  std::vector<std::string> relation_name;  // table%ROWTYPE
  bool is_array = false;                   // For the last three.
};

// A statement of the body, or the text and the USING values of EXECUTE.
struct Query {
  SqlFragment fragment;
  bool is_dynamic = false;
  std::vector<SqlFragment> arguments;
};

struct Variable {
  std::string name;
  // Unset for an argument and for a special variable. The type unknown takes that of each value.
  TypeReference type;
  std::optional<SqlFragment> initial_value;
  bool is_constant = false;
  bool is_not_null = false;

  // A cursor is no value, so it cannot leave its function.
  bool is_cursor = false;
  std::optional<SqlFragment> cursor_query;
  std::vector<Slot> cursor_parameters;
};

// What an assignment changes: a variable, its field, or an element of either.
struct Target {
  Slot slot = 0;
  std::string field_name;
  std::optional<SqlFragment> subscript;
};
using Targets = std::vector<Target>;

struct Handler {
  std::vector<SqlState> conditions;
  bool matches_others = false;
  Statements body;
};

struct Block {
  LabelId label = 0;
  std::vector<Slot> declarations;
  Statements body;
  std::vector<Handler> handlers;
  Slot sql_state_slot = 0;  // With handlers: SQLSTATE, followed by SQLERRM.
};

struct Assignment {
  Target target;
  SqlFragment value;
};

struct Branch {
  SqlFragment condition;
  Statements body;
};

// IF or CASE.
struct Conditional {
  std::optional<Assignment> operand;  // The conditions of a simple CASE read this variable.
  std::vector<Branch> branches;
  std::optional<Statements> else_body;  // Absent only for a CASE, which then fails.
};

struct Open {
  Slot cursor = 0;
  std::vector<Assignment> arguments;
  std::optional<Query> query;  // Unless the declaration has one.
};

// The sources of a loop's iterations.
struct WhileCondition {
  std::optional<SqlFragment> condition;
};

struct IntegerRange {
  Slot slot = 0;
  SqlFragment first;
  SqlFragment last;
  std::optional<SqlFragment> step;
  bool is_reverse = false;
};

struct QueryRows {
  Targets targets;
  std::variant<Query, Open> source;
};

struct ArrayElements {
  Targets targets;
  SqlFragment array;
};

struct Loop {
  LabelId label = 0;
  std::variant<WhileCondition, IntegerRange, QueryRows, ArrayElements> source;
  Statements body;
};

struct Exit {
  LabelId label = 0;
  bool is_continue = false;
  std::optional<SqlFragment> condition;
};

struct Return {
  std::optional<SqlFragment> value;
  bool is_next = false;
};

struct ReturnQuery {
  Query query;
};

struct RaiseOption {
  std::string name;
  SqlFragment value;
};

struct Raise {
  std::optional<NoticeSeverity> severity;  // Absent for EXCEPTION.
  std::string condition_name;              // Or the SQLSTATE, as it was written.
  std::optional<SqlState> state;
  std::vector<std::string> message_parts;  // Between the placeholders. Empty without a format.
  std::vector<SqlFragment> arguments;
  std::vector<RaiseOption> options;
  bool is_reraise = false;
};

struct Assert {
  SqlFragment condition;
  std::optional<SqlFragment> message;
};

// An SQL statement, PERFORM or EXECUTE.
struct Execute {
  Query query;
  Targets targets;
  bool is_strict = false;
  bool discards_rows = false;
};

struct GetDiagnostics {
  bool is_stacked = false;
  std::vector<std::pair<Target, std::string>> items;
};

// FETCH, or without targets, MOVE.
struct Fetch {
  Slot cursor = 0;
  Targets targets;
};

struct Close {
  Slot cursor = 0;
};

struct Statement {
  uint32_t line_number = 0;
  std::string_view name;  // For the CONTEXT of an error.
  std::variant<Block, Assignment, Conditional, Loop, Exit, Return, ReturnQuery, Raise, Assert,
               Execute, GetDiagnostics, Open, Fetch, Close>
      action;
};

// The variables of a trigger function, in the order of their slots.
inline constexpr std::string_view kTriggerVariableNames[] = {
    "new",      "old",        "tg_name",       "tg_when",         "tg_level", "tg_op",
    "tg_relid", "tg_relname", "tg_table_name", "tg_table_schema", "tg_nargs", "tg_argv"};

struct Program {
  // The routine's parameters or a trigger's variables, then FOUND, then the declared ones.
  std::vector<Variable> variables;
  Slot found_slot = 0;
  Statement body;  // A block.
};

}  // namespace walshift::sql::plpgsql
