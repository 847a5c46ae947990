#include "server/migration_task.h"

#include "common/log.h"
#include "node/node.h"
#include "server/session/background_session.h"
#include "sql/ddl/unicode_migration.h"

namespace walshift::server {
namespace {

constexpr Duration kPollInterval = 500ms;
// An attempt scans tables, so the pause after it is this multiple of its duration.
constexpr int kRetryDelayFactor = 5;

// Returns what prevented the migration, if anything did.
std::optional<Problem> attempt_migration(const ServerContext& server, Term term,
                                         bool changes_rules) {
  runtime::pause_at_injection_point("migration_before_attempt");
  std::string cause;
  try {
    BackgroundSession session(server.engine, server.node.get_database(), term);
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
  for (Duration delay = {};; runtime::sleep_for(std::max(delay, kPollInterval))) {
    // A writable node has applied all earlier terms, so the catalog is read after the term.
    const Term term = server.node.get_writable_term();
    const catalog::CatalogPtr catalog = server.node.get_database().get_catalog();
    const bool is_migrated = catalog->find_schema(catalog::kSystemSchemaOid)->has_unicode_rules;
    const bool is_due = term != 0 && (is_migrated || !catalog->has_unicode_rules());
    const TimePoint start_time = get_monotonic_time();
    const std::optional<Problem> problem =
        is_due ? attempt_migration(server, term, !is_migrated) : std::nullopt;
    server.node.set_migration_problem(problem);
    if (is_due && is_migrated && !problem && server.node.get_writable_term() == term) {
      return;
    }
    delay = kRetryDelayFactor * (get_monotonic_time() - start_time);
  }
}

}  // namespace walshift::server
