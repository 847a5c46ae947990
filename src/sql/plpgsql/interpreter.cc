#include "sql/plpgsql/interpreter.h"

#include <absl/cleanup/cleanup.h>

#include <map>

#include "runtime/task.h"
#include "sql/binder/scope.h"
#include "sql/functions/domain_fields.h"
#include "sql/functions/signature.h"
#include "sql/plpgsql/conditions.h"
#include "sql/plpgsql/parser.h"
#include "sql/plpgsql/variables.h"
#include "transaction/transaction.h"
#include "types/input_memory.h"
#include "types/record.h"

namespace walshift::sql::plpgsql {
namespace {

using types::Value;

constexpr SqlState kStackedDiagnosticsWithoutHandler = "0Z002";
constexpr SqlState kCaseNotFound = "20000";
constexpr SqlState kFunctionExecutedNoReturn = "2F005";
constexpr SqlState kInvalidCursorDefinition = "42P11";
constexpr SqlState kRaiseException = "P0001";
constexpr SqlState kNoDataFound = "P0002";
constexpr SqlState kTooManyRows = "P0003";
constexpr SqlState kAssertFailure = "P0004";

// The fields of an error, by their names in RAISE and in GET STACKED DIAGNOSTICS.
const std::map<std::string_view, ErrorField> kErrorFields = {
    {"detail", ErrorField::kDetail},
    {"pg_exception_detail", ErrorField::kDetail},
    {"hint", ErrorField::kHint},
    {"pg_exception_hint", ErrorField::kHint},
    {"column", ErrorField::kColumn},
    {"column_name", ErrorField::kColumn},
    {"constraint", ErrorField::kConstraint},
    {"constraint_name", ErrorField::kConstraint},
    {"datatype", ErrorField::kDataType},
    {"pg_datatype_name", ErrorField::kDataType},
    {"table", ErrorField::kTable},
    {"table_name", ErrorField::kTable},
    {"schema", ErrorField::kSchema},
    {"schema_name", ErrorField::kSchema},
    {"pg_exception_context", ErrorField::kContext}};

// How execution continues after a statement.
struct Flow {
  enum Kind : uint8_t { kNext, kExit, kContinue, kReturn };

  Kind kind = kNext;
  LabelId label = 0;  // For kExit and kContinue.
};

// The error of the running exception handler.
struct HandledError {
  Error error;
  const Statement* statement;  // The one that threw.
};

const Handler* find_handler(const Block& block, const Error& error) {
  const SqlState state = error.get_state();
  for (const Handler& handler : block.handlers) {
    if ((handler.matches_others && state != sql_state::kQueryCanceled && state != kAssertFailure) ||
        std::ranges::any_of(handler.conditions, std::bind_front(matches_condition, state))) {
      return error.is_fatal() ? nullptr : &handler;
    }
  }
  return nullptr;
}

bool have_same_types(std::span<const types::Type> expected, const auto& actual) {
  return std::ranges::equal(
      expected, actual, [](types::Type left, types::Type right) { return left.oid == right.oid; });
}

class Interpreter {
 public:
  // `result` is null for a trigger function and a DO block.
  Interpreter(const catalog::Routine& routine, const Program& program, Invocation& invocation,
              RoutineResult* result)
      : routine_(routine),
        program_(program),
        invocation_(invocation),
        session_(invocation.get_session()),
        result_(result),
        variables_(program, invocation) {
    variables_.define_variable(program.found_slot, {Value::from_bool(false), types::kBool});
  }

  Variables& get_variables() { return variables_; }

  // Returns the value of RETURN if there is no `result`.
  TypedValue run_body() {
    try {
      const bool has_returned = execute_statement(program_.body).kind == Flow::kReturn;
      statement_ = nullptr;
      finish_call(has_returned);
    } catch (Error& error) {
      add_error_context(error, describe_position());
      throw;
    }
    return std::move(returned_value_);
  }

 private:
  struct OpenCursor {
    NestedCursor query;
    types::RowFields fields;
    uint64_t number;  // In the order of opening.
  };

  std::string describe_position() const {
    const std::string name = routine_.oid == kInvalidOid
                                 ? routine_.name
                                 : format_signature(routine_, invocation_.get_catalog(), session_);
    return statement_ == nullptr ? "PL/pgSQL function " + name
                                 : fmt::format("PL/pgSQL function {} line {} at {}", name,
                                               statement_->line_number, statement_->name);
  }

  Flow execute_statement(const Statement& statement) {
    runtime::yield_if_due();
    const Statement* enclosing_statement = std::exchange(statement_, &statement);
    const Flow flow =
        std::visit([this](const auto& action) { return execute_action(action); }, statement.action);
    statement_ = enclosing_statement;
    return flow;
  }

  Flow execute_statements(const Statements& statements) {
    for (const Statement& statement : statements) {
      if (const Flow flow = execute_statement(statement); flow.kind != Flow::kNext) {
        return flow;
      }
    }
    return {};
  }

  Value evaluate_as(const SqlFragment& expression, types::Type type) {
    return variables_.convert_value(invocation_.evaluate_fragment(expression), type);
  }

  bool evaluate_condition(const SqlFragment& condition) {
    return evaluate_as(condition, types::kBool).is_true();
  }

  // Returns nullopt for NULL.
  std::optional<std::string> evaluate_text(const SqlFragment& expression) {
    const auto [value, type] = invocation_.evaluate_fragment(expression);
    return value.is_null()
               ? std::nullopt
               : std::optional(types::format_text(value, type.oid, session_.get_format_options()));
  }

  void set_found(bool is_found) {
    variables_.set_value(program_.found_slot, Value::from_bool(is_found));
  }

  // Blocks

  Flow execute_action(const Block& block) {
    for (const Slot slot : block.declarations) {
      variables_.reset_variable(slot);
      cursors_.erase(slot);
      if (const auto& value = program_.variables[slot].initial_value) {
        variables_.assign_value({slot}, invocation_.evaluate_fragment(*value));
      }
    }
    const Flow flow =
        block.handlers.empty() ? execute_statements(block.body) : execute_with_handlers(block);
    return flow.kind == Flow::kExit && flow.label == block.label ? Flow() : flow;
  }

  [[gnu::noinline]] Flow execute_with_handlers(const Block& block) {
    const uint64_t cursor_count = opened_cursor_count_;
    const Handler* handler = nullptr;
    std::optional<Error> caught_error;
    {
      const std::unique_ptr<Subtransaction> subtransaction =
          invocation_.get_host().begin_subtransaction();
      try {
        return execute_statements(block.body);
      } catch (const Error& error) {
        handler = find_handler(block, error);
        if (handler == nullptr) {
          throw;
        }
        caught_error = error;
      }
      std::erase_if(cursors_,
                    [&](const auto& entry) { return entry.second.number >= cursor_count; });
      subtransaction->roll_back();
    }
    transaction::Transaction& transaction = session_.get_transaction();
    // A handler must neither retry on a former primary, nor see an error of an unconfirmed commit.
    if (transaction.get_options().term != 0) {
      transaction.get_context().confirm_term();
    }
    transaction.get_visibility().wait_for_dependencies();
    variables_.define_variable(block.sql_state_slot,
                               {Value::from_text(caught_error->get_state()), types::kText});
    variables_.define_variable(block.sql_state_slot + 1,
                               {Value::from_text(caught_error->get_message()), types::kText});
    const HandledError handled{*std::move(caught_error), statement_};
    const ScopedValue<const HandledError*> current_error(handled_error_, &handled);
    return execute_statements(handler->body);
  }

  Flow execute_action(const Assignment& assignment) {
    variables_.assign_value(assignment.target, invocation_.evaluate_fragment(assignment.value));
    return {};
  }

  Flow execute_action(const Conditional& conditional) {
    if (conditional.operand) {
      execute_action(*conditional.operand);
    }
    for (const Branch& branch : conditional.branches) {
      if (evaluate_condition(branch.condition)) {
        return execute_statements(branch.body);
      }
    }
    if (!conditional.else_body) {
      throw Error(kCaseNotFound, "case not found")
          .with_hint("CASE statement is missing ELSE part.");
    }
    return execute_statements(*conditional.else_body);
  }

  // Loops

  Flow execute_action(const Loop& loop) {
    return std::visit([&](const auto& source) { return execute_loop(loop, source); }, loop.source);
  }

  // Runs the body while `advance` returns true.
  Flow repeat_body(const Loop& loop, absl::FunctionRef<bool()> advance) {
    Flow flow;
    bool has_iterated = false;
    while (advance()) {
      has_iterated = true;
      invocation_.get_host().restore_cancellation();
      runtime::yield_if_due();
      flow = execute_statements(loop.body);
      if (flow.kind == Flow::kContinue && flow.label == loop.label) {
        flow = {};
      } else if (flow.kind != Flow::kNext) {
        break;
      }
    }
    if (!std::holds_alternative<WhileCondition>(loop.source)) {
      set_found(has_iterated);
    }
    return flow.kind == Flow::kExit && flow.label == loop.label ? Flow() : flow;
  }

  Flow execute_loop(const Loop& loop, const WhileCondition& source) {
    return repeat_body(loop,
                       [&] { return !source.condition || evaluate_condition(*source.condition); });
  }

  Flow execute_loop(const Loop& loop, const IntegerRange& range) {
    const auto evaluate_bound = [&](const SqlFragment& expression, std::string_view name) {
      const Value value = evaluate_as(expression, types::kInt4);
      if (value.is_null()) {
        throw Error(sql_state::kNullValueNotAllowed, "{} of FOR loop cannot be null", name);
      }
      return value.get_integer();
    };
    int64_t next = evaluate_bound(range.first, "lower bound");
    const int64_t last = evaluate_bound(range.last, "upper bound");
    const int64_t step = range.step ? evaluate_bound(*range.step, "BY value") : 1;
    if (step <= 0) {
      throw Error(sql_state::kInvalidParameterValue,
                  "BY value of FOR loop must be greater than zero");
    }
    variables_.reset_variable(range.slot);
    return repeat_body(loop, [&] {
      const int64_t current = std::exchange(next, range.is_reverse ? next - step : next + step);
      variables_.set_value(range.slot, Value::from_integer(current));
      return range.is_reverse ? current >= last : current <= last;
    });
  }

  Flow execute_loop(const Loop& loop, const QueryRows& rows) {
    const Open* open = std::get_if<Open>(&rows.source);
    std::optional<OpenCursor> own_cursor;
    if (open != nullptr) {
      execute_action(*open);
      variables_.reset_variable(rows.targets[0].slot);
    } else {
      own_cursor = make_cursor(open_query(std::get<Query>(rows.source)));
    }
    const absl::Cleanup close_cursor = [&] {
      if (open != nullptr) {
        cursors_.erase(open->cursor);
      }
    };
    bool is_first_row = true;
    return repeat_body(loop, [&] {
      // The targets keep the last row, and are NULL after a query without rows.
      const bool clears_targets = std::exchange(is_first_row, false);
      return open != nullptr ? fetch_from_variable(open->cursor, rows.targets, clears_targets)
                             : fetch_into(*own_cursor, rows.targets, clears_targets);
    });
  }

  Flow execute_loop(const Loop& loop, const ArrayElements& source) {
    const TypedValue array = invocation_.evaluate_fragment(source.array);
    const Oid element_type = types::get_element_type(array.type.oid);
    if (array.value.is_null()) {
      throw Error(sql_state::kNullValueNotAllowed, "FOREACH expression must not be null");
    }
    if (element_type == kInvalidOid) {
      throw Error(sql_state::kDatatypeMismatch,
                  "FOREACH expression must yield an array, not type {}",
                  types::format_type(array.type));
    }
    if (types::is_array_type(variables_.get_variable(source.targets[0].slot).type.oid)) {
      throw Error(sql_state::kDatatypeMismatch,
                  "FOREACH loop variable must not be of an array type");
    }
    std::span<const Value> elements = array.value.get_array().elements;
    return repeat_body(loop, [&] {
      if (elements.empty()) {
        return false;
      }
      const Value& element = std::exchange(elements, elements.subspan(1)).front();
      if (source.targets.size() == 1) {
        variables_.assign_value(source.targets[0], {element, element_type});
      } else if (element.is_null()) {
        variables_.assign_row(source.targets, {}, {});
      } else if (types::is_record_type(element_type)) {
        variables_.assign_row(source.targets, types::describe_record(element.get_record()),
                              element.get_record().fields);
      } else {
        throw Error(sql_state::kDatatypeMismatch, "cannot assign a scalar to several variables");
      }
      return true;
    });
  }

  Flow execute_action(const Exit& exit) {
    if (exit.condition && !evaluate_condition(*exit.condition)) {
      return {};
    }
    return {exit.is_continue ? Flow::kContinue : Flow::kExit, exit.label};
  }

  // Results

  bool has_output_parameters() const {
    return std::ranges::any_of(routine_.parameters, &catalog::RoutineParameter::is_output);
  }

  void add_output_parameters() {
    types::Row values;
    for (Slot slot = 0; slot < routine_.parameters.size(); ++slot) {
      if (routine_.parameters[slot].is_output()) {
        values.push_back(variables_.get_variable(slot).value);
      }
    }
    result_->add_value(values.size() == 1 ? std::move(values[0])
                                          : result_->find_fields()->make_record(std::move(values)));
  }

  void add_result(const TypedValue& returned) {
    if (const types::RowFields* fields = result_->find_fields();
        fields != nullptr && returned.value.is_null() && routine_.returns_set) {
      return result_->add_value(fields->make_record(types::Row(fields->types.size())));
    }
    if (returned.value.is_null() || !types::is_record_type(result_->get_type().oid)) {
      return result_->add_value(variables_.convert_value(returned, result_->get_type()));
    }
    if (!types::is_record_type(returned.type.oid)) {
      throw Error(sql_state::kDatatypeMismatch,
                  "cannot return non-composite value from function returning composite type");
    }
    const types::Record& record = returned.value.get_record();
    const types::RowFields* fields = result_->find_fields();
    if (fields != nullptr && !have_same_types(fields->types, record.field_types)) {
      throw Error(sql_state::kDatatypeMismatch,
                  "returned record type does not match expected record type");
    }
    Value row = fields != nullptr ? fields->make_record(record.fields) : returned.value;
    if (returned.type.oid != result_->get_type().oid) {
      check_domain_fields(result_->get_type().oid, row, invocation_.get_session());
    }
    result_->add_value(std::move(row));
  }

  void finish_call(bool has_returned) {
    if (routine_.returns_set) {
      return;
    }
    if (has_output_parameters()) {
      add_output_parameters();
    } else if (routine_.result_type_oid != types::kVoid && !has_returned) {
      throw Error(kFunctionExecutedNoReturn, "control reached end of function without RETURN");
    } else if (result_ != nullptr) {
      add_result(routine_.result_type_oid == types::kVoid
                     ? TypedValue{Value::from_bytes({}), types::kVoid}
                     : returned_value_);
    }
  }

  Flow execute_action(const Return& statement) {
    if (!statement.is_next) {
      if (statement.value) {
        returned_value_ = invocation_.evaluate_fragment(*statement.value);
      }
      return {Flow::kReturn};
    }
    statement.value ? add_result(invocation_.evaluate_fragment(*statement.value))
                    : add_output_parameters();
    return {};
  }

  Flow execute_action(const ReturnQuery& statement) {
    const OpenCursor source = make_cursor(open_query(statement.query));
    const types::Type type = result_->get_type();
    const types::RowFields* fields = result_->find_fields();
    if (fields == nullptr && type.oid == types::kRecord) {
      fields = &source.fields;
    }
    if (!have_same_types(fields != nullptr ? std::span(fields->types) : std::span(&type, 1),
                         source.fields.types)) {
      throw Error(sql_state::kDatatypeMismatch,
                  "structure of query does not match function result type");
    }
    Cursor& cursor = *source.query.cursor;
    for (row_count_ = 0; cursor.fetch_row(); ++row_count_) {
      runtime::yield_if_due();
      const std::span<const Value> row = cursor.get_row();
      Value value = fields != nullptr ? fields->make_record({row.begin(), row.end()}) : row[0];
      check_domain_fields(type.oid, value, session_, *source.query.find_columns());
      result_->add_value(std::move(value));
    }
    set_found(row_count_ > 0);
    return {};
  }

  // Messages

  const HandledError& require_handled_error(std::string_view statement_name) const {
    if (handled_error_ == nullptr) {
      throw Error(kStackedDiagnosticsWithoutHandler,
                  "{} cannot be used outside an exception handler", statement_name);
    }
    return *handled_error_;
  }

  // Returns the texts of USING, with the message and the condition of `raise` among them.
  std::map<std::string, std::string> evaluate_raise_options(const Raise& raise) {
    std::map<std::string, std::string> options;
    if (!raise.message_parts.empty()) {
      std::string& message = options["message"] = raise.message_parts[0];
      for (size_t index = 0; index < raise.arguments.size(); ++index) {
        message += evaluate_text(raise.arguments[index]).value_or("<NULL>");
        message += raise.message_parts[index + 1];
        types::check_new_value_size(message.size());
      }
    }
    if (raise.state) {
      options["errcode"] = raise.condition_name;
    }
    for (const auto& [name, expression] : raise.options) {
      std::optional<std::string> text = evaluate_text(expression);
      if (!text) {
        throw Error(sql_state::kNullValueNotAllowed, "RAISE statement option cannot be null");
      }
      if (!options.emplace(name, *std::move(text)).second) {
        throw Error(sql_state::kSyntaxError, "RAISE option already specified: {}", name);
      }
    }
    return options;
  }

  [[gnu::noinline]] Flow execute_action(const Raise& raise) {
    if (raise.is_reraise) {
      const HandledError& handled = require_handled_error("RAISE without parameters");
      statement_ = handled.statement;
      throw handled.error;
    }
    std::map<std::string, std::string> options = evaluate_raise_options(raise);
    SqlState state = !raise.severity ? kRaiseException
                     : raise.severity == NoticeSeverity::kWarning
                         ? sql_state::kWarning
                         : sql_state::kSuccessfulCompletion;
    const auto code = options.extract("errcode");
    if (code && (raise.severity || code.mapped() != sql_state::kSuccessfulCompletion)) {
      state = is_valid_sql_state(code.mapped()) ? intern_sql_state(code.mapped())
                                                : resolve_condition(code.mapped()).front();
    }
    const auto message = options.extract("message");
    Error error(state, "{}", message ? message.mapped() : code ? code.mapped() : state);
    for (auto& [name, text] : options) {
      error = Error(std::move(error).with_field(kErrorFields.at(name), std::move(text)));
    }
    // The text can derive from a row whose commit is not confirmed yet.
    session_.get_transaction().get_visibility().wait_for_dependencies();
    if (!raise.severity) {
      throw error;
    }
    session_.send_notice(*raise.severity, error);
    invocation_.get_host().flush_notices();
    return {};
  }

  Flow execute_action(const Assert& assertion) {
    if (!evaluate_condition(assertion.condition)) {
      const auto message = assertion.message ? evaluate_text(*assertion.message) : std::nullopt;
      throw Error(kAssertFailure, "{}", message.value_or("assertion failed"));
    }
    return {};
  }

  TypedValue get_diagnostics_item(std::string_view name, bool is_stacked) {
    if (name == "row_count" || name == "pg_routine_oid") {
      return {Value::from_integer(name == "row_count" ? row_count_ : routine_.oid), types::kInt8};
    }
    if (!is_stacked) {
      return {Value::from_text(describe_position()), types::kText};
    }
    const HandledError& handled = require_handled_error("GET STACKED DIAGNOSTICS");
    Error error = handled.error;
    const ScopedValue position(statement_, handled.statement);
    add_error_context(error, describe_position());
    return {Value::from_text(name == "returned_sqlstate" ? error.get_state()
                             : name == "message_text"    ? error.get_message()
                                                         : error.get_field(kErrorFields.at(name))),
            types::kText};
  }

  [[gnu::noinline]] Flow execute_action(const GetDiagnostics& diagnostics) {
    for (const auto& [target, name] : diagnostics.items) {
      variables_.assign_value(target, get_diagnostics_item(name, diagnostics.is_stacked));
    }
    return {};
  }

  // SQL statements and cursors

  NestedCursor open_query(const Query& query) {
    if (!query.is_dynamic) {
      return invocation_.open_fragment(query.fragment);
    }
    const std::optional<std::string> text = evaluate_text(query.fragment);
    if (!text) {
      throw Error(sql_state::kNullValueNotAllowed, "query string argument of EXECUTE is null");
    }
    std::vector<TypedValue> arguments;
    for (const SqlFragment& argument : query.arguments) {
      arguments.push_back(invocation_.evaluate_fragment(argument));
    }
    return invocation_.open_dynamic_sql(*text, arguments);
  }

  OpenCursor make_cursor(NestedCursor query) {
    const std::vector<ResultColumn>* columns = query.find_columns();
    if (columns == nullptr) {
      throw Error(kInvalidCursorDefinition, "cannot open a statement without rows as a cursor");
    }
    types::RowFields fields = describe_columns(*columns);
    return {std::move(query), std::move(fields), opened_cursor_count_++};
  }

  // After the last row, `clears_targets` makes them NULL.
  bool fetch_into(const OpenCursor& source, const Targets& targets, bool clears_targets) {
    const bool has_row = source.query.cursor->fetch_row();
    if (has_row || clears_targets) {
      variables_.assign_row(targets, source.fields,
                            has_row ? source.query.cursor->get_row() : std::span<const Value>(),
                            *source.query.find_columns());
    }
    return has_row;
  }

  // A cursor whose fetch throws is closed.
  bool fetch_from_variable(Slot slot, const Targets& targets, bool clears_targets) {
    auto entry = take_cursor(slot);
    const bool has_row = fetch_into(entry.mapped(), targets, clears_targets);
    cursors_.insert(std::move(entry));
    return has_row;
  }

  std::map<Slot, OpenCursor>::node_type take_cursor(Slot slot) {
    auto entry = cursors_.extract(slot);
    if (entry.empty()) {
      throw Error(sql_state::kInvalidCursorName, "cursor \"{}\" is not open",
                  program_.variables[slot].name);
    }
    return entry;
  }

  void store_single_row(const Execute& statement, NestedCursor query) {
    if (query.find_columns() == nullptr) {
      throw Error(sql_state::kSyntaxError, "INTO used with a command that cannot return data");
    }
    // A static write refuses several rows even without STRICT.
    const bool needs_single_row =
        statement.is_strict ||
        (!statement.query.is_dynamic && query.plan != nullptr &&
         !query.plan->get_statement().root->has_type("SelectStmt") && query.get_row_count() > 1);
    const types::RowFields fields = describe_columns(*query.find_columns());
    types::Row row;
    row_count_ = query.cursor->fetch_row() ? 1 : 0;
    if (row_count_ > 0) {
      row.assign(query.cursor->get_row().begin(), query.cursor->get_row().end());
      if (needs_single_row && query.cursor->fetch_row()) {
        throw Error(kTooManyRows, "query returned more than one row");
      }
      if (statement.query.is_dynamic) {
        drain_cursor(*query.cursor);
        row_count_ = query.get_row_count();
      }
    } else if (statement.is_strict) {
      throw Error(kNoDataFound, "query returned no rows");
    }
    variables_.assign_row(statement.targets, fields, row, *query.find_columns());
  }

  Flow execute_action(const Execute& statement) {
    NestedCursor query = open_query(statement.query);
    const bool sets_found =
        !statement.query.is_dynamic && (query.plan != nullptr && !query.plan->is_ddl());
    if (!statement.targets.empty()) {
      store_single_row(statement, std::move(query));
    } else if (query.cursor == nullptr) {
      row_count_ = 0;
    } else {
      drain_cursor(*query.cursor);
      if (query.find_columns() != nullptr && !statement.discards_rows) {
        throw Error(sql_state::kSyntaxError, "query has no destination for result data")
            .with_hint("If you want to discard the results of a SELECT, use PERFORM instead.");
      }
      row_count_ = query.get_row_count();
    }
    if (sets_found) {
      set_found(row_count_ > 0);
    }
    return {};
  }

  Flow execute_action(const Open& open) {
    const Variable& cursor = program_.variables[open.cursor];
    if (cursors_.contains(open.cursor)) {
      throw Error(sql_state::kDuplicateCursor, "cursor \"{}\" already in use", cursor.name);
    }
    for (const Assignment& argument : open.arguments) {
      variables_.reset_variable(argument.target.slot);
      execute_action(argument);
    }
    cursors_.emplace(open.cursor,
                     make_cursor(open.query ? open_query(*open.query)
                                            : invocation_.open_fragment(*cursor.cursor_query)));
    return {};
  }

  Flow execute_action(const Fetch& fetch) {
    row_count_ = fetch_from_variable(fetch.cursor, fetch.targets, /*clears_targets=*/true) ? 1 : 0;
    set_found(row_count_ > 0);
    return {};
  }

  Flow execute_action(const Close& close) {
    take_cursor(close.cursor);
    return {};
  }

  const catalog::Routine& routine_;
  const Program& program_;
  Invocation& invocation_;
  SessionContext& session_;
  RoutineResult* result_;
  Variables variables_;
  const Statement* statement_ = nullptr;  // After an exception, the one that threw.
  const HandledError* handled_error_ = nullptr;
  TypedValue returned_value_;
  int64_t row_count_ = 0;
  std::map<Slot, OpenCursor> cursors_;
  uint64_t opened_cursor_count_ = 0;
};

void define_parameters(const CompiledRoutine& compiled, const FunctionCall& call,
                       Variables& variables) {
  size_t argument_index = 0;
  for (Slot slot = 0;
       const catalog::RoutineParameter& parameter : compiled.get_routine().parameters) {
    if (parameter.is_input()) {
      variables.define_variable(slot,
                                {call[argument_index], call.argument_types[argument_index].oid});
      ++argument_index;
    } else {
      variables.define_variable(
          slot, {{}, compiled.resolve_type(parameter.type_oid, call.argument_types)});
    }
    ++slot;
  }
}

}  // namespace

void run_function(const CompiledRoutine& compiled, const FunctionCall& call, Invocation& invocation,
                  RoutineResult& result) {
  Interpreter interpreter(compiled.get_routine(), compiled.get_body(parse_program), invocation,
                          &result);
  define_parameters(compiled, call, interpreter.get_variables());
  interpreter.run_body();
}

TypedValue run_trigger_function(const CompiledRoutine& compiled, std::span<TypedValue> variables,
                                Invocation& invocation) {
  Interpreter interpreter(compiled.get_routine(), compiled.get_body(parse_program), invocation,
                          nullptr);
  for (Slot slot = 0; slot < variables.size(); ++slot) {
    const bool is_record = types::is_record_type(variables[slot].type.oid);
    interpreter.get_variables().define_variable(slot, std::move(variables[slot]), is_record);
  }
  return interpreter.run_body();
}

void run_anonymous_block(std::string body, Invocation& invocation) {
  const catalog::Routine routine{
      .name = "inline_code_block", .result_type_oid = types::kVoid, .body = std::move(body)};
  const Program program = parse_program(routine);
  Interpreter(routine, program, invocation, nullptr).run_body();
}

void validate_function(const CompiledRoutine& compiled, Invocation& invocation) {
  const Program& program = compiled.get_body(parse_program);
  Variables variables(program, invocation);
  for (Slot slot = program.found_slot; slot < program.variables.size(); ++slot) {
    if (!program.variables[slot].type.variable) {
      variables.reset_variable(slot);
    }
  }
}

}  // namespace walshift::sql::plpgsql
