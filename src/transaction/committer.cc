#include "transaction/committer.h"

#include <absl/cleanup/cleanup.h>

#include "transaction/database.h"
#include "transaction/primary_state.h"
#include "transaction/record/chunk_writer.h"
#include "transaction/record/commit_time.h"
#include "transaction/spill_compactor.h"

namespace walshift::transaction {

bool Committer::try_set_session_tag(std::string_view tag) {
  if (context_.get_write_state().get_spill() != nullptr) {
    return false;
  }
  encode_entry({.type = EntryType::kSessionTag, .value = tag}, session_tag_entry_);
  return true;
}

Lsn Committer::commit_writes() {
  visibility_.release_snapshot();
  const Lsn end_lsn = admit_and_append_commit();
  if (end_lsn == kInvalidLsn) {
    if (const WriteState* write_state = context_.find_write_state();
        write_state != nullptr && write_state->has_writes_or_explicit_locks()) {
      context_.confirm_term();
    }
    context_.take_write_state().reset();
    wait_for_xid_end(context_.end_xid());
    visibility_.wait_for_dependencies();
  } else {
    append_time_ = get_monotonic_time();
    release_locks_early(end_lsn);
    visibility_.clear_dependencies();  // They precede this record in the log.
    // A chunked lean commit has no place for the xid, whose end follows it.
    const Lsn xid_end_lsn = context_.end_xid();
    wait_for_commit(end_lsn);
    wait_for_xid_end(xid_end_lsn);
    if (BulkPacer& pacer = context_.get_primary_state().get_bulk_pacer(); pacer.is_active()) {
      report_commit_wait(pacer);
    }
    if (context_.get_write_state().get_spill() != nullptr) {
      // The compactor can make this wait, so the locks and the retention end first.
      context_.take_write_state().reset();
      visibility_.end_transaction();
      context_.get_database().get_spill_compactor().add_commit(context_.share_primary_state(),
                                                               end_lsn);
    }
  }
  return end_lsn;
}

Lsn Committer::admit_and_append_commit() {
  WriteState* write_state = context_.find_write_state();
  // A spill is admitted chunk by chunk, and a backfill before it locks rows.
  if (write_state == nullptr || write_state->get_spill() != nullptr || write_state->is_backfill()) {
    return append_commit();
  }
  const WriteSet& write_set = write_state->get_write_set();
  WriteTicket ticket = context_.get_primary_state().admit_write(write_set.get_memory_size(),
                                                                write_set.get_write_count());
  const Lsn end_lsn = append_commit();
  ticket.report_append(end_lsn);
  return end_lsn;
}

Lsn Committer::append_commit() {
  if (visibility_.get_catalog_change_count() == 0) {
    return append_commit_record();
  }
  PrimaryState& state = context_.get_primary_state();
  Lsn end_lsn = kInvalidLsn;
  state.begin_catalog_append();
  const absl::Cleanup end_append = [&] { state.end_catalog_append(end_lsn); };
  end_lsn = announce_and_append_commit();
  return end_lsn;
}

// For a transaction that has changed the catalog.
Lsn Committer::announce_and_append_commit() {
  const uint64_t own_id = visibility_.get_catalog()->get_publications_id();
  const catalog::Catalog& committed_catalog = *visibility_.get_committed_catalog();
  if (own_id == committed_catalog.get_publications_id()) {
    return append_commit_record();
  }
  if (!committed_catalog.has_unicode_rules()) {
    context_.get_database().add_formerly_filtered_tables(committed_catalog);
  }
  PublicationEvents& events = context_.get_primary_state().get_publication_events();
  const uint64_t id = context_.get_database().get_publications_id();
  events.set_outdated_id(id);
  absl::Cleanup withdraw_announcement = [&] { events.set_outdated_id(id - 1); };
  const Lsn end_lsn = append_commit_record();
  std::move(withdraw_announcement).Cancel();
  return end_lsn;
}

// Returns kInvalidLsn if there is nothing to log.
Lsn Committer::append_commit_record() {
  WriteState* write_state = context_.find_write_state();
  if (write_state == nullptr || write_state->get_write_set().get_write_count() == 0) {
    return kInvalidLsn;
  }
  if (const std::shared_ptr<Spill>& spill = write_state->get_spill()) {
    write_state->spill_memory();
    return append_chunked_transaction(context_.get_primary_state(), *spill,
                                      [this](std::string_view prefix) {
                                        return append_rich_record(wal::RecordType::kCommit, prefix);
                                      });
  }
  if (!context_.get_database().get_wal().get_log_logical_info()) {
    std::string payload = session_tag_entry_;
    if (context_.has_xid()) [[unlikely]] {
      encode_xid_end(context_.get_xid(), payload);
    }
    const size_t prefix_size = payload.size();
    write_state->get_write_set().encode_lean_entries(payload);
    if (payload.size() == prefix_size) {
      return kInvalidLsn;
    }
    runtime::pause_at_injection_point("commit_after_lean_encoding");
    if (const auto end_lsn = append_lean_transaction(context_.get_primary_state(), payload)) {
      context_.reset_xid();
      return *end_lsn;
    }
  }
  return append_rich_record(wal::RecordType::kRichTransaction);
}

// Appends a kRichTransaction record, or the kCommit record that starts with `prefix`.
Lsn Committer::append_rich_record(wal::RecordType type, std::string_view prefix) {
  const PublicationEvents& events = context_.get_primary_state().get_publication_events();
  while (true) {
    std::string payload(prefix);
    encode_header(
        {context_.get_options().is_maintenance && type == wal::RecordType::kRichTransaction
             ? 0
             : context_.get_xid(),
         get_wall_time()},
        payload);
    payload += session_tag_entry_;
    const wal::AppendCondition condition = events.make_append_condition();
    publications_.encode_first_entry(payload);
    if (type == wal::RecordType::kRichTransaction) {
      context_.get_write_state().get_write_set().encode_rich_entries(payload);
    }
    runtime::pause_at_injection_point("commit_after_rich_encoding");
    if (const auto end_lsn = context_.get_primary_state().append_record(type, payload, condition)) {
      context_.reset_xid();
      return *end_lsn;
    }
  }
}

// noexcept: after the append, a rollback would let other writers overwrite this commit.
void Committer::release_locks_early(Lsn end_lsn) noexcept {
  WriteState& write_state = context_.get_write_state();
  PrimaryState& state = context_.get_primary_state();
  if (const auto& spill = write_state.get_spill()) {
    state.get_key_update_log().add_spill(spill, end_lsn);
    state.get_exclusive_update_log().add_spill(spill, end_lsn);
  }
  for (const KeyUpdate& update : write_state.get_write_set().list_key_updates()) {
    state.get_key_update_log().add_update(update, end_lsn);
    state.get_lock_table().recheck_waiters(update.old_key);
    runtime::yield_if_due(runtime::Interrupts::kNone);
  }
  write_state.release_written_keys(end_lsn, state.get_exclusive_update_log());
}

// Lets the session's next snapshot show the xid as ended. The outcome of the commit does not depend
// on it, and the next term ends the xid too.
void Committer::wait_for_xid_end(Lsn end_lsn) {
  if (end_lsn == kInvalidLsn) [[likely]] {
    return;
  }
  try {
    context_.get_primary_state().wait_until_visible(end_lsn, runtime::Interrupts::kFatalOnly);
  } catch (const Error&) {
    // A fatal interrupt stays pending.
  }
}

void Committer::wait_for_commit(Lsn end_lsn) {
  const runtime::WaitScope scope(runtime::WaitEvent::kCommit, end_lsn);
  try {
    context_.get_primary_state().wait_until_visible(end_lsn, runtime::Interrupts::kFatalOnly);
  } catch (const Error& error) {
    if (!error.is_fatal()) {
      throw;
    }
    context_.get_primary_state().retain_write_state(end_lsn, context_.take_write_state(),
                                                    context_.get_options().lock_owner.get());
    throw Error(sql_state::kTransactionResolutionUnknown,
                "the outcome of the commit that ends at LSN {} is unknown", format_lsn(end_lsn))
        .with_detail(error.get_message())
        .mark_fatal();
  }
}

void Committer::report_commit_wait(BulkPacer& pacer) {
  TimePoint* previous_time = context_.get_options().previous_commit_time;
  WriteState& write_state = context_.get_write_state();
  if (previous_time != nullptr && write_state.get_spill() == nullptr &&
      write_state.get_write_set().get_memory_size() < kMinBulkWriteSize) {
    const TimePoint now = get_monotonic_time();
    pacer.record_commit(std::exchange(*previous_time, now), append_time_, now);
  }
}

}  // namespace walshift::transaction
