#include "server/session/node_settings.h"

#include "server/session/session.h"

namespace walshift::server {

node::CheckpointOptions make_checkpoint_options(const Settings& settings) {
  return {.timeout = settings.get_duration(Setting::kCheckpointTimeout),
          .max_wal_size = static_cast<uint64_t>(settings.get_number(Setting::kMaxWalSize))};
}

node::SlotLimits make_slot_limits(const Settings& settings) {
  const int64_t size = settings.get_number(Setting::kMaxSlotWalKeepSize);
  return {.max_wal_keep_size = size >= 0 ? std::optional<uint64_t>(size) : std::nullopt,
          .idle_timeout = settings.get_duration(Setting::kIdleReplicationSlotTimeout)};
}

void reload_settings(const ServerContext& server) {
  server.settings.reload_files([&server](const Settings& settings) {
    server.node.set_checkpoint_options(make_checkpoint_options(settings));
    server.node.get_slot_service().set_limits(make_slot_limits(settings));
    server.node.get_database().get_spill_directory().set_limits(
        settings.get_number(Setting::kTransactionSpillThreshold),
        settings.get_number(Setting::kMaxTransactionSize));
  });
}

}  // namespace walshift::server
