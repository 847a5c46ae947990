#pragma once

#include <atomic>

#include "runtime/wait.h"
#include "storage/store.h"
#include "transaction/replay_admission.h"
#include "wal/wal.h"

namespace walshift::transaction {

// A smaller write set belongs to a short transaction, which only a near stall of the store delays.
inline constexpr size_t kMinBulkWriteSize = size_t{32} << 10;

enum class WriteScope {
  kTransaction,  // All writes of one.
  kPart,         // One of the many records of a large transaction or a load.
};

// What a write holds from its admission to its append.
struct WriteTicket {
  void report_append(Lsn end_lsn) {
    replay_ticket.report_append(end_lsn);
    wal_reservation = {};
  }

  disk::Reservation wal_reservation;
  ReplayAdmission::Ticket replay_ticket;
};

// Appends the records of one term of a primary, and reports their outcome. Thread-safe.
class TermLog {
 public:
  TermLog(Term term, wal::Wal& wal, const storage::Store& store, const StandbyLagSource& lag_source)
      : term_(term), wal_(wal), store_(store), replay_admission_(resolved_watermark_, lag_source) {}

  Term get_term() const { return term_; }
  wal::Wal& get_wal() { return wal_; }
  const storage::Store& get_store() const { return store_; }
  disk::Ledger& get_disk_ledger() { return store_.get_disk_ledger(); }

  // Returns the end LSN, or nullopt if the barrier or `condition` rejects it. Throws 40001 if the
  // term has ended.
  std::optional<Lsn> append_record(wal::RecordType type, std::string_view payload,
                                   wal::AppendCondition condition = {});

  // Waits until the appended record is committed and published. Throws 40001 if it never will be.
  void wait_until_visible(Lsn end_lsn,
                          runtime::Interrupts interrupts = runtime::Interrupts::kAll) const;

  // Throws 40001 if the state as of `lsn`, by default the newest, can have commits of a later term,
  // which this term's locks have not excluded. Call it after the read.
  void check_not_superseded(Lsn lsn = kMaxLsn) const;

  // For the applier, before it applies the later term that starts at `start_lsn`.
  void mark_superseded(Lsn start_lsn);

  // The one admission point. Delays a write of `size` bytes, if it is bulk work, so that neither
  // the store, a disk nor replay delays other commits. Call it before the append. Throws on an
  // interrupt.
  WriteTicket admit_write(size_t size, size_t key_count,
                          WriteScope scope = WriteScope::kTransaction);

  BulkPacer& get_bulk_pacer() { return replay_admission_.get_pacer(); }

 protected:
  // The records up to the watermark are published or, beyond the term's end, lost.
  runtime::Watermark& get_resolved_watermark() { return resolved_watermark_; }
  Lsn get_resolved_lsn() const { return resolved_watermark_.get_lsn(); }

 private:
  const Term term_;
  wal::Wal& wal_;
  const storage::Store& store_;
  runtime::Watermark resolved_watermark_;
  std::atomic<Lsn> term_end_lsn_ = kMaxLsn;  // The start of the next term.
  ReplayAdmission replay_admission_;
};

// Throws 40001.
[[noreturn]] void throw_term_ended(Term term);

}  // namespace walshift::transaction
