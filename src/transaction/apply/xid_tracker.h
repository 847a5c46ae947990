#pragma once

#include <optional>

#include "storage/batch.h"
#include "transaction/snapshot.h"
#include "types/xid_snapshot.h"
#include "wal/record.h"

// pg_current_snapshot, derived from the WAL so that it agrees with decoding on every node. Xids are
// consecutive, and each appears in the WAL when its transaction ends: in the header of a rich
// commit, or else in an entry of encode_xid_end. Those below the highest ended one that have not
// appeared are therefore active, and the commit path has to register nothing.
namespace walshift::transaction {

// Throws 55000 if the node has replayed no start of a term since its upgrade to format 4. The
// result is valid only from that cluster version, because an older primary logs no ends.
types::XidSnapshot read_xid_snapshot(const storage::Store& store, const Snapshot& snapshot);

// Returns an xid above all that have ended in the applied WAL: the next one, if that is known.
Xid read_next_xid(const storage::Store& store);

// Makes the xid snapshot unknown until the next term. Call it before an XidTracker exists.
void discard_xid_snapshot(storage::Store& store);

// Keeps the result of read_xid_snapshot current. For the applier thread.
class XidTracker {
 public:
  explicit XidTracker(const storage::Store& store);

  void track_record(const wal::Record& record);
  void write_changes(storage::Batch& batch, Lsn lsn);

 private:
  void track_first_entry(std::string_view payload);
  void end_transaction(Xid xid);

  std::optional<types::XidSnapshot> snapshot_;  // Its xmin is not maintained.
  Xid last_reserved_xid_;
  bool has_changed_ = false;
  std::string buffer_;
};

}  // namespace walshift::transaction
