#include "server/index_build_task.h"

#include "common/log.h"
#include "node/node.h"
#include "server/session/background_session.h"
#include "sql/ddl/concurrent_index.h"
#include "transaction/apply/load_tracker.h"
#include "transaction/primary_state.h"

namespace walshift::server {
namespace {

constexpr Duration kPollInterval = 200ms;

// Returns false if `step` has failed.
bool try_run_step(const ServerContext& server, Term term, Oid table_oid, Oid index_oid,
                  void (*step)(Oid, Oid, sql::SessionContext&)) {
  try {
    BackgroundSession session(server.engine, server.node.get_database(), term);
    step(table_oid, index_oid, session);
    return true;
  } catch (const Error& error) {
    runtime::check_interrupts();
    if (server.node.get_writable_term() == term) {
      log_warning("the build of index {} has failed, which leaves it invalid: {}", index_oid,
                  error.what());
    }
    return false;
  }
}

void resume_builds(const ServerContext& server, Term term, transaction::BuildRegistry& registry) {
  const catalog::CatalogPtr catalog = server.node.get_database().get_catalog();
  for (const auto& [table_oid, table] : catalog->list_tables()) {
    for (const catalog::Index& index : table->indexes) {
      if (index.build_state != catalog::BuildState::kNone && !registry.has_build(index.oid)) {
        log_info(
            "resuming the build of index \"{}\" after {} loaded entries", index.name,
            transaction::read_load_states(server.node.get_database().get_store())[index.storage_id]
                .entry_count);
        if (try_run_step(server, term, table_oid, index.oid, sql::ddl::resume_index_build)) {
          log_info("the build of index \"{}\" is complete", index.name);
        }
      }
    }
  }
}

}  // namespace

void run_index_build_task(const ServerContext& server) {
  std::vector<transaction::BuildProgress::Identity> ended_builds;
  for (Term resumed_term = 0;; runtime::sleep_for(kPollInterval)) {
    // A writable node has applied all earlier terms, so the catalog is read after the term.
    const Term term = server.node.get_writable_term();
    const auto state = term != 0 ? server.node.get_database().find_primary_state(term) : nullptr;
    if (state == nullptr) {
      continue;
    }
    if (std::exchange(resumed_term, term) != term) {
      ended_builds.clear();
      resume_builds(server, term, state->get_build_registry());
    }
    std::erase_if(ended_builds, [&](const auto& build) {
      return try_run_step(server, term, build.table_oid, build.index_oid,
                          sql::ddl::abandon_index_build);
    });
    // They wait for the next pass, because a switchover ends sessions just before their term.
    std::ranges::copy(state->get_build_registry().take_ended_builds(),
                      std::back_inserter(ended_builds));
  }
}

}  // namespace walshift::server
