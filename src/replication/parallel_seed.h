#pragma once

#include "replication/reseed.h"

// From version 4, the files of a seed or backup travel on several connections, each with its own
// thread on the recipient. The control connection carries the manifest before them and the WAL
// after them, and the files too if no other connection can be opened.
namespace walshift::replication {

// The references must outlive the result. `permits_discard` lets the recipient delete its row store
// for the seed, if the source is intact.
SeedTransport make_source_transport(SeedTransport control, const Options& options,
                                    Listener& listener, bool permits_discard);

// All functions but prepare_space run on several threads at once.
struct SeedRecipient {
  // Opens another connection to the source. The result owns it.
  std::function<SeedTransport(uint64_t export_id)> connect;
  // Runs before the first file, and throws unless `size` more bytes fit on the disk.
  std::function<void(uint64_t size, bool is_discard_permitted)> prepare_space = [](uint64_t, bool) {
  };
  // See Listener. Only a resumed download calls it.
  std::function<std::optional<uint64_t>(const Path& directory, const Path& relative_path)>
      compute_fingerprint;
  std::function<void(const Path& directory, const Path& relative_path)> on_file_received =
      [](const Path&, const Path&) {};
  uint64_t min_parallel_size = 0;  // A smaller download uses only the control connection.
};

// `recipient` must outlive the result.
SeedTransport make_recipient_transport(SeedTransport control, const SeedRecipient& recipient);

// Returns the directory of an export that the node is sending, or throws 55000.
Path find_export(const Path& node_directory, uint64_t export_id);

// These serve a further connection. The second uses a thread, for a coroutine of the replication
// thread.
void send_export_files(const SeedTransport& transport, const Options& options, Listener& listener);
void send_seed_files(Channel& channel, const Options& options, Listener& listener);

}  // namespace walshift::replication
