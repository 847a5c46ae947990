#include "sql/engine/statement_plan.h"

#include <absl/algorithm/container.h>

#include <array>
#include <charconv>
#include <deque>

#include "catalog/partition_tree.h"
#include "runtime/interruptible_job.h"
#include "runtime/task.h"
#include "sql/access/redaction.h"
#include "sql/binder/scope.h"
#include "sql/binder/statement_body.h"
#include "sql/executor/bulk_insert.h"
#include "sql/executor/enclosing_write.h"
#include "sql/executor/modify.h"
#include "sql/executor/stored_cursor.h"
#include "sql/functions/enum_labels.h"
#include "sql/planner/effect_check.h"
#include "sql/planner/reservation_planner.h"
#include "sql/planner/rewriter.h"
#include "sql/planner/usage.h"

namespace walshift::sql {
namespace {

using transaction::LockMode;

constexpr size_t kSizePerVariable = 64;
constexpr size_t kSizePerTable = 512;
// A statement with larger expressions takes long to plan, and has large plans.
constexpr size_t kMaxSmallExpressionSize = size_t{1} << 20;
constexpr size_t kMaxVariantCount = 12;
constexpr size_t kTypicalVariantCount = 3;

std::string format_command_tag(std::string_view prefix, uint64_t row_count) {
  std::array<char, 32> tag;
  char* end = std::ranges::copy(prefix, tag.data()).out;
  *end++ = ' ';
  return {tag.data(), std::to_chars(end, tag.data() + tag.size(), row_count).ptr};
}

class QueryCursor final : public Cursor, public TableReader {
 public:
  struct Source {
    PlanPtr owner;
    const PhysicalPlan& plan;
    PlanVariants::Variant variant;  // Owns `plan` unless `owner` does.
    bool locks_rows;
    bool reads_tables;
    PlanStatistics* statistics;
    const Query& query;
  };

  QueryCursor(Source source, types::Row parameters, SessionContext& session,
              transaction::KeyUpdateRetention retention)
      : source_(std::move(source)),
        retention_(std::move(retention)),
        readers_(session.get_table_readers()),
        transaction_(session.get_transaction()),
        view_(source_.reads_tables ? transaction_.get_visibility().prepare_read()
                                   : transaction_.get_visibility().get_view()),
        execution_(session, source_.plan.subplans, source_.plan.variable_count,
                   std::move(parameters)) {
    execution_.set_statistics(source_.statistics);
    rows_ = source_.plan.root.open_stream(execution_);
    readers_.push_back(this);
  }

  ~QueryCursor() override { std::erase(readers_, this); }

  bool is_reading_table(Oid table_oid) const override {
    return (!is_at_end_ || is_fetching_) &&
           static_cast<const StatementPlan&>(*source_.owner).uses_table(table_oid);
  }

  bool fetch_row() override {
    is_at_end_ = true;  // A cursor whose fetch throws never reads again.
    const ScopedValue is_fetching(is_fetching_, true);
    // Other statements of the transaction can run between two fetches.
    const transaction::StatementView& view = transaction_.get_visibility().get_view();
    if (view.snapshot != view_.snapshot || view.write_count != view_.write_count ||
        view.dependency_lsn != view_.dependency_lsn) {
      transaction_.get_visibility().restore_view(view_);
    }
    const bool has_row = rows_.advance();
    if (source_.locks_rows) {
      transaction_.get_visibility().wait_for_dependencies();
      if (!has_row) {
        retention_ = nullptr;
      }
    }
    row_count_ += has_row ? 1 : 0;
    is_at_end_ = !has_row;
    return has_row;
  }

  void discard_row() override {
    const Query& query = source_.query;
    if (query.from && query.from->kind == FromKind::kFunction && query.row_functions.empty()) {
      execution_.clear_variables(list_variables(query.from->variables));
      execution_.clear_variables(list_variables(source_.plan.outputs));
    }
  }

  std::span<const types::Value> get_row() const override { return row_; }
  std::string get_command_tag() const override { return format_command_tag("SELECT", row_count_); }

 private:
  const Source source_;
  transaction::KeyUpdateRetention retention_;
  std::vector<const TableReader*>& readers_;
  transaction::Transaction& transaction_;
  transaction::StatementView view_;
  Execution execution_;
  const std::span<const types::Value> row_ = execution_.get_variables(source_.plan.outputs);
  RowStream rows_;
  uint64_t row_count_ = 0;
  bool is_at_end_ = false;
  bool is_fetching_ = false;
};

// FOR UPDATE and FOR SHARE omit the rows that their statement has written. So this runs each WITH
// query to its end that is defined before `write`, locks rows of its table and is read after it.
void complete_locking_queries(const BoundStatement& statement, const CommonTable& write,
                              Execution& execution) {
  const auto& writes = statement.writing_tables;
  const auto is_pending_write = [&](const CommonTable* table) {
    return table->modification && (!table->is_referenced || std::ranges::find(writes, table) >=
                                                                std::ranges::find(writes, &write));
  };
  absl::flat_hash_set<const CommonTable*> later_inputs;
  const auto add_inputs = [&](const auto& body) { later_inputs.merge(Usage(body).common_tables); };
  std::visit(add_inputs, statement.body);
  for (const CommonTable* table : writes) {
    if (table != &write && is_pending_write(table)) {
      std::visit(add_inputs, table->modification->body);
    }
  }
  const ModifyTarget* target = find_target(statement.body);
  for (const auto& table :
       target != nullptr ? target->common_tables : std::get<Query>(statement.body).common_tables) {
    if (table.get() == &write) {
      break;
    }
    if (table->modification || !later_inputs.contains(table.get())) {
      continue;
    }
    if (const Usage usage(*table);
        usage.row_locked_tables.contains(find_target(write.modification->body)->table->oid) &&
        absl::c_none_of(usage.common_tables, is_pending_write)) {
      FromItem item;
      item.kind = FromKind::kCommonTable;
      item.common_table = table.get();
      item.variables = execution.get_subplans().common_tables.at(table.get()).outputs;
      const CommonTableScan scan{&item};
      for (RowStream rows = scan.open_stream(execution); rows.advance();) {
      }
    }
  }
}

BoundStatement bind_and_rewrite(const Statement& statement,
                                const std::optional<ExplainOptions>& explain,
                                const BindEnvironment& environment,
                                std::span<const Oid> parameter_oids) {
  const Node& root = *statement.root;
  BoundStatement bound = bind_statement(explain ? root["query"] : root, environment, parameter_oids,
                                        statement.parameter_names.get());
  check_statement_effects(bound, /*discards_rows=*/explain && explain->analyzes);
  return rewrite_statement(std::move(bound));
}

void check_row_security(const BoundStatement& statement, SessionContext& session) {
  for (const SecuredReference& reference : statement.secured_references) {
    check_hidden_rows(session, reference);
  }
  for (const StatementBody* body : list_bodies(statement)) {
    if (const auto* insert = std::get_if<Insert>(body)) {
      check_new_rows(session, *insert->target.table);
    }
  }
}

bool is_single_value(const Query& query, const Usage& usage) {
  return !query.from && !query.where && !query.late_filter && !query.is_grouped &&
         query.windows.empty() && query.row_functions.empty() && query.outputs.size() == 1 &&
         query.visible_count == 1 && !query.offset && !query.limit && usage.subplans.empty();
}

std::vector<ResultColumn> list_result_columns(std::span<const OutputColumn> outputs) {
  std::vector<ResultColumn> columns;
  for (const OutputColumn& output : outputs) {
    columns.push_back({output.name, output.expression.type, output.table_oid, output.attnum});
  }
  return columns;
}

}  // namespace

StatementPlan::StatementPlan(Statement statement, std::span<const Oid> parameter_oids,
                             const BindEnvironment& environment)
    : statement_(std::move(statement)),
      declared_oids_(parameter_oids.begin(), parameter_oids.end()),
      search_path_(environment.search_path.begin(), environment.search_path.end()),
      catalog_instance_id_(environment.catalog.get_instance_id()),
      explain_(parse_explain_options(*statement_.root)),
      bound_(bind_and_rewrite(statement_, explain_, environment, parameter_oids)) {
  target_ = find_target(bound_.body);
  target_item_ = make_target_item(bound_.body);
  const auto* query = std::get_if<Query>(&bound_.body);
  result_columns_ =
      list_result_columns(query != nullptr ? std::span(query->outputs).first(query->visible_count)
                                           : target_->returning);
  can_have_label_parameter_ =
      std::ranges::any_of(bound_.parameter_types, can_have_labels, &types::Type::oid);
  const Usage usage(bound_);
  returns_consumed_changes_ = sql::returns_consumed_changes(bound_, usage);
  is_large_ = usage.expression_size > kMaxSmallExpressionSize;
  const size_t table_count =
      usage.table_items.size() + (target_item_.table ? 1 : 0) + bound_.writing_tables.size();
  if (table_count <= (is_large_ ? 0 : 1) && !explain_) {
    if (fixed_plan_ = make_physical_plan(nullptr); fixed_plan_->scans_tables) {
      fixed_plan_ = nullptr;
    }
  }

  required_privileges_ = list_required_privileges(bound_, usage);
  const auto& row_locked_tables = usage.row_locked_tables;
  locks_rows_ = !row_locked_tables.empty();
  locks_scanned_rows_ = locks_rows_;
  absl::flat_hash_set<Oid> seen_tables;
  bool runs_user_code = !bound_.routines.empty();
  for (const StatementBody* body : list_bodies(bound_)) {
    locks_scanned_rows_ |= make_target_item(*body).locks_rows;
    if (const ModifyTarget* target = find_target(*body)) {
      seen_tables.insert(target->table->oid);
      runs_user_code |= target->has_triggers() || (target->partitions.tree != nullptr &&
                                                   target->partitions.tree->has_own_checks() &&
                                                   environment.catalog.has_routines());
      table_locks_.push_back({target->table->oid, LockMode::kRowExclusive});
    }
  }
  target_count_ = table_locks_.size();
  try {
    check_replica_identity(environment.catalog);
  } catch (const Error&) {
    lacks_replica_identity_ = true;
  }
  if (const auto* update = std::get_if<Update>(&bound_.body); update && !runs_user_code) {
    reservation_ = plan_reservation(*update);
  }
  for (const auto& table : bound_.tables) {
    if (seen_tables.insert(table->oid).second) {
      table_locks_.push_back({table->oid, row_locked_tables.contains(table->oid)
                                              ? LockMode::kRowShare
                                              : LockMode::kAccessShare});
    }
  }
  if (runs_user_code) {
    std::ranges::transform(table_locks_, std::back_inserter(protected_table_oids_),
                           &TableLock::table_oid);
  }
  if (query != nullptr && !explain_ && required_privileges_.empty() &&
      is_single_value(*query, usage)) {
    simple_expression_ = &query->outputs[0].expression;
  }
  has_source_tables_ = target_ != nullptr && bound_.writing_tables.empty()
                           ? table_locks_.size() > 1 || usage.reads_virtual_table
                           : !table_locks_.empty();
  // A function that is not volatile reads with the statement's snapshot.
  has_source_tables_ |= std::ranges::any_of(bound_.routines, [](const auto& routine) {
    return routine->volatility != catalog::RoutineVolatility::kVolatile;
  });
  if (explain_) {
    result_columns_ = {{"QUERY PLAN", explain_->is_json ? types::kJson : types::kText}};
  }
  const size_t plan_size =
      bound_.variable_types.size() * kSizePerVariable + table_count * kSizePerTable;
  // Vectors have spare capacity, and operators have lists of variables.
  set_memory_size(2 * (sizeof(StatementPlan) + usage.expression_size +
                       result_columns_.size() * sizeof(ResultColumn)) +
                  plan_size * (fixed_plan_ ? 1 : kTypicalVariantCount));
}

PlanVariants::Variant StatementPlan::make_physical_plan(PlanInputs* inputs) const {
  return plan_statement(bound_, target_item_.table ? &target_item_ : nullptr, inputs);
}

PlanVariants::Variant StatementPlan::choose_variant(const types::Row& parameters,
                                                    SessionContext& session) const {
  if (fixed_plan_) {
    return nullptr;
  }
  PlanInputs inputs(parameters, session);
  return variants_.choose_plan(inputs, is_large_ ? 1 : kMaxVariantCount, [&] {
    PlanVariants::Variant plan;
    const auto make_plan = [&] { plan = make_physical_plan(&inputs); };
    is_large_ ? runtime::run_interruptible(make_plan) : make_plan();
    return plan;
  });
}

void StatementPlan::check_replica_identity(const catalog::Catalog& catalog) const {
  using enum catalog::RowOperation;
  for (const StatementBody* body : list_bodies(bound_)) {
    const auto* insert = std::get_if<Insert>(body);
    if (const ModifyTarget* target = find_target(*body);
        target != nullptr &&
        (insert == nullptr || (insert->on_conflict && !insert->on_conflict->assignments.empty()))) {
      catalog::check_replica_identity(catalog, *target->table,
                                      std::holds_alternative<Delete>(*body) ? kDelete : kUpdate);
    }
  }
}

bool StatementPlan::is_current(SessionContext& session) const {
  return has_current_catalog(session.get_transaction()) &&
         session.get_search_path() == search_path_ &&
         std::ranges::all_of(bound_.secured_references, [&](const SecuredReference& reference) {
           return reference.is_hidden == hides_rows(session, reference);
         });
}

std::string_view StatementPlan::get_command_name() const {
  if (target_ == nullptr) {
    return locks_rows_ ? "SELECT FOR UPDATE" : "SELECT";
  }
  if (std::holds_alternative<Insert>(bound_.body)) {
    return "INSERT";
  }
  return std::holds_alternative<Update>(bound_.body) ? "UPDATE" : "DELETE";
}

bool StatementPlan::uses_table(Oid table_oid) const {
  return std::ranges::count(table_locks_, table_oid, &TableLock::table_oid) > 0;
}

void StatementPlan::lock_tables(transaction::Transaction& transaction) const {
  for (const auto& [table_oid, mode] : table_locks_) {
    transaction.get_object_locker().lock_table(table_oid, mode);
  }
}

void StatementPlan::check_privileges(SessionContext& session) const {
  for (const RequiredPrivilege& required : required_privileges_) {
    if (required.view_oid != kInvalidOid) {
      const catalog::Catalog& catalog = *session.get_transaction().get_catalog();
      Authorizer(session, get_owner_oid(catalog, required.view_oid))
          .check_privilege(required.object_oid, required.privilege);
    } else if (session.get_role_oid() != kInitialRoleOid) {
      const Authorizer authorizer(session);
      required.is_relation
          ? authorizer.check_relation_access(required.object_oid, required.privilege)
          : authorizer.check_privilege(required.object_oid, required.privilege);
    }
  }
  if (!bound_.secured_references.empty()) [[unlikely]] {
    check_row_security(bound_, session);
  }
}

std::unique_ptr<Cursor> StatementPlan::open_cursor(
    const PlanPtr& self, types::Row parameters, SessionContext& session,
    transaction::KeyUpdateRetention retention) const {
  check_privileges(session);
  if (lacks_replica_identity_) {
    // The publication can have been dropped since the snapshot.
    check_replica_identity(*session.get_transaction().get_newest_catalog());
  }
  if (can_have_label_parameter_) [[unlikely]] {
    for (size_t index = 0; index < bound_.parameter_types.size(); ++index) {
      parameters[index] =
          update_labels(parameters[index], bound_.parameter_types[index].oid, session);
    }
  }
  PlanVariants::Variant variant = choose_variant(parameters, session);
  return explain_ ? explain_body(self, variant, std::move(parameters), session)
                  : execute_body(self, std::move(variant), std::move(parameters), session, nullptr,
                                 std::move(retention));
}

std::unique_ptr<Cursor> StatementPlan::execute_body(
    const PlanPtr& self, PlanVariants::Variant variant, types::Row parameters,
    SessionContext& session, PlanStatistics* statistics,
    transaction::KeyUpdateRetention retention) const {
  const PhysicalPlan& plan = variant ? *variant : *fixed_plan_;
  if (target_ != nullptr || !bound_.writing_tables.empty()) {
    // The first read of a target can advance the snapshot past a REVOKE.
    transaction::Transaction& transaction = session.get_transaction();
    const transaction::StatementView& view = transaction.get_visibility().get_view();
    const auto recheck_privileges = [&, can_advance = view.snapshot->lsn < view.dependency_lsn,
                                     version = view.snapshot->catalog->get_version()] {
      if (can_advance && view.snapshot->catalog->get_version() != version) {
        transaction.begin_statement();
        check_privileges(session);
      }
    };
    std::unique_ptr<Cursor> result;
    try {
      std::optional<EnclosingWrite> enclosing_write;
      if (!protected_table_oids_.empty()) {
        enclosing_write.emplace(session, protected_table_oids_, target_count_);
      }
      Execution execution(session, plan.subplans, plan.variable_count, std::move(parameters));
      execution.set_statistics(statistics);
      result = bound_.writing_tables.empty() ? modify_table(plan.root, execution)
                                             : execute_all_bodies(plan, execution);
    } catch (Error& error) {
      if (!error.is_fatal()) {
        recheck_privileges();
      }
      for (const StatementBody* body : list_bodies(bound_)) {
        if (const ModifyTarget* target = find_target(*body)) {
          error = redact_row_values(error, target->table->oid, session);
        }
      }
      throw;
    }
    recheck_privileges();
    return result;
  }
  return std::make_unique<QueryCursor>(
      QueryCursor::Source{self, plan, std::move(variant), locks_rows_, !table_locks_.empty(),
                          statistics, std::get<Query>(bound_.body)},
      std::move(parameters), session, std::move(retention));
}

std::unique_ptr<Cursor> StatementPlan::modify_table(const Operator& root,
                                                    Execution& execution) const {
  TableWriter writer(*target_, execution);
  const auto* insert = std::get_if<Insert>(&bound_.body);
  writer.execute_body(bound_.body, root, find_reservable_columns, reservation_.get());
  if (insert != nullptr) {
    // The other rows of a RowTemplate.
    const std::span<types::Value> parameters = execution.get_parameters();
    const size_t count = bound_.parameter_types.size();
    for (size_t offset = count; offset < parameters.size(); offset += count) {
      std::ranges::move(parameters.subspan(offset, count), parameters.begin());
      writer.execute_insert(*insert, root);
    }
  }
  writer.finish_statement();
  // A plain INSERT returns only its own values, so it need not wait for unconfirmed commits.
  // A locking subquery can copy their values into keys, which later row counts would reveal.
  if (locks_rows_ || (returns_rows() && (insert == nullptr || insert->on_conflict))) {
    execution.get_transaction().get_visibility().wait_for_dependencies();
  }
  return make_result(writer.get_row_count(), writer.take_returned_rows());
}

// No body starts before the previous one has ended, so a locked row cannot change before it is
// written. All share one view, and so see none of the statement's writes. See
// journal/application-frameworks.md.
std::unique_ptr<Cursor> StatementPlan::execute_all_bodies(const PhysicalPlan& plan,
                                                          Execution& execution) const {
  transaction::Visibility& visibility = execution.get_transaction().get_visibility();
  visibility.prepare_read();
  std::deque<TableWriter> writers;
  const auto execute_write = [&](const StatementBody& body, const Operator& source) {
    writers.emplace_back(*find_target(body), execution)
        .execute_body(body, source, find_reservable_columns);
    return writers.back().take_returned_rows();
  };
  const auto execute_table = [&](const CommonTable* table) {
    return execute_write(table->modification->body, plan.subplans.common_tables.at(table).root);
  };
  std::deque<const CommonTable*> unreferenced_tables;  // In PostgreSQL's order, the reverse.
  for (const CommonTable* table : bound_.writing_tables) {
    if (table->is_referenced) {
      if (locks_rows_) {
        runtime::yield_if_due();
        complete_locking_queries(bound_, *table, execution);
      }
      store_returned_rows(*table, execute_table(table), execution);
    } else {
      unreferenced_tables.push_front(table);
    }
  }
  SpillQueue rows;
  uint64_t row_count = 0;
  if (target_ != nullptr) {
    rows = execute_write(bound_.body, plan.root);
    row_count = writers.back().get_row_count();
  } else {
    for (RowStream stream = plan.root.open_stream(execution); stream.advance(); ++row_count) {
      rows.add_values(execution.get_variables(plan.outputs), execution);
    }
  }
  std::ranges::for_each(unreferenced_tables, execute_table);
  std::ranges::for_each(writers, &TableWriter::finish_statement);
  visibility.wait_for_dependencies();
  return make_result(row_count, std::move(rows));
}

std::unique_ptr<Cursor> StatementPlan::make_result(uint64_t row_count, SpillQueue&& rows) const {
  using namespace std::string_view_literals;
  const bool is_insert = std::holds_alternative<Insert>(bound_.body);
  const std::string_view command = is_insert            ? "INSERT 0"sv
                                   : target_ != nullptr ? get_command_name()
                                                        : "SELECT"sv;
  if (!rows.has_rows()) {
    return std::make_unique<MaterializedCursor>(format_command_tag(command, row_count));
  }
  return std::make_unique<StoredCursor>(format_command_tag(command, row_count), std::move(rows));
}

uint64_t StatementPlan::insert_rows(RecordSource& source, SessionContext& session) const {
  check_privileges(session);
  Execution execution(session, fixed_plan_->subplans, fixed_plan_->variable_count,
                      types::Row(bound_.parameter_types.size()));
  const EnclosingWrite enclosing_write(session, protected_table_oids_,
                                       protected_table_oids_.empty() ? 0 : target_count_);
  TableWriter writer(*target_, execution);
  writer.begin_statement(bound_.body);
  const Insert& insert = std::get<Insert>(bound_.body);
  while (const std::optional<std::string_view> record = source.read_record()) {
    source.parse_record(*record, execution.get_parameters());
    writer.execute_insert(insert, fixed_plan_->root);
    if (should_insert_in_bulk(insert, writer.get_row_count(), execution)) {
      insert_records_in_bulk(insert, source, writer, execution);
      break;
    }
  }
  writer.finish_statement();
  return writer.get_row_count();
}

}  // namespace walshift::sql
