#include "server/migration_task.h"

#include "common/log.h"
#include "node/node.h"
#include "sql/ddl/unicode_migration.h"
#include "sql/executor/index_evaluator.h"

namespace walshift::server {
namespace {

constexpr Duration kPollInterval = 500ms;
// An attempt scans tables, so the pause after it is this multiple of its duration.
constexpr int kRetryDelayFactor = 5;

// A superuser's session without a client or settings. It is no Session, so it must evaluate only
// the built-in functions of the sql module.
class BackgroundSession final : public sql::SessionContext {
 public:
  BackgroundSession(const ServerContext& server, Term term)
      : engine_(server.engine),
        transaction_(
            server.node.get_database(),
            {.term = term, .index_evaluator = index_evaluator_.get(), .is_maintenance = true}) {}

  const sql::FunctionRegistry& get_functions() const override { return engine_.get_functions(); }
  const sql::VirtualTableRegistry& get_virtual_tables() const override {
    return engine_.get_virtual_tables();
  }
  transaction::Transaction& get_transaction() override { return transaction_; }
  std::optional<std::string> find_setting(std::string_view) const override { return std::nullopt; }
  void set_setting(std::string_view, std::string_view, bool) override {
    throw_unsupported("changing a setting in a migration");
  }
  const std::vector<std::string>& get_search_path() const override { return search_path_; }
  const types::FormatOptions& get_format_options() const override { return format_options_; }
  const std::string& get_user_name() const override { return name_; }
  const std::string& get_database_name() const override { return name_; }
  int32_t get_process_id() const override { return 0; }
  WallTime get_transaction_start_time() const override { return get_wall_time(); }
  WallTime get_statement_start_time() const override { return get_wall_time(); }
  void send_notice(sql::NoticeSeverity, const Error&) override {}

 private:
  sql::Engine& engine_;
  const std::string name_ = "postgres";
  const std::vector<std::string> search_path_{"public"};
  const sql::CatalogNameResolver object_names_{*this};
  const types::FormatOptions format_options_{.object_names = &object_names_,
                                             .enums = &object_names_};
  const std::unique_ptr<transaction::IndexEvaluator> index_evaluator_ =
      sql::make_index_evaluator(*this);
  transaction::Transaction transaction_;
};

// Returns what prevented the migration, if anything did.
std::optional<Problem> attempt_migration(const ServerContext& server, Term term,
                                         bool changes_rules) {
  runtime::pause_at_injection_point("migration_before_attempt");
  std::string cause;
  try {
    BackgroundSession session(server, term);
    const std::vector<std::string> conflicts =
        sql::ddl::migrate_to_unicode_rules(session, [&](const sql::Statement& query, bool) {
          sql::PlanPtr plan = server.engine.prepare(query, {}, session);
          return server.engine.open_cursor(plan, {}, session);
        });
    if (conflicts.empty()) {
      if (changes_rules) {
        log_info("the migration to Unicode case rules is complete");
      }
      return std::nullopt;
    }
    cause = fmt::format("{}; change or delete these rows, or drop the index or constraint",
                        fmt::join(conflicts, "; "));
  } catch (const Error& error) {
    runtime::check_interrupts();
    if (server.node.get_writable_term() != term) {
      return std::nullopt;
    }
    cause = error.get_message();
  }
  return Problem{"migration_blocked",
                 fmt::format("{} waits: {}",
                             changes_rules ? "the migration to Unicode case rules"
                                           : "the rebuild of an index from release 0.1.0",
                             cause)};
}

}  // namespace

void run_migration_task(const ServerContext& server) {
  // Version 2 cannot record that an index is verified, so version 3 needs another attempt.
  FormatVersion completed_version = kFormatVersion1;
  for (Duration delay = {};; runtime::sleep_for(std::max(delay, kPollInterval))) {
    // A writable node has applied all earlier terms, so the catalog is read after the term.
    const Term term = server.node.get_writable_term();
    const catalog::CatalogPtr catalog = server.node.get_database().get_catalog();
    const bool is_migrated = catalog->find_schema(catalog::kSystemSchemaOid)->has_unicode_rules;
    const FormatVersion version = server.node.get_cluster_version();
    const bool is_due =
        term != 0 && (is_migrated || !catalog->has_unicode_rules()) && version > completed_version;
    const TimePoint start_time = get_monotonic_time();
    const std::optional<Problem> problem =
        is_due ? attempt_migration(server, term, !is_migrated) : std::nullopt;
    server.node.set_migration_problem(problem);
    if (is_due && is_migrated && !problem && server.node.get_writable_term() == term) {
      if (version >= kFormatVersion3) {
        return;
      }
      completed_version = version;
    }
    delay = kRetryDelayFactor * (get_monotonic_time() - start_time);
  }
}

}  // namespace walshift::server
