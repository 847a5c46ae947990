#include "transaction/context.h"

#include "transaction/apply/xid_tracker.h"
#include "transaction/database.h"
#include "transaction/primary_state.h"
#include "transaction/record/load_record.h"
#include "transaction/temporary_tables.h"

namespace walshift::transaction {

TransactionContext::TransactionContext(Database& database, TransactionOptions options)
    : database_(database), options_(std::move(options)) {}

TransactionContext::~TransactionContext() {
  end_xid();
  discard_loads();
}

// If the term has ended, the next term-start record has the same effect.
void TransactionContext::discard_loads() {
  for (; !loaded_ids_.empty(); loaded_ids_.pop_back()) {
    std::ignore = database_.get_wal().append(
        wal::RecordType::kLoad, encode_load_record({LoadStep::kDiscard, loaded_ids_.back()}),
        options_.term, {.needs_free_space = false});
  }
}

void TransactionContext::check_writable(std::string_view command) const {
  if (options_.term == 0 || options_.is_read_only) {
    throw Error(sql_state::kReadOnlySqlTransaction, "cannot execute {} in a read-only transaction",
                command);
  }
  if (options_.is_serializable) [[unlikely]] {
    throw_unsupported(fmt::format("{} at isolation level SERIALIZABLE", command));
  }
}

size_t TransactionContext::count_temporary_writes() const {
  return options_.temporary_tables->get_write_count();
}

void TransactionContext::confirm_term() const {
  if (!database_.wait_for_lease(options_.term)) {
    throw_term_ended(options_.term);
  }
}

const std::shared_ptr<PrimaryState>& TransactionContext::find_primary_state() {
  if (primary_state_ == nullptr) {
    primary_state_ = database_.find_primary_state(options_.term);
  }
  return primary_state_;
}

const std::shared_ptr<PrimaryState>& TransactionContext::load_primary_state() {
  if (find_primary_state() == nullptr) {
    throw_term_ended(options_.term);
  }
  return primary_state_;
}

WriteState& TransactionContext::create_write_state() {
  PrimaryState& state = get_primary_state();
  write_state_ = std::make_unique<WriteState>(
      state.get_lock_table(), state.get_spilled_locks(), state.get_spill_directory(),
      options_.is_waiting_for_lock,
      options_.lock_owner ? options_.lock_owner : std::make_shared<LockOwner>());
  return *write_state_;
}

std::unique_ptr<WriteState> TransactionContext::take_write_state() {
  return std::move(write_state_);
}

Xid TransactionContext::get_xid() {
  if (options_.term == 0) {
    throw Error(sql_state::kReadOnlySqlTransaction,
                "cannot assign transaction IDs during recovery");
  }
  if (!has_xid()) {
    xid_ = get_primary_state().get_counters().allocate_xid();
  }
  return xid_;
}

Xid TransactionContext::get_reference_xid() {
  if (reference_xid_ != 0) {
    return reference_xid_;
  }
  if (has_xid()) {
    reference_xid_ = xid_;
  } else if (options_.term != 0 && find_primary_state() != nullptr) {
    reference_xid_ =
        get_next_xid(primary_state_->get_counters().get_position(get_xid_sequence()).value);
  } else {
    reference_xid_ = read_next_xid(database_.get_store());
  }
  return reference_xid_;
}

Lsn TransactionContext::end_xid() {
  reference_xid_ = 0;
  return has_xid() ? primary_state_->get_counters().log_xid_end(std::exchange(xid_, 0))
                   : kInvalidLsn;
}

}  // namespace walshift::transaction
