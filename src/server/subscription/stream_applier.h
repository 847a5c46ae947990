#pragma once

#include "server/subscription/publisher.h"
#include "server/subscription/worker_session.h"

namespace walshift::server {

// Streams the subscription's slot from `progress`, and applies it to `tables` until an error. Each
// local commit has whole source transactions and the LSN at which the last one ends. The
// publications exist at the publisher's `current_lsn`.
[[noreturn]] void apply_stream(const WorkerContext& context, Publisher& publisher,
                               const std::map<Oid, SubscribedTable>& tables,
                               SubscriptionProgress progress, Lsn current_lsn);

}  // namespace walshift::server
