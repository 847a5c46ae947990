#include "sql/nested/invocation.h"

#include <absl/cleanup/cleanup.h>

#include "common/bytes.h"
#include "runtime/fiber.h"
#include "runtime/task.h"
#include "sql/access/privileges.h"
#include "sql/binder/record.h"
#include "sql/binder/scope.h"
#include "sql/ddl/ddl.h"
#include "sql/engine/statement_plan.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/subquery.h"
#include "sql/functions/enum_labels.h"
#include "sql/parser/statement_name.h"
#include "transaction/transaction.h"
#include "types/record.h"

namespace walshift::sql {
namespace {

// The parser, the binder and the executor each assume that most of a stack is free.
constexpr size_t kMaxUsedStackSize = size_t{64} << 10;
constexpr uint16_t kMaxExtraStackCount = 64;
constexpr uint32_t kMaxDepth = 1000;

[[noreturn]] void throw_too_deep() {
  throw Error(sql_state::kStatementTooComplex, "stack depth limit exceeded")
      .with_detail(fmt::format("Functions can be nested at most {} levels deep.", kMaxDepth));
}

[[gnu::noinline]] void call_on_new_stack(runtime::Fiber& fiber, NestingState& nesting,
                                         absl::FunctionRef<void()> function) {
  if (nesting.extra_stack_count == kMaxExtraStackCount) {
    throw_too_deep();
  }
  const ScopedValue<uint16_t> count(nesting.extra_stack_count, nesting.extra_stack_count + 1);
  MemoryReservation memory;
  memory.add_bytes(2 * kMaxUsedStackSize, "nested function calls");
  std::exception_ptr exception;
  fiber.call_on_new_stack([&] {
    try {
      function();
    } catch (...) {
      exception = std::current_exception();
    }
  });
  if (exception) {
    std::rethrow_exception(exception);
  }
}

bool is_planned_statement(const Node& statement) {
  constexpr std::string_view kTypes[] = {"SelectStmt", "InsertStmt", "UpdateStmt", "DeleteStmt",
                                         "ExplainStmt"};
  return std::ranges::count(kTypes, statement.get_type()) > 0 || is_ddl_statement(statement);
}

const StatementPlan* find_statement_plan(const Plan* plan) {
  return plan != nullptr && !plan->is_ddl() ? static_cast<const StatementPlan*>(plan) : nullptr;
}

}  // namespace

void Invocation::run(RoutineHost& host, const catalog::Routine* routine,
                     absl::FunctionRef<void(Invocation&)> run_body) {
  SessionContext& session = host.get_session();
  NestingState& nesting = session.get_nesting();
  if (nesting.depth == kMaxDepth) {
    throw_too_deep();
  }
  runtime::yield_if_due();
  // The arguments can come from a commit that is not confirmed yet, and the body can reveal them.
  session.get_transaction().get_visibility().wait_for_dependencies();
  const auto run_invocation = [&] {
    std::shared_ptr<void> settings;
    if (routine != nullptr && (routine->is_security_definer || !routine->settings.empty())) {
      settings = host.apply_settings(
          routine->settings,
          routine->is_security_definer
              ? get_owner_oid(*session.get_transaction().get_catalog(), routine->oid)
              : kInvalidOid);
    }
    Invocation invocation(host, routine);
    run_body(invocation);
  };
  runtime::Fiber* fiber = runtime::Task::get_current().get_fiber();
  if (fiber != nullptr && fiber->get_used_stack_size() > kMaxUsedStackSize) [[unlikely]] {
    call_on_new_stack(*fiber, nesting, run_invocation);
  } else {
    run_invocation();
  }
}

Invocation::Invocation(RoutineHost& host, const catalog::Routine* routine)
    : session_(host.get_session()),
      host_(host),
      visibility_(session_.get_transaction().get_visibility()),
      is_function_(routine != nullptr),
      is_read_only_(is_function_ && routine->volatility != catalog::RoutineVolatility::kVolatile),
      was_view_frozen_(visibility_.is_view_frozen()),
      caller_view_(visibility_.get_view()) {
  visibility_.set_view_frozen(is_read_only_);
  if (session_.get_nesting().depth++ == 0) {
    initial_catalog_ = visibility_.get_committed_catalog();
    session_.get_nesting().initial_catalog = initial_catalog_.get();
  }
  session_.get_nesting().function_depth += is_function_ ? 1 : 0;
}

Invocation::~Invocation() {
  if (--session_.get_nesting().depth == 0) {
    session_.get_nesting().initial_catalog = nullptr;
  }
  session_.get_nesting().function_depth -= is_function_ ? 1 : 0;
  visibility_.set_view_frozen(was_view_frozen_);
  visibility_.restore_view(std::move(caller_view_));
}

const catalog::Catalog& Invocation::get_catalog() const { return *visibility_.get_catalog(); }

// Other types describe themselves, through the plan's parameter types and catalog.
void Invocation::encode_record_shape(const SqlFragment& fragment, std::string& shape) const {
  shape.clear();
  ByteWriter writer(shape);
  for (const VariableName& name : fragment.variables) {
    const TypedValue& variable = variables_[name.slot];
    if (variable.type.oid != types::kRecord) {
      continue;
    }
    if (variable.value.is_null()) {
      writer.write_varint(0);
      continue;
    }
    const types::Record& record = variable.value.get_record();
    writer.write_varint(record.fields.size() + 1);
    for (size_t index = 0; index < record.fields.size(); ++index) {
      writer.write_fixed(record.field_types[index]);
      writer.write_string(record.field_names.get_array().elements[index].get_text());
    }
  }
}

Invocation::PreparedFragment& Invocation::refresh_plan(const SqlFragment& fragment) {
  host_.restore_cancellation();
  if (fragment.index >= prepared_fragments_.size()) {
    prepared_fragments_.resize(fragment.index + 1);
  }
  PreparedFragment& prepared = prepared_fragments_[fragment.index];
  encode_record_shape(fragment, shape_buffer_);
  const StatementPlan* plan = find_statement_plan(prepared.plan.get());
  const auto get_type = [&](const VariableName& name) { return variables_[name.slot].type.oid; };
  const bool is_reusable =
      plan == nullptr
          ? (prepared.plan != nullptr && !prepared.plan->get_statement().parameter_names) ||
                prepared.utility.root != nullptr
          : prepared.record_shape == shape_buffer_ && plan->is_current(session_) &&
                std::ranges::equal(plan->get_declared_oids(), fragment.variables, {}, {}, get_type);
  if (!is_reusable) {
    prepared = {.record_shape = shape_buffer_};
    make_plan(fragment, prepared);
  }
  return prepared;
}

void Invocation::make_plan(const SqlFragment& fragment, PreparedFragment& prepared) {
  Engine& engine = host_.get_engine();
  absl::InlinedVector<Oid, 8> parameter_oids;
  for (const VariableName& name : fragment.variables) {
    parameter_oids.push_back(variables_[name.slot].type.oid);
  }
  const std::string key_with_shape =
      prepared.record_shape.empty() ? "" : fragment.cache_key + prepared.record_shape;
  const std::string& key = key_with_shape.empty() ? fragment.cache_key : key_with_shape;
  prepared.plan = engine.find_current_plan(key, parameter_oids, session_);
  if (prepared.plan != nullptr) {
    return;
  }

  Statement statement = parse_sql(fragment.text).at(0);
  if (!is_planned_statement(*statement.root)) {
    prepared.utility = std::move(statement);
    return;
  }
  const bool is_ddl = is_ddl_statement(*statement.root);
  if (is_ddl && !statement.root->has_type("CreateTableAsStmt")) {
    prepared.plan = engine.prepare(statement, {}, session_);
    return;
  }
  auto names = std::make_shared<ParameterNames>(ParameterNames{
      .conflict = fragment.conflict, .is_stored_expression = fragment.is_stored_expression});
  for (const VariableName& name : fragment.variables) {
    ParameterName& parameter = names->parameters.emplace_back(name.name);
    if (const TypedValue& variable = variables_[name.slot];
        variable.type.oid == types::kRecord && !variable.value.is_null()) {
      parameter.record_fields =
          make_record_fields(types::describe_record(variable.value.get_record()));
    }
  }
  if (is_ddl) {
    statement.parameter_names = std::move(names);
    prepared.plan = engine.prepare(statement, parameter_oids, session_);
    return;
  }
  host_.wait_for_current_state();
  prepared.plan =
      engine.prepare({statement.root, key, 0, std::move(names)}, parameter_oids, session_);
  engine.share_plan(prepared.plan);
}

// A statement with a cursor does this to its parameters, after its locks.
void Invocation::update_variable_labels(const SqlFragment& fragment) {
  for (const VariableName& name : fragment.variables) {
    if (auto& [value, type] = variables_[name.slot];
        can_have_labels(type.oid) && have_enums_changed(session_)) [[unlikely]] {
      value = update_labels(value, type.oid, session_);
    }
  }
}

types::Row Invocation::collect_parameters(const SqlFragment& fragment) const {
  types::Row parameters;
  parameters.reserve(fragment.variables.size());
  for (const VariableName& name : fragment.variables) {
    parameters.push_back(variables_[name.slot].value);
  }
  return parameters;
}

void Invocation::check_permitted(const Plan* plan, const Node& statement) const {
  const StatementPlan* statement_plan = find_statement_plan(plan);
  if (statement_plan != nullptr ? !statement_plan->needs_write_access()
                                : statement.has_type("VariableShowStmt")) {
    return;
  }
  const auto get_name = [&] {
    return statement_plan != nullptr ? std::string(statement_plan->get_command_name())
                                     : get_statement_name(statement);
  };
  if (is_read_only_) {
    throw Error(sql_state::kFeatureNotSupported, "{} is not allowed in a non-volatile function",
                get_name());
  }
  const RoutineRestriction restriction = session_.get_nesting().restriction;
  if (plan != nullptr && restriction >= (plan->is_ddl() ? RoutineRestriction::kNoSchemaChange
                                                        : RoutineRestriction::kNoWrite)) {
    throw_unsupported(fmt::format(
        "{} in a function of a schema change, referential action or subscription", get_name()));
  }
}

NestedCursor Invocation::open_statement(PlanPtr& plan, const Statement& utility,
                                        types::Row parameters) {
  check_permitted(plan.get(), *(plan != nullptr ? plan->get_statement() : utility).root);
  if (plan == nullptr) {
    return host_.execute_utility(utility);
  }
  if (const size_t count = plan->get_parameter_types().size(); count > parameters.size()) {
    throw Error(sql_state::kUndefinedParameter, "there is no parameter ${}", count);
  }
  host_.wait_for_current_state();
  std::unique_ptr<Cursor> cursor =
      host_.get_engine().open_cursor(plan, std::move(parameters), session_, /*is_described=*/false);
  return {plan, std::move(cursor)};
}

NestedCursor Invocation::open_fragment(const SqlFragment& fragment) {
  PreparedFragment& prepared = refresh_plan(fragment);
  return open_statement(prepared.plan, prepared.utility, collect_parameters(fragment));
}

bool Invocation::is_simple_expression(const Plan* plan) {
  const StatementPlan* statement_plan = find_statement_plan(plan);
  return statement_plan != nullptr && statement_plan->find_simple_expression() != nullptr;
}

TypedValue Invocation::evaluate_fragment(const SqlFragment& fragment) {
  update_variable_labels(fragment);
  if (fragment.is_variable) {
    return variables_[fragment.variables[0].slot];
  }
  PreparedFragment& prepared = refresh_plan(fragment);
  const StatementPlan* plan = find_statement_plan(prepared.plan.get());
  if (const Expression* expression = plan != nullptr ? plan->find_simple_expression() : nullptr) {
    static const Subplans kNoSubplans;
    Execution execution(session_, kNoSubplans, plan->get_variable_count(),
                        collect_parameters(fragment));
    return {evaluate_expression(*expression, execution), expression->type};
  }
  const NestedCursor query =
      open_statement(prepared.plan, prepared.utility, collect_parameters(fragment));
  const std::vector<ResultColumn>* columns = query.find_columns();
  if (columns == nullptr || columns->size() != 1) {
    throw Error(sql_state::kSyntaxError, "query returned {} columns instead of one",
                columns == nullptr ? 0 : columns->size());
  }
  TypedValue result{{}, columns->front().type};
  if (query.cursor->fetch_row()) {
    result.value = query.cursor->get_row()[0];
    if (query.cursor->fetch_row()) {
      throw Error(sql_state::kCardinalityViolation, "query returned more than one row");
    }
  }
  return result;
}

NestedCursor Invocation::open_dynamic_sql(std::string_view text,
                                          std::span<const TypedValue> arguments) {
  std::vector<Oid> parameter_oids;
  types::Row parameters;
  for (const TypedValue& argument : arguments) {
    parameter_oids.push_back(argument.type.oid);
    parameters.push_back(argument.value);
  }
  Engine& engine = host_.get_engine();
  NestedCursor result;
  for (const Statement& statement : engine.parse_statements(text)) {
    runtime::yield_if_due();
    if (result.cursor != nullptr) {
      drain_cursor(*result.cursor);
      result = {};
    }
    PlanPtr plan;
    if (is_planned_statement(*statement.root)) {
      host_.wait_for_current_state();
      plan = engine.prepare(statement, parameter_oids, session_);
    }
    result = open_statement(plan, statement, parameters);
  }
  return result;
}

void add_error_context(Error& error, std::string_view line) {
  constexpr size_t kMaxContextSize = 4096;
  error.remove_field(ErrorField::kPosition);
  std::string context(error.get_field(ErrorField::kContext));
  if (context.size() < kMaxContextSize) {
    context.append(context.empty() ? "" : "\n").append(line);
    error.remove_field(ErrorField::kContext);
    std::move(error).with_field(ErrorField::kContext, std::move(context));
  }
}

void drain_cursor(Cursor& cursor) {
  while (cursor.fetch_row()) {
    runtime::yield_if_due();
  }
}

}  // namespace walshift::sql
