#include "sql/engine/engine.h"

#include <algorithm>

#include "common/check.h"
#include "common/memory_budget.h"
#include "runtime/interruptible_job.h"
#include "runtime/task.h"
#include "sql/ddl/ddl.h"
#include "sql/engine/literal_extraction.h"
#include "sql/engine/plan_cache.h"
#include "sql/engine/row_extraction.h"
#include "sql/engine/saved_plan.h"
#include "sql/engine/shape_cache.h"
#include "sql/functions/object_names.h"
#include "sql/functions/registry.h"
#include "sql/parser/query_normalization.h"
#include "sql/session_context.h"
#include "sql/system/system_catalog.h"
#include "transaction/transaction.h"
#include "types/format.h"
#include "types/text.h"

namespace walshift::sql {
namespace {

// A longer text is cached only on request, because it usually contains data that does not recur.
constexpr size_t kMaxCachedTextSize = 4096;

// The literals of a longer text would need a memory reservation.
constexpr size_t kMaxTemplateSourceSize = size_t{32} << 10;

std::atomic<size_t> resident_plan_size = 0;

// The parser cannot yield and the binder rarely does, so a long text would hold a thread of the
// event loop.
void process_text(std::string_view text, const auto& function) {
  constexpr size_t kMaxInlineTextSize = size_t{128} << 10;
  if (text.size() <= kMaxInlineTextSize) {
    function();
  } else {
    runtime::run_interruptible(function);
    runtime::check_interrupts();
  }
}

bool is_cached_by_default(const Plan& plan) {
  return plan.get_statement().text.size() <= kMaxCachedTextSize &&
         plan.get_memory_size() <= PlanCache::get_capacity() / 4;
}

// Not inlined, because a coroutine can change threads.
[[gnu::noinline]] std::optional<StatementTemplate> make_template(std::string_view text) {
  thread_local const auto shapes = std::make_unique<ShapeCache>();
  std::optional<StatementTemplate> result =
      text.size() <= kMaxTemplateSourceSize ? shapes->make_template(text) : std::nullopt;
  if (result && result->text.size() > kMaxCachedTextSize) {
    result.reset();
  }
  return result;
}

// DDL resolves its names when it executes.
class DdlPlan final : public Plan {
 public:
  DdlPlan(Statement statement, std::span<const Oid> parameter_oids)
      : statement_(std::move(statement)),
        parameter_types_(parameter_oids.begin(), parameter_oids.end()) {
    set_memory_size(sizeof(DdlPlan));
  }

  const Statement& get_statement() const override { return statement_; }
  const std::vector<types::Type>& get_parameter_types() const override { return parameter_types_; }
  bool is_ddl() const override { return true; }
  bool returns_rows() const override { return false; }
  const std::vector<ResultColumn>& get_result_columns() const override { return no_columns_; }

 private:
  const Statement statement_;
  const std::vector<types::Type> parameter_types_;
  const std::vector<ResultColumn> no_columns_;
};

bool is_permitted(const StatementPlan& plan, const transaction::Transaction& transaction) {
  const transaction::TransactionOptions& options = transaction.get_options();
  return !plan.needs_write_access() || (options.term != 0 && !options.is_read_only);
}

// Returns whether `plan` is current with its tables locked. A plan that the transaction may not
// execute can still be prepared, without locks.
bool validate_plan(const StatementPlan& plan, SessionContext& session) {
  if (!plan.is_current(session)) {
    return false;
  }
  transaction::Transaction& transaction = session.get_transaction();
  if (is_permitted(plan, transaction)) {
    plan.lock_tables(transaction);
  }
  return plan.has_current_catalog(transaction);
}

// Returns false if the rows have advanced past a change that the statement's catalog lacks.
bool try_prepare_read(transaction::Transaction& transaction) {
  if (transaction.get_options().isolation_level == transaction::IsolationLevel::kRepeatableRead) {
    return true;  // begin_statement has waited.
  }
  transaction::Visibility& visibility = transaction.get_visibility();
  const uint64_t version = visibility.get_view().snapshot->catalog->get_version();
  return visibility.prepare_read().snapshot->catalog->get_version() == version;
}

// True for errors in the statement's text and for a lack of memory, for which the ordinary path
// waits, as opposed to cancellation or a failed lock wait.
bool is_statement_error(const Error& error) {
  const std::string_view error_class = error.get_state().substr(0, 2);
  return error_class == "0A" || error_class == "22" || error_class == "3F" || error_class == "42" ||
         error_class == "54" || error.get_state() == sql_state::kOutOfMemory;
}

// BEGIN and COMMIT have no plan to cache. Each thread has its own trees, so that their reference
// counts are rarely shared. The functions are not inlined, because a coroutine can change threads.
thread_local std::map<std::string, Statement, std::less<>> transaction_commands;

[[gnu::noinline]] std::vector<Statement> find_transaction_command(std::string_view text) {
  const auto entry = transaction_commands.find(text);
  return entry == transaction_commands.end() ? std::vector<Statement>()
                                             : std::vector(1, entry->second);
}

[[gnu::noinline]] void add_transaction_command(std::string_view text, const Statement& statement) {
  constexpr size_t kMaxCommandCount = 16;
  if (transaction_commands.size() == kMaxCommandCount) {
    transaction_commands.clear();
  }
  if (text.size() <= kMaxCachedTextSize) {
    transaction_commands.emplace(text, statement);
  }
}

}  // namespace

Plan::~Plan() {
  if (is_resident()) {
    resident_plan_size -= memory_size_;
  }
}

void Plan::set_memory_size(size_t size_without_statement) {
  // The cache has a copy of the text.
  memory_size_ = size_without_statement + 2 * get_statement().text.size() +
                 measure_tree_size(*get_statement().root);
}

int64_t Plan::get_query_id() const {
  if (query_id_.load(std::memory_order_relaxed) == 0) {
    query_id_.store(compute_query_id(get_statement().text), std::memory_order_relaxed);
  }
  return query_id_.load(std::memory_order_relaxed);
}

bool Plan::try_make_resident() const {
  // Concurrent calls can exceed the limit by one plan each.
  if (!is_resident() && resident_plan_size + memory_size_ <= get_memory_budget() / 16 &&
      !is_resident_.exchange(true)) {
    resident_plan_size += memory_size_;
  }
  return is_resident();
}

Engine::Engine()
    : functions_(std::make_unique<FunctionRegistry>()),
      plan_cache_(std::make_unique<PlanCache>()),
      saved_texts_(std::make_unique<TextStore>()) {
  add_system_catalog(virtual_tables_, *functions_);
}

Engine::~Engine() = default;

PlanPtr Engine::prepare(const Statement& statement, std::span<const Oid> parameter_oids,
                        SessionContext& session, const LiteralSettings& literal_settings) {
  if (is_ddl_statement(*statement.root)) {
    return std::make_shared<DdlPlan>(statement, parameter_oids);
  }
  session.get_transaction().begin_statement(/*is_query=*/false);
  return acquire_plan(
      statement, parameter_oids,
      plan_cache_->find_plan(statement.text, parameter_oids, session.get_search_path()), session,
      literal_settings);
}

PlanPtr Engine::acquire_plan(const Statement& statement, std::span<const Oid> parameter_oids,
                             std::shared_ptr<const StatementPlan> plan, SessionContext& session,
                             const LiteralSettings& literal_settings) {
  const types::FormatOptions& options = session.get_format_options();
  const types::TimeZone zone = literal_settings.zone.value_or(options.time_zone);
  const types::DatetimeStyle style = literal_settings.style.value_or(options.datetime_style);
  while (!plan || !plan->is_valid_in(zone, style) || !validate_plan(*plan, session)) {
    const catalog::CatalogPtr catalog = session.get_transaction().get_catalog();
    // Roles share the plan, so it checks its names at each execution.
    const CatalogNameResolver object_names(session, /*checks_schema_usage=*/false);
    process_text(statement.text, [&] {
      // With make_shared, a SavedPlan would keep the allocation.
      plan = std::make_unique<const StatementPlan>(
          statement, parameter_oids,
          BindEnvironment{*catalog, *functions_, &virtual_tables_, session.get_search_path(),
                          &object_names, options.enums, zone, style, catalog->has_unicode_rules(),
                          &session});
    });
    // A plan for a catalog with temporary tables would displace that of the other sessions.
    if (is_cached_by_default(*plan) &&
        catalog->find_schema(catalog::kTemporarySchemaOid) == nullptr) {
      plan_cache_->add_plan(plan);
    }
  }
  return plan;
}

PlanPtr Engine::find_cached_plan(std::string_view text, std::span<const Oid> parameter_oids,
                                 const SessionContext& session) const {
  PlanCache::Entry plan = plan_cache_->find_plan(text, parameter_oids, session.get_search_path());
  const types::FormatOptions& options = session.get_format_options();
  return plan && plan->is_valid_in(options.time_zone, options.datetime_style) ? std::move(plan)
                                                                              : nullptr;
}

PlanPtr Engine::find_current_plan(std::string_view text, std::span<const Oid> parameter_oids,
                                  SessionContext& session) const {
  PlanPtr plan = find_cached_plan(text, parameter_oids, session);
  return plan && static_cast<const StatementPlan&>(*plan).is_current(session) ? std::move(plan)
                                                                              : nullptr;
}

std::shared_ptr<const Statement> Engine::find_cached_statement(std::string_view text) const {
  const PlanCache::Entry plan = plan_cache_->find_any_plan(text);
  return plan ? std::shared_ptr<const Statement>(plan, &plan->get_statement()) : nullptr;
}

std::vector<Statement> Engine::parse_statements(std::string_view text,
                                                const MemoryReserver& reserve_memory) const {
  if (std::vector<Statement> statements = find_transaction_command(text); !statements.empty()) {
    return statements;
  }
  if (const auto statement = find_cached_statement(remove_semicolon(text))) {
    return std::vector(1, *statement);
  }
  if (reserve_memory) {
    reserve_memory(estimate_statement_memory(text));
  }
  std::vector<Statement> statements;
  process_text(text,
               [&] { statements = reserve_memory ? parse_reserved_sql(text) : parse_sql(text); });
  if (statements.size() == 1 && statements[0].root->has_type("TransactionStmt")) {
    add_transaction_command(text, statements[0]);
  }
  return statements;
}

void Engine::share_plan(const PlanPtr& plan) {
  if (!is_cached_by_default(*plan)) {
    plan_cache_->add_plan(std::static_pointer_cast<const StatementPlan>(plan));
  }
}

std::unique_ptr<SavedPlan> Engine::save_plan(const PlanPtr& plan,
                                             transaction::SpillDirectory& directory) {
  return std::make_unique<SavedPlan>(plan, *saved_texts_, directory);
}

std::unique_ptr<SavedPlan> Engine::import_plan(std::string_view description,
                                               transaction::SpillDirectory& directory) {
  return std::make_unique<SavedPlan>(description, *saved_texts_, directory);
}

PlanPtr Engine::restore_plan(SavedPlan& saved, const MemoryReserver& reserve_memory,
                             SessionContext& session) {
  if (PlanPtr plan = saved.find_plan()) {
    return plan;
  }
  reserve_memory(saved.get_parse_size());
  const auto [text, parameter_oids] = saved.read_source();
  const Statement statement = parse_statements(text, [](size_t /*reserved_size*/) {}).at(0);
  PlanPtr plan = prepare(statement, parameter_oids, session, saved.get_literal_settings());
  saved.replace_plan(plan);
  share_plan(plan);
  return plan;
}

std::optional<ParameterizedPlan> Engine::bind_template(std::string_view template_text,
                                                       std::span<const Oid> literal_types,
                                                       const auto& convert_literals,
                                                       SessionContext& session) {
  session.get_transaction().begin_statement(/*is_query=*/false);
  try {
    const PlanCache::Entry cached =
        plan_cache_->find_plan(template_text, literal_types, session.get_search_path());
    const std::vector<Statement> parsed =
        cached ? std::vector<Statement>() : parse_sql(template_text);
    ParameterizedPlan result{acquire_plan(cached ? cached->get_statement() : parsed.at(0),
                                          literal_types, cached, session)};
    if (static_cast<const StatementPlan&>(*result.plan).needs_literals()) {
      return std::nullopt;
    }
    result.parameters = convert_literals(result.plan->get_parameter_types());
    return result;
  } catch (const Error& error) {
    // The original text either is valid or reports the error at its own position.
    if (is_statement_error(error)) {
      return std::nullopt;
    }
    throw;
  }
}

std::optional<ParameterizedPlan> Engine::prepare_template(std::string_view text,
                                                          SessionContext& session) {
  const std::optional<StatementTemplate> extracted = make_template(text);
  if (!extracted) {
    return std::nullopt;
  }
  const auto convert_literals = [&](std::span<const types::Type> parameter_types) {
    types::Row values;
    values.reserve(parameter_types.size());
    for (const std::string& literal : extracted->literals) {
      values.push_back(types::parse_text(literal, parameter_types[values.size()].oid,
                                         session.get_format_options()));
    }
    return values;
  };
  return bind_template(extracted->text, extracted->literal_types, convert_literals, session);
}

std::optional<ParameterizedPlan> Engine::prepare_row_template(std::string_view text,
                                                              const MemoryReserver& reserve_memory,
                                                              SessionContext& session) {
  const std::optional<RowTemplate> rows = RowTemplate::extract_from(text, kMaxCachedTextSize);
  if (!rows) {
    return std::nullopt;
  }
  reserve_memory(rows->get_max_memory_size());
  const auto convert_literals = [&](std::span<const types::Type> parameter_types) {
    types::check_utf8(text);
    return rows->convert_literals(parameter_types, session.get_format_options());
  };
  return bind_template(rows->get_text(), {}, convert_literals, session);
}

std::vector<std::string_view> Engine::split_for_templates(std::string_view text) const {
  if (text.size() > kMaxTemplateSourceSize) {
    return {};
  }
  std::vector<std::string_view> statements = split_statements(text);
  try {
    for (const std::string_view statement : statements) {
      types::check_utf8(statement);
      const std::optional<StatementTemplate> extracted = make_template(statement);
      if (!extracted && statement.size() > kMaxCachedTextSize) {
        return {};
      }
      if (!extracted || !plan_cache_->find_any_plan(extracted->text)) {
        parse_statements(statement);
      }
    }
  } catch (const Error& error) {
    if (!is_statement_error(error)) {
      throw;
    }
    return {};
  }
  return statements;
}

bool Engine::is_plan_current(const Plan& plan, SessionContext& session) {
  session.get_transaction().begin_statement(/*is_query=*/false);
  return validate_plan(static_cast<const StatementPlan&>(plan), session);
}

const StatementPlan& Engine::begin_execution(PlanPtr& plan, SessionContext& session,
                                             bool is_described) {
  transaction::Transaction& transaction = session.get_transaction();
  const auto& old_plan = static_cast<const StatementPlan&>(*plan);
  transaction.begin_statement();
  while (old_plan.has_source_tables() && !try_prepare_read(transaction)) {
    transaction.begin_statement();
  }
  if (old_plan.needs_write_access()) {
    transaction.get_context().check_writable(old_plan.get_command_name());
  }
  if (validate_plan(old_plan, session)) {
    return old_plan;
  }
  // The client already has the parameter types, so none is inferred again.
  std::vector<Oid> parameter_oids;
  std::ranges::transform(old_plan.get_parameter_types(), std::back_inserter(parameter_oids),
                         &types::Type::oid);
  const Statement& statement = old_plan.get_statement();
  PlanPtr new_plan = acquire_plan(
      statement, parameter_oids,
      plan_cache_->find_plan(statement.text, parameter_oids, session.get_search_path()), session,
      old_plan.get_literal_settings());
  if (is_described) {
    check_same_columns(&new_plan->get_result_columns(), &old_plan.get_result_columns());
  }
  plan = std::move(new_plan);
  return static_cast<const StatementPlan&>(*plan);
}

std::unique_ptr<Cursor> Engine::open_cursor(PlanPtr& plan, std::vector<types::Value> parameters,
                                            SessionContext& session, bool is_described) {
  WALSHIFT_CHECK(parameters.size() >= plan->get_parameter_types().size());
  if (plan->is_ddl()) {
    // Only CREATE TABLE AS in a function has parameters, which are the function's variables.
    const std::shared_ptr<const ParameterNames>& names = plan->get_statement().parameter_names;
    std::vector<Oid> parameter_oids;
    for (const types::Type& type :
         names != nullptr ? plan->get_parameter_types() : std::vector<types::Type>()) {
      parameter_oids.push_back(type.oid);
    }
    const auto start_query = [&](const Statement& query, bool needs_rows) {
      PlanPtr query_plan = prepare(names != nullptr ? Statement{query.root, "", 0, names} : query,
                                   parameter_oids, session);
      return needs_rows ? open_cursor(query_plan, parameters, session) : nullptr;
    };
    return std::make_unique<MaterializedCursor>(
        execute_ddl(plan->get_statement(), session, start_query, parameter_oids));
  }
  const auto& old_plan = static_cast<const StatementPlan&>(*plan);
  transaction::KeyUpdateRetention retention =
      old_plan.locks_scanned_rows()
          ? session.get_transaction().retain_key_updates(old_plan.has_locking_clause())
          : nullptr;
  return begin_execution(plan, session, is_described)
      .open_cursor(plan, std::move(parameters), session, std::move(retention));
}

uint64_t Engine::insert_rows(PlanPtr& plan, RecordSource& source, SessionContext& session) {
  return begin_execution(plan, session).insert_rows(source, session);
}

}  // namespace walshift::sql
