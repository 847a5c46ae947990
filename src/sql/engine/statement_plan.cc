#include "sql/engine/statement_plan.h"

#include "runtime/task.h"
#include "sql/access/redaction.h"
#include "sql/executor/modify.h"
#include "sql/planner/planner.h"
#include "sql/planner/rewriter.h"

namespace walshift::sql {
namespace {

using transaction::LockMode;

constexpr size_t kSizePerVariable = 32;

std::string format_command_tag(std::string_view prefix, uint64_t row_count) {
  return std::string(prefix) + ' ' + std::to_string(row_count);
}

class QueryCursor final : public Cursor, public TableReader {
 public:
  struct Source {
    PlanPtr owner;
    const Operator& root;
    const Subplans& subplans;
    size_t variable_count;
    VariableRange outputs;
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
        view_(source_.reads_tables ? transaction_.prepare_read() : transaction_.get_view()),
        execution_(session, source_.subplans, source_.variable_count, std::move(parameters)) {
    execution_.set_statistics(source_.statistics);
    rows_ = source_.root.open_stream(execution_);
    readers_.push_back(this);
  }

  ~QueryCursor() override { std::erase(readers_, this); }

  bool is_reading_table(Oid table_oid) const override {
    return !is_at_end_ && static_cast<const StatementPlan&>(*source_.owner).uses_table(table_oid);
  }

  bool fetch_row() override {
    is_at_end_ = true;  // A cursor whose fetch throws never reads again.
    // Other statements of the transaction can run between two fetches.
    const transaction::StatementView& view = transaction_.get_view();
    if (view.snapshot != view_.snapshot || view.write_count != view_.write_count ||
        view.dependency_lsn != view_.dependency_lsn) {
      transaction_.restore_view(view_);
    }
    const bool has_row = rows_.advance();
    if (source_.locks_rows) {
      transaction_.wait_for_dependencies();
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
      execution_.clear_variables(list_variables(source_.outputs));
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
  const std::span<const types::Value> row_ = execution_.get_variables(source_.outputs);
  RowStream rows_;
  uint64_t row_count_ = 0;
  bool is_at_end_ = false;
};

// The result of an INSERT, UPDATE or DELETE, which has already run.
class ReturningCursor final : public Cursor {
 public:
  ReturningCursor(std::string command_tag, SpillQueue rows)
      : command_tag_(std::move(command_tag)), rows_(std::move(rows)) {}

  bool fetch_row() override {
    const bool has_row = rows_.has_rows();
    if (has_row) {
      runtime::yield_if_due();
      rows_.read_row().unpack_values(row_);
    }
    return has_row;
  }
  std::span<const types::Value> get_row() const override { return row_; }
  std::string get_command_tag() const override { return command_tag_; }

 private:
  const std::string command_tag_;
  SpillQueue rows_;
  types::Row row_;
};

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
      bound_(rewrite_statement(
          bind_statement(explain_ ? (*statement_.root)["query"] : *statement_.root, environment,
                         parameter_oids))) {
  Planner planner(bound_);
  std::visit([&](const auto& body) { plan_body(body, planner); }, bound_.body);
  subplans_ = planner.plan_subplans();
  variable_count_ = planner.get_variable_count();

  required_privileges_ = list_required_privileges(bound_, planner.get_usage());
  const auto& row_locked_tables = planner.get_usage().row_locked_tables;
  locks_rows_ = !row_locked_tables.empty();
  absl::flat_hash_set<Oid> seen_tables;
  if (target_ != nullptr) {
    try {
      check_replica_identity(environment.catalog);
    } catch (const Error&) {
      lacks_replica_identity_ = true;
    }
    result_columns_ = list_result_columns(target_->returning);
    seen_tables.insert(target_->table->oid);
    table_locks_.push_back({target_->table->oid, LockMode::kRowExclusive});
  }
  for (const auto& table : bound_.tables) {
    if (seen_tables.insert(table->oid).second) {
      table_locks_.push_back({table->oid, row_locked_tables.contains(table->oid)
                                              ? LockMode::kRowShare
                                              : LockMode::kAccessShare});
    }
  }
  has_source_tables_ = target_ != nullptr
                           ? table_locks_.size() > 1 || planner.get_usage().reads_virtual_table
                           : !table_locks_.empty();
  if (explain_) {
    result_columns_ = {{"QUERY PLAN", explain_->is_json ? types::kJson : types::kText}};
  }
  // Vectors have spare capacity, and operators have lists of variables.
  set_memory_size(2 * (sizeof(StatementPlan) + planner.get_usage().expression_size +
                       result_columns_.size() * sizeof(ResultColumn)) +
                  variable_count_ * kSizePerVariable);
}

void StatementPlan::plan_body(const Query& query, Planner& planner) {
  outputs_ = planner.allocate_variables(query.visible_count);
  root_ = planner.plan_query(query, outputs_);
  result_columns_ = list_result_columns(std::span(query.outputs).first(query.visible_count));
}

void StatementPlan::plan_body(const Insert& insert, Planner& planner) {
  target_ = &insert.target;
  if (insert.source) {
    root_ = planner.plan_query(*insert.source, insert.source_row);
  }
}

template <typename UpdateOrDelete>
void StatementPlan::plan_body(const UpdateOrDelete& body, Planner& planner) {
  target_ = &body.target;
  target_item_ = {.variables = target_->old_row,
                  .table = target_->table,
                  .locks_rows = true,
                  .lock_mode = std::is_same_v<UpdateOrDelete, Delete>
                                   ? transaction::RowLockMode::kUpdate
                                   : transaction::RowLockMode::kNoKeyUpdate,
                  .indexes = target_->indexes};
  Planner::FromItems items{&target_item_};
  if (body.from) {
    items.push_back(&*body.from);
  }
  root_ = planner.plan_locking_scan(items, body.where);
}

void StatementPlan::check_replica_identity(const catalog::Catalog& catalog) const {
  const auto* insert = std::get_if<Insert>(&bound_.body);
  if (std::holds_alternative<Delete>(bound_.body)) {
    catalog::check_replica_identity(catalog, *target_->table, catalog::RowOperation::kDelete);
  } else if (insert == nullptr ||
             (insert->on_conflict && !insert->on_conflict->assignments.empty())) {
    catalog::check_replica_identity(catalog, *target_->table, catalog::RowOperation::kUpdate);
  }
}

bool StatementPlan::is_current(SessionContext& session) const {
  return session.get_transaction().get_catalog()->get_instance_id() == catalog_instance_id_ &&
         session.get_search_path() == search_path_;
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
    transaction.lock_table(table_oid, mode);
  }
}

void StatementPlan::check_privileges(SessionContext& session) const {
  for (const RequiredPrivilege& required : required_privileges_) {
    if (required.view_oid != kInvalidOid) {
      const catalog::Catalog& catalog = *session.get_transaction().get_catalog();
      Authorizer(session, get_owner_oid(catalog, required.view_oid))
          .check_privilege(required.table_oid, required.privilege);
    } else if (session.get_role_oid() != kInitialRoleOid) {
      Authorizer(session).check_relation_access(required.table_oid, required.privilege);
    }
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
  return explain_
             ? explain_body(self, std::move(parameters), session)
             : execute_body(self, std::move(parameters), session, nullptr, std::move(retention));
}

std::unique_ptr<Cursor> StatementPlan::execute_body(
    const PlanPtr& self, types::Row parameters, SessionContext& session, PlanStatistics* statistics,
    transaction::KeyUpdateRetention retention) const {
  if (target_ != nullptr) {
    // The first read of the target can advance the snapshot past a REVOKE.
    transaction::Transaction& transaction = session.get_transaction();
    const transaction::StatementView& view = transaction.get_view();
    const auto recheck_privileges = [&, can_advance = view.snapshot->lsn < view.dependency_lsn,
                                     version = view.snapshot->catalog->get_version()] {
      if (can_advance && view.snapshot->catalog->get_version() != version) {
        transaction.begin_statement();
        check_privileges(session);
      }
    };
    std::unique_ptr<Cursor> result;
    try {
      Execution execution(session, subplans_, variable_count_, std::move(parameters));
      execution.set_statistics(statistics);
      result = modify_table(execution);
    } catch (const Error& error) {
      if (!error.is_fatal()) {
        recheck_privileges();
      }
      throw redact_row_values(error, target_->table->oid, session);
    }
    recheck_privileges();
    return result;
  }
  return std::make_unique<QueryCursor>(
      QueryCursor::Source{self, root_, subplans_, variable_count_, outputs_, locks_rows_,
                          !table_locks_.empty(), statistics, std::get<Query>(bound_.body)},
      std::move(parameters), session, std::move(retention));
}

std::unique_ptr<Cursor> StatementPlan::modify_table(Execution& execution) const {
  TableWriter writer(*target_, execution);
  const auto* insert = std::get_if<Insert>(&bound_.body);
  if (insert != nullptr) {
    writer.execute_insert(*insert, root_);
  } else if (const auto* update = std::get_if<Update>(&bound_.body)) {
    writer.execute_update(*update, root_);
  } else {
    writer.execute_delete(root_);
  }
  writer.finish_statement();
  // A plain INSERT returns only its own values, so it need not wait for unconfirmed commits.
  // A locking subquery can copy their values into keys, which later row counts would reveal.
  if (locks_rows_ || (returns_rows() && (insert == nullptr || insert->on_conflict))) {
    execution.get_transaction().wait_for_dependencies();
  }
  return std::make_unique<ReturningCursor>(
      format_command_tag(insert != nullptr ? "INSERT 0" : get_command_name(),
                         writer.get_row_count()),
      writer.take_returned_rows());
}

uint64_t StatementPlan::insert_rows(const Engine::ParameterReader& read_parameters,
                                    SessionContext& session) const {
  check_privileges(session);
  Execution execution(session, subplans_, variable_count_,
                      types::Row(bound_.parameter_types.size()));
  TableWriter writer(*target_, execution);
  while (read_parameters(execution.get_parameters())) {
    writer.execute_insert(std::get<Insert>(bound_.body), root_);
  }
  writer.finish_statement();
  return writer.get_row_count();
}

}  // namespace walshift::sql
