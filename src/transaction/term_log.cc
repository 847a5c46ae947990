#include "transaction/term_log.h"

namespace walshift::transaction {

void throw_term_ended(Term term) {
  throw Error(sql_state::kSerializationFailure,
              "the transaction was rolled back because this node's term {} as primary has ended",
              term)
      .with_hint("Retry the transaction on the current primary.");
}

std::optional<Lsn> TermLog::append_record(wal::RecordType type, std::string_view payload,
                                          wal::AppendCondition condition) {
  const wal::AppendResult result = wal_.append(type, payload, term_, condition);
  if (result.status == wal::AppendStatus::kWrongTerm) {
    throw_term_ended(term_);
  }
  if (result.status != wal::AppendStatus::kAppended) {
    return std::nullopt;
  }
  return result.end_lsn;
}

void TermLog::wait_until_visible(Lsn end_lsn, runtime::Interrupts interrupts) const {
  if (get_resolved_lsn() < end_lsn) {
    const runtime::WaitScope scope(runtime::WaitEvent::kCommitDependency);
    resolved_watermark_.wait_for(end_lsn, kNoDeadline, interrupts);
  }
  check_not_superseded(end_lsn);
}

void TermLog::check_not_superseded(Lsn lsn) const {
  if (lsn > term_end_lsn_) {
    throw_term_ended(term_);
  }
}

void TermLog::mark_superseded(Lsn start_lsn) {
  term_end_lsn_ = std::min(term_end_lsn_.load(), start_lsn);
}

WriteTicket TermLog::admit_write(size_t size, size_t key_count, WriteScope scope) {
  if (size < kMinBulkWriteSize) [[likely]] {
    store_.admit_small_write(size);
    return {};
  }
  const runtime::WaitScope wait_scope(runtime::WaitEvent::kAdmission);
  store_.admit_bulk_write(size);
  // A cheaper transaction delays others by less than a sync, and can be one of an interactive mix.
  constexpr size_t kMinPacedCost = 1024;
  const size_t cost = ReplayAdmission::estimate_cost(size, key_count);
  const bool is_paced = scope == WriteScope::kPart || cost >= kMinPacedCost;
  return {get_disk_ledger().reserve_bulk_wal(wal_.get_insert_watermark(), size),
          replay_admission_.admit_write(cost, is_paced)};
}

}  // namespace walshift::transaction
