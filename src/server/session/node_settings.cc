#include "server/session/node_settings.h"

#include "server/session/session.h"

namespace walshift::server {

node::CheckpointOptions make_checkpoint_options(const Settings& settings) {
  return {.timeout = settings.get_duration(Setting::kCheckpointTimeout),
          .max_wal_size = static_cast<uint64_t>(settings.get_number(Setting::kMaxWalSize))};
}

node::DiskOptions make_disk_options(const Settings& settings) {
  const int64_t keep_size = settings.get_number(Setting::kMaxPeerWalKeepSize);
  return {.archive_directory = settings.get_text(Setting::kWalArchiveDirectory),
          .max_peer_wal_keep_size = keep_size >= 0 ? static_cast<uint64_t>(keep_size) : UINT64_MAX,
          .scan_rate = static_cast<uint64_t>(settings.get_number(Setting::kBackgroundScanRate))};
}

node::SlotLimits make_slot_limits(const Settings& settings) {
  const int64_t size = settings.get_number(Setting::kMaxSlotWalKeepSize);
  return {.max_wal_keep_size = size >= 0 ? std::optional<uint64_t>(size) : std::nullopt,
          .idle_timeout = settings.get_duration(Setting::kIdleReplicationSlotTimeout)};
}

void apply_node_settings(node::Node& node, const Settings& settings) {
  node.set_checkpoint_options(make_checkpoint_options(settings));
  node.set_disk_options(make_disk_options(settings));
  node.get_slot_service().set_limits(make_slot_limits(settings));
  node.get_database().get_spill_directory().set_limits(
      settings.get_number(Setting::kTransactionSpillThreshold),
      settings.get_number(Setting::kMaxTransactionSize));
}

void reload_settings(const ServerContext& server) {
  server.settings.reload_files(std::bind_front(apply_node_settings, std::ref(server.node)));
}

}  // namespace walshift::server
