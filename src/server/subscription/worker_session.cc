#include "server/subscription/worker_session.h"

#include "node/node.h"

namespace walshift::server {

WorkerSession::WorkerSession(const WorkerContext& context)
    : context_(context), session_(context.engine, context.node.get_database(), context.term) {
  const auto settings = context.settings.get_snapshot();
  session_.set_time_zone(
      types::TimeZone::parse_setting(settings->values.get_text(Setting::kTimeZone)).value());
}

void WorkerSession::begin_changes() {
  get_transaction().get_context().get_options().is_maintenance = false;
  get_transaction().begin_statement();
  SubscriptionStore(context_.node, get_transaction()).write_origin(context_.subscription.oid);
}

SubscriptionStore WorkerSession::lock_store(SubscriptionStore::Access access) {
  SubscriptionStore store(context_.node, get_transaction());
  store.lock_revision(context_.subscription, access);
  return store;
}

void WorkerSession::commit() {
  get_transaction().commit();
  get_transaction().get_context().get_options().is_maintenance = true;
}

}  // namespace walshift::server
