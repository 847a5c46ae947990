#pragma once

#include "server/session/background_session.h"
#include "server/subscription/status.h"
#include "server/subscription/store.h"

namespace walshift::server {

// What the threads of one subscription's worker share. It outlives them.
struct WorkerContext {
  node::Node& node;
  const SettingService& settings;
  sql::Engine& engine;  // Without the server's functions, which need a client's session.
  const Term term;
  const Subscription subscription;
  SubscriptionMonitor& monitor;
};

// Runs the successive transactions of one thread of a worker. Not thread-safe.
class WorkerSession {
 public:
  explicit WorkerSession(const WorkerContext& context);

  sql::SessionContext& get_sql_session() { return session_; }
  transaction::Transaction& get_transaction() { return session_.get_transaction(); }

  // Call it before a transaction's first change of a table.
  void begin_changes();

  // Returns the store after SubscriptionStore::lock_revision.
  // Call it just before the commit, so that ALTER SUBSCRIPTION does not wait for a long
  // transaction.
  SubscriptionStore lock_store(
      SubscriptionStore::Access access = SubscriptionStore::Access::kShared);

  void commit();

 private:
  const WorkerContext& context_;
  BackgroundSession session_;
};

}  // namespace walshift::server
