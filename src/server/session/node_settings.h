#pragma once

#include "node/node.h"
#include "server/settings/settings.h"

namespace walshift::server {

struct ServerContext;

node::CheckpointOptions make_checkpoint_options(const Settings& settings);
node::DiskOptions make_disk_options(const Settings& settings);
node::SlotLimits make_slot_limits(const Settings& settings);

// Passes `settings` to the components of a node that has started.
void apply_node_settings(node::Node& node, const Settings& settings);

// SIGHUP and pg_reload_conf(). Blocks the thread. Throws, with no effect, if a file is invalid.
void reload_settings(const ServerContext& server);

}  // namespace walshift::server
