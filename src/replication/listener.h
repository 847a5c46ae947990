#pragma once

#include <optional>

#include "common/file.h"
#include "consensus/replay_progress.h"
#include "disk/ledger.h"
#include "replication/status.h"

namespace walshift::replication {

class Channel;

// Callbacks run one at a time on the replication thread, with no lock held. They may call the
// Replicator's non-blocking methods, and must neither block nor throw.
class Listener {
 public:
  virtual ~Listener() = default;

  // On a new primary, the term-start record is already appended; it may take writes once it has
  // applied that record. On a former primary, the WAL already rejects appends.
  virtual void on_leadership_changed(const Leadership& leadership) = 0;

  virtual void on_message_received(NodeId sender_id, std::string_view payload) = 0;
  virtual void on_hot_set_message_received(NodeId /*sender_id*/, std::string_view /*payload*/) {}

  // Called for each acknowledgment, so it must take no lock.
  virtual consensus::ReplayProgress get_replay_progress() const = 0;

  // Asks for the node to be closed and opened again: to install a seed (reseed.h), or to end the
  // sessions that read a history which the primary lacks.
  virtual void on_reopen_required() = 0;

  // Returns an LSN before which `recipient_id` needs no WAL. Runs like export_seed, just before it.
  virtual Lsn find_seed_start_lsn(NodeId /*recipient_id*/) { return kInvalidLsn; }

  // Writes into the empty `output_directory`, laid out like a node's directory, the files from
  // which `recipient_id` can recover with this node's retained WAL. Unlike the callbacks, it runs
  // on the I/O pool, possibly concurrently, and may block and throw.
  virtual void export_seed(const Path& output_directory, NodeId recipient_id) = 0;

  // Throws if an exported file is corrupt. Runs like export_seed, just before the file is sent.
  virtual void verify_seed_file(const Path& path) = 0;

  // Returns a number that identifies the contents of a seed's file, from its last bytes, or nullopt
  // if the file has no such bytes. Runs like export_seed, on the source and on the recipient.
  virtual std::optional<uint64_t> compute_fingerprint(const Path& /*directory*/,
                                                      const Path& /*relative_path*/) const {
    return std::nullopt;
  }

  // Returns nullopt if `size` bytes of a seed fit on the disk only after discard_store, and throws
  // 53100 if they do not fit at all. `can_discard` tells that healthy peers have the data. Runs
  // like export_seed.
  virtual std::optional<disk::Reservation> reserve_seed_space(uint64_t /*size*/,
                                                              bool /*can_discard*/) {
    return disk::Reservation();
  }

  // Like on_reopen_required, but the node reopens as an empty one.
  virtual void discard_store() {}

  // Serves a kKeyRange channel. Runs in a coroutine, and may wait and throw.
  virtual void send_key_range(Channel& /*channel*/) {}

  // Returns the first LSN after `corrupt_lsn` from which a slot or the next export needs the WAL.
  // Throws if the export needs the corrupt record. Runs like export_seed.
  virtual Lsn find_seed_start(Lsn /*corrupt_lsn*/) { return kInvalidLsn; }
};

}  // namespace walshift::replication
