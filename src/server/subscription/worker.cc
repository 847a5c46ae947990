#include "server/subscription/worker.h"

#include "common/log.h"
#include "node/node.h"
#include "server/subscription/publication_guard.h"
#include "server/subscription/publisher_history.h"
#include "server/subscription/stream_applier.h"
#include "server/subscription/table_copy.h"

namespace walshift::server {
namespace {

using Access = SubscriptionStore::Access;

constexpr Duration kTransientRetryDelay = 500ms;
// An attempt that ends in a conflict can have copied much, so the delay grows with the time for
// which the conflict has lasted.
constexpr Duration kMinConflictRetryDelay = 1s;
constexpr Duration kMaxConflictRetryDelay = 5min;
constexpr int kRetryDelayDivisor = 4;

// True for temporary failures of the publisher or the network, and for those that concurrency
// causes.
bool is_transient(const Error& error) {
  return error.get_state() == sql_state::kConnectionFailure || error.get_state().starts_with("40");
}

std::string format_error(const Error& error) {
  std::string text = fmt::format("{}: {}", error.get_state(), error.get_message());
  for (const auto& [field, value] : error.get_fields()) {
    if (field == ErrorField::kDetail || field == ErrorField::kHint ||
        field == ErrorField::kContext) {
      text += "; " + value;
    }
  }
  return text;
}

// Returns after a copy. `is_copying` tells the caller which step has thrown.
void run_attempt(const WorkerContext& context, bool& is_copying) {
  const Subscription& subscription = context.subscription;
  WorkerSession session(context);
  // The lock waits for a commit of the previous attempt whose outcome was unknown.
  SubscriptionStore store = session.lock_store(Access::kExclusive);
  SubscriptionProgress progress = store.read_progress(subscription.oid);
  const std::map<Oid, SubscribedTable> tables = store.list_tables(subscription.oid);
  session.get_transaction().rollback();

  std::map<Oid, TableName> new_tables;
  for (const auto& [oid, entry] : tables) {
    const catalog::CatalogPtr catalog = context.node.get_database().get_catalog();
    if (const catalog::Table* table = catalog->find_table(oid);
        table != nullptr && entry.needs_copy) {
      new_tables[oid] = {catalog->find_schema(table->schema_oid)->name, table->name};
    }
  }
  is_copying = !new_tables.empty();
  Publisher publisher(subscription.connection_string, subscription.name);
  const Publisher::Identity identity = publisher.read_identity();
  check_publisher_history(publisher, identity, subscription.slot_name, tables, progress);
  check_publications_exist(publisher, subscription.publications);
  record_added_publications(publisher, subscription, progress);
  context.monitor.update_status([](SubscriptionStatus& status) { status.is_running = true; });
  if (!is_copying) {
    apply_stream(context, publisher, tables, std::move(progress), identity.end_lsn);
  }
  // The LSNs of the copies refer to this publisher too.
  session.lock_store().write_progress(subscription.oid, progress);
  session.commit();
  copy_tables(context, std::move(publisher), new_tables, progress.lsn);
}

// Returns the delay before the next attempt.
Duration record_failure(const WorkerContext& context, const Error& error, bool is_copying) {
  const TimePoint now = get_monotonic_time();
  SubscriptionStatus::Failure failure{format_error(error), now, !is_transient(error)};
  bool is_new = true;
  context.monitor.update_status([&](SubscriptionStatus& status) {
    if (status.failure) {
      is_new = status.failure->message != failure.message;
      failure.first_time = status.failure->first_time;
    }
    status.failure = failure;
    status.mark_stopped();
    ++(is_copying ? status.copy_error_count : status.apply_error_count);
  });
  if (is_new) {
    log_warning("subscription \"{}\" has stopped: {}", context.subscription.name, failure.message);
  }
  return is_transient(error) ? kTransientRetryDelay
                             : std::clamp<Duration>((now - failure.first_time) / kRetryDelayDivisor,
                                                    kMinConflictRetryDelay, kMaxConflictRetryDelay);
}

void disable_subscription(const WorkerContext& context, std::string cause) {
  Subscription subscription = context.subscription;
  subscription.is_enabled = false;
  subscription.disabling_error = std::move(cause);
  WorkerSession session(context);
  SubscriptionStore(context.node, session.get_transaction()).lock_definitions(Access::kExclusive);
  session.lock_store(Access::kExclusive).write_subscription(subscription);
  session.commit();
}

}  // namespace

void run_subscription_worker(const WorkerContext& context) {
  for (std::string disabling_error;;) {
    bool is_copying = false;
    try {
      if (!disabling_error.empty()) {
        return disable_subscription(context, std::exchange(disabling_error, ""));
      }
      run_attempt(context, is_copying);
    } catch (const Error& error) {
      if (error.is_fatal()) {
        throw;
      }
      const Duration delay = record_failure(context, error, is_copying);
      if (dynamic_cast<const RewoundPublisherError*>(&error) != nullptr ||
          (!is_transient(error) && context.subscription.is_option_on("disable_on_error"))) {
        disabling_error = format_error(error);
      } else {
        runtime::sleep_for(delay);
      }
    }
  }
}

}  // namespace walshift::server
