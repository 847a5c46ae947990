#pragma once

#include <map>

#include "replication/channel.h"
#include "replication/listener.h"
#include "wal/wal.h"

// Reseeding replaces a node's data with a seed: the files that a peer's Listener exports, and the
// committed WAL that they need. The seed is downloaded beside the old data while the node
// runs, and installed when it next opens. The node's WAL must be in the subdirectory "wal".
namespace walshift::replication {

// Carries a seed's frames. The defaults serve a one-way transport, which reuses no earlier
// download.
struct SeedTransport {
  // The result is valid until the next call.
  std::function<std::string_view()> read_frame = [] { return std::string_view(); };
  std::function<void(std::string_view)> write_frame = [](std::string_view) {};
  // May add and remove exported files before the source lists them. Runs on the I/O pool.
  std::function<void(const Path& export_directory)> edit_export = [](const Path&) {};

  // If set, these transfer the files by other means (parallel_seed.h). The first calls
  // `check_retention` regularly, and the second returns the bytes that were already present.
  std::function<void(const Path& export_directory, const std::function<void()>& check_retention)>
      serve_files;
  std::function<uint64_t(const Path& seed_directory, const std::map<Path, uint64_t>& file_sizes,
                         uint64_t wal_size)>
      fetch_files;
};

// `channel` must outlive the result.
SeedTransport make_seed_transport(Channel& channel);

// Transfer one file, without the chunks that the recipient has. `rate` is in bytes per second. The
// second returns when the file is durable, with the number of bytes that were already present.
void send_seed_file(const SeedTransport& transport, const Path& path, uint64_t size, uint64_t rate);
uint64_t receive_seed_file(const SeedTransport& transport, const Path& path, uint64_t size);

// Runs `function` on the I/O pool, and reports a std::filesystem failure as 58030.
void run_file_operation(const std::function<void()>& function);

// What a primary's seeds have learned from the earlier ones. Only for the replication thread.
struct PrimarySeedState {
  Lsn corrupt_lsn = kInvalidLsn;  // The start of the last WAL record that could not be read.
};

// Runs in a coroutine of the source. `recipient_id` is kNoNode for a backup. Only with
// `primary_state` does the seed have uncommitted WAL, or omit corrupt WAL.
void send_seed(const SeedTransport& transport, NodeId recipient_id, const Options& options,
               wal::Wal& wal, const runtime::Watermark& commit_watermark, Listener& listener,
               PrimarySeedState* primary_state = nullptr);

struct ReceivedSeed {
  Lsn end_lsn = kInvalidLsn;
  uint64_t reused_size = 0;  // The bytes that an interrupted download already had.
};

// Returns when the seed is durable. `accept_seed` runs just before the seed becomes installable,
// and refuses it by throwing.
ReceivedSeed receive_seed(const SeedTransport& transport, const Path& directory,
                          const std::function<void(const wal::Wal& seed_wal)>& accept_seed);

// Returns the size of the seed that begins with `first_frame`, without the WAL written meanwhile.
uint64_t estimate_seed_size(std::string_view first_frame);

// Returns the sizes of the files under `directory`, by relative path.
std::map<Path, uint64_t> list_file_sizes(const Path& directory);

// Throws 08P01 if `relative_path` could leave the directory of its seed.
void check_seed_path(const Path& relative_path);

// Returns where a seed for the node's `directory` is assembled, and makes that seed installable.
Path get_partial_seed_directory(const Path& directory);
void complete_seed(const Path& directory);

// Moves a complete seed, if there is one, into `directory`, and removes leftover exports. Call it
// with the directory locked, before anything in it is opened. Safe to repeat after a crash.
// Returns whether there was a seed.
bool install_seed(const Path& directory);

// Returns the parent of the exports that the node in `directory` is sending. Each is named by its
// id, which is random, so that no other node has it.
Path get_export_directory(const Path& directory);

// The source of the unfinished download, which no other node can continue, or kNoNode.
void save_seed_source(const Path& directory, NodeId source_id);
NodeId load_seed_source(const Path& directory);

// Records that the next download replaces corrupt data, which a restart would otherwise forget.
void mark_seed_as_repair(const Path& directory);
bool has_unfinished_repair(const Path& directory);

// Removes an unfinished download and that mark. It yields only once a new download is unaffected.
void discard_partial_seed(const Path& directory);

}  // namespace walshift::replication
