#pragma once

#include "server/session/session.h"
#include "sql/executor/index_evaluator.h"
#include "sql/routine/runner.h"
#include "transaction/transaction.h"

namespace walshift::server {

// A superuser's session without a client or settings. It is no Session, so it must evaluate only
// the built-in functions of the sql module.
class BackgroundSession final : public sql::SessionContext {
 public:
  BackgroundSession(sql::Engine& engine, transaction::Database& database, Term term)
      : engine_(engine),
        transaction_(
            database,
            {.term = term, .index_evaluator = index_evaluator_.get(), .is_maintenance = true}) {
    set_replica(true);
    // A subscription's writer keeps a table's definition while its triggers run.
    get_nesting().restriction = sql::RoutineRestriction::kNoSchemaChange;
  }

  const sql::FunctionRegistry& get_functions() const override { return engine_.get_functions(); }
  const sql::VirtualTableRegistry& get_virtual_tables() const override {
    return engine_.get_virtual_tables();
  }
  transaction::Transaction& get_transaction() override { return transaction_; }
  std::optional<std::string> find_setting(std::string_view) const override { return std::nullopt; }
  void set_setting(std::string_view, std::string_view, bool) override {
    throw_unsupported("changing a setting in a background task");
  }
  const std::vector<std::string>& get_search_path() const override { return search_path_; }
  const types::FormatOptions& get_format_options() const override { return format_options_; }
  const std::string& get_user_name() const override { return name_; }
  const std::string& get_database_name() const override { return name_; }
  int32_t get_process_id() const override { return 0; }
  WallTime get_transaction_start_time() const override { return get_wall_time(); }
  WallTime get_statement_start_time() const override { return get_wall_time(); }
  void send_notice(sql::NoticeSeverity, const Error&) override {}

  // User-defined code never runs as this session's superuser.
  sql::RoutineRunner& get_routine_runner() override {
    return is_acting_as_owner() ? *routine_runner_ : SessionContext::get_routine_runner();
  }

  void set_time_zone(const types::TimeZone& zone) { format_options_.time_zone = zone; }

 private:
  sql::Engine& engine_;
  const std::unique_ptr<sql::RoutineRunner> routine_runner_ =
      sql::make_routine_runner(std::make_unique<sql::RoutineHost>(*this, engine_));
  const std::string name_ = "postgres";
  const std::vector<std::string> search_path_{"public"};
  const sql::CatalogNameResolver object_names_{*this};
  types::FormatOptions format_options_{.object_names = &object_names_, .enums = &object_names_};
  const std::unique_ptr<transaction::IndexEvaluator> index_evaluator_ =
      sql::make_index_evaluator(*this);
  transaction::Transaction transaction_;
};

}  // namespace walshift::server
