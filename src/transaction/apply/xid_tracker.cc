#include "transaction/apply/xid_tracker.h"

#include <algorithm>

#include "transaction/counters.h"
#include "transaction/keys.h"
#include "transaction/record/commit_record.h"

namespace walshift::transaction {
namespace {

// More than a node can have sessions. Only a primary before format 4, which logs no ends, exceeds
// it.
constexpr size_t kMaxActiveXidCount = size_t{1} << 20;

const std::string kSnapshotKey = make_system_key(SystemKey::kXidSnapshot);
const std::string kEndedXidKey = make_system_key(SystemKey::kEndedXid);
const std::string kCounterKey = make_system_key(SystemKey::kCounter, get_xid_sequence().counter_id);

// The value is xmax, followed by the distance of each active xid from it.
std::optional<types::XidSnapshot> load_snapshot(const storage::Store& store,
                                                const storage::SnapshotPtr& rows) {
  std::string value;
  if (!store.read_value(rows, kSnapshotKey, value) || value.empty()) {
    return std::nullopt;
  }
  ByteReader reader(value);
  types::XidSnapshot snapshot{.xmax = reader.read_varint()};
  while (!reader.is_at_end()) {
    snapshot.active_xids.push_back(snapshot.xmax - reader.read_varint());
  }
  snapshot.xmin = snapshot.active_xids.empty() ? snapshot.xmax : snapshot.active_xids.front();
  return snapshot;
}

}  // namespace

types::XidSnapshot read_xid_snapshot(const storage::Store& store, const Snapshot& snapshot) {
  if (auto result = load_snapshot(store, snapshot.rows)) {
    return *std::move(result);
  }
  throw Error(sql_state::kObjectNotInPrerequisiteState,
              "the active transaction IDs are unknown until the first election after an upgrade")
      .with_hint("Use the primary, or run a switchover.");
}

Xid read_next_xid(const storage::Store& store) {
  const std::optional<types::XidSnapshot> snapshot = load_snapshot(store, nullptr);
  return snapshot ? snapshot->xmax
                  : get_next_xid(read_stored_position(store, get_xid_sequence()).value);
}

void discard_xid_snapshot(storage::Store& store) {
  if (load_snapshot(store, nullptr)) {
    storage::Batch batch;
    batch.add_mutation({storage::MutationType::kErase, kInvalidLsn, kSnapshotKey});
    store.write_batch(batch, store.get_applied_lsn());
  }
}

XidTracker::XidTracker(const storage::Store& store)
    : snapshot_(load_snapshot(store, nullptr)),
      last_reserved_xid_(read_stored_position(store, get_xid_sequence()).value) {}

void XidTracker::end_transaction(Xid xid) {
  if (xid == 0 || !snapshot_) {
    return;
  }
  has_changed_ = true;
  std::vector<Xid>& active_xids = snapshot_->active_xids;
  if (xid < snapshot_->xmax) {
    const auto matches = std::ranges::equal_range(active_xids, xid);
    active_xids.erase(matches.begin(), matches.end());
  } else if (active_xids.size() + (xid - snapshot_->xmax) > kMaxActiveXidCount) {
    snapshot_.reset();
  } else {
    for (Xid active_xid = snapshot_->xmax; active_xid < xid;
         active_xid = get_next_xid(active_xid)) {
      active_xids.push_back(active_xid);
    }
    snapshot_->xmax = get_next_xid(xid);
  }
}

void XidTracker::track_first_entry(std::string_view payload) {
  const Entry entry = CommitRecordReader(payload, /*is_rich=*/false).read_entry().value_or(Entry());
  if (entry.key == kEndedXidKey) {
    end_transaction(ByteReader(entry.value).read_varint());
  } else if (entry.key == kCounterKey) {
    last_reserved_xid_ = decode_position(entry.value).value;
  }
}

void XidTracker::track_record(const wal::Record& record) {
  using enum wal::RecordType;
  if (record.type == kLeanTransaction || record.type == kSequence) {
    track_first_entry(record.payload);
  } else if (record.type == kTermStart) {
    // No transaction of an earlier primary can still commit.
    snapshot_ = {.xmax = get_next_xid(last_reserved_xid_)};
    has_changed_ = true;
  } else {
    end_transaction(read_commit_header(record).xid);
  }
}

void XidTracker::write_changes(storage::Batch& batch, Lsn lsn) {
  if (!std::exchange(has_changed_, false)) {
    return;
  }
  buffer_.clear();
  if (snapshot_) {
    ByteWriter writer(buffer_);
    writer.write_varint(snapshot_->xmax);
    for (const Xid xid : snapshot_->active_xids) {
      writer.write_varint(snapshot_->xmax - xid);
    }
  }
  batch.add_mutation({storage::MutationType::kPut, lsn, kSnapshotKey, buffer_});
}

}  // namespace walshift::transaction
