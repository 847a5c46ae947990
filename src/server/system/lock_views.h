#pragma once

namespace walshift::sql {
class Engine;
}

namespace walshift::server {

// Adds pg_locks and pg_blocking_pids.
void register_lock_views(sql::Engine& engine);

}  // namespace walshift::server
