#pragma once

#include "server/subscription/worker_session.h"

namespace walshift::server {

// Copies the subscription's new tables and applies its stream, and starts over from the stored
// state after each failure. Returns only after disable_on_error has disabled the subscription.
void run_subscription_worker(const WorkerContext& context);

}  // namespace walshift::server
