#pragma once

#include <absl/cleanup/cleanup.h>

#include "sql/engine/engine.h"
#include "sql/functions/object_names.h"
#include "sql/session_context.h"
#include "tests/unit/transaction/database_fixture.h"
#include "types/format.h"

namespace walshift::sql {

// Fetches up to `max_row_count` rows as "1,a;2,NULL".
inline std::string fetch_rows(Cursor& cursor, const Plan& plan, size_t max_row_count = SIZE_MAX) {
  std::string text;
  for (size_t row_index = 0; row_index < max_row_count && cursor.fetch_row(); ++row_index) {
    text += row_index > 0 ? ";" : "";
    for (size_t i = 0; i < cursor.get_row().size(); ++i) {
      const types::Value& value = cursor.get_row()[i];
      text += i > 0 ? "," : "";
      text += value.is_null() ? "NULL"
                              : types::format_text(value, plan.get_result_columns()[i].type.oid);
    }
  }
  return text;
}

// A session without a connection. Outside begin_transaction, each call commits by itself.
class SqlSession : public SessionContext {
 public:
  SqlSession(Engine& engine, transaction::Database& database, Term term)
      : engine_(engine), database_(database), term_(term) {}

  void begin_transaction(
      transaction::IsolationLevel level = transaction::IsolationLevel::kReadCommitted) {
    transaction_ = std::make_unique<transaction::Transaction>(
        database_, transaction::TransactionOptions{term_, level});
  }
  void commit() { std::exchange(transaction_, nullptr)->commit(); }
  void rollback() { transaction_.reset(); }

  // Returns the rows of the last statement of `text`, or its command tag if it returns none.
  std::string execute_sql(std::string_view text) {
    if (!transaction_) {
      begin_transaction();
      const absl::Cleanup cleanup = [&] { rollback(); };
      std::string result = execute_sql(text);
      commit();
      return result;
    }
    std::string result;
    for (const Statement& statement : parse_sql(text)) {
      PlanPtr plan = engine_.prepare(statement, {}, *this);
      result = execute_plan(plan);
    }
    return result;
  }

  SqlState capture_state(std::string_view text) {
    return capture_sql_state([&] { execute_sql(text); });
  }

  // These two need an open transaction.
  PlanPtr prepare_sql(std::string_view text) {
    return engine_.prepare(parse_sql(text).at(0), {}, *this);
  }
  std::string execute_plan(PlanPtr& plan, types::Row parameters = {}) {
    const auto cursor = engine_.open_cursor(plan, std::move(parameters), *this);
    return plan->returns_rows() ? fetch_rows(*cursor, *plan) : cursor->get_command_tag();
  }

  const FunctionRegistry& get_functions() const override { return engine_.get_functions(); }
  const VirtualTableRegistry& get_virtual_tables() const override {
    return engine_.get_virtual_tables();
  }
  transaction::Transaction& get_transaction() override { return *transaction_; }
  std::optional<std::string> find_setting(std::string_view name) const override {
    const auto entry = settings_.find(name);
    return entry == settings_.end() ? std::nullopt : std::optional(entry->second);
  }
  void set_setting(std::string_view name, std::string_view value, bool) override {
    settings_[std::string(name)] = value;
  }
  const std::vector<std::string>& get_search_path() const override { return search_path; }
  const types::FormatOptions& get_format_options() const override { return format_options_; }
  const std::string& get_user_name() const override { return name_; }
  const std::string& get_database_name() const override { return name_; }
  int32_t get_process_id() const override { return 1; }
  WallTime get_transaction_start_time() const override { return 0; }
  WallTime get_statement_start_time() const override { return 0; }
  void send_notice(NoticeSeverity, const Error& notice) override {
    notices.push_back(notice.get_message());
  }

  std::vector<std::string> search_path{"public"};
  std::vector<std::string> notices;

 private:
  Engine& engine_;
  transaction::Database& database_;
  const Term term_;
  const std::string name_ = "postgres";
  const CatalogNameResolver object_names_{*this};
  const types::FormatOptions format_options_{.object_names = &object_names_};
  std::map<std::string, std::string, std::less<>> settings_;
  std::unique_ptr<transaction::Transaction> transaction_;
};

class SqlFixture : public transaction::DatabaseFixture {
 protected:
  std::string execute_sql(std::string_view text) { return session.execute_sql(text); }

  Engine engine;
  SqlSession session{engine, *database, term};
  SqlSession other_session{engine, *database, term};
};

}  // namespace walshift::sql
