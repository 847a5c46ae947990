#pragma once

namespace walshift::sql {
class Engine;
}

// Settings for all members are entries of the row store, so the WAL and seeds carry them to every
// node, also to one that is down or is added later.
namespace walshift::server {

struct ServerContext;

// Adds walshift_cluster_settings and the functions that change it.
void register_cluster_settings(sql::Engine& engine);

// Applies each committed change to this node. Blocks its thread, and ends only by throwing a fatal
// interrupt.
[[noreturn]] void run_cluster_settings_task(const ServerContext& server);

}  // namespace walshift::server
