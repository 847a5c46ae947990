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
std::optional<Problem> attempt_migration(const ServerContext& server, Term term) {
  std::string cause;
  try {
    BackgroundSession session(server.engine, server.node.get_database(), term);
    const std::vector<std::string> conflicts =
        sql::ddl::migrate_to_unicode_rules(session, [&](const sql::Statement& query, bool) {
          sql::PlanPtr plan = server.engine.prepare(query, {}, session);
          return server.engine.open_cursor(plan, {}, session);
        });
    if (conflicts.empty()) {
      log_info("the migration to Unicode case rules is complete");
      return std::nullopt;
    }
    cause =
        fmt::format("under them, {}; change or delete these rows, or drop the index or constraint",
                    fmt::join(conflicts, "; "));
  } catch (const Error& error) {
    runtime::check_interrupts();
    if (server.node.get_writable_term() != term) {
      return std::nullopt;
    }
    cause = error.get_message();
  }
  return Problem{"migration_blocked", "the migration to Unicode case rules waits: " + cause};
}

}  // namespace

void run_migration_task(const ServerContext& server) {
  for (Duration delay = {};; runtime::sleep_for(std::max(delay, kPollInterval))) {
    // A writable node has applied all earlier terms, so the catalog is read after the term.
    const Term term = server.node.get_writable_term();
    const catalog::CatalogPtr catalog = server.node.get_database().get_catalog();
    const bool is_due = term != 0 && !catalog->has_unicode_rules() &&
                        server.node.get_cluster_version() >= kFormatVersion2;
    const TimePoint start_time = get_monotonic_time();
    server.node.set_migration_problem(is_due ? attempt_migration(server, term) : std::nullopt);
    if (catalog->find_schema(catalog::kSystemSchemaOid)->has_unicode_rules) {
      return;
    }
    delay = kRetryDelayFactor * (get_monotonic_time() - start_time);
  }
}

}  // namespace walshift::server
