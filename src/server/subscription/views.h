#pragma once

#include "sql/virtual_table.h"

namespace walshift::server {

// Adds pg_subscription, pg_subscription_rel, their statistics views, and walshift_subscriptions.
void register_subscription_views(sql::VirtualTableRegistry& tables);

}  // namespace walshift::server
