#include "transaction/bulk/load_writer.h"

#include "storage/file_ingester.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/primary_state.h"
#include "transaction/record/commit_record.h"

namespace walshift::transaction {
namespace {

// Replay only copies a block. This cost lets about 2 MiB of them precede another commit.
constexpr size_t kBlockCost = 1024;
constexpr uint64_t kDiskCheckRecordCount = 64;

// A table file adds a sequence number, an LSN and filter bits to each entry, and compresses them.
uint64_t estimate_file_size(uint64_t block_size) { return block_size * 3 / 2; }

}  // namespace

LoadWriter::LoadWriter(TransactionContext& context, catalog::StorageId storage_id,
                       uint64_t expected_size)
    : context_(context), storage_id_(storage_id), expected_size_(expected_size) {
  disk::Ledger& ledger = context.get_primary_state().get_disk_ledger();
  runtime::run_blocking([&] {
    file_reservation_ =
        ledger.reserve_space(disk::Use::kTransaction, estimate_file_size(expected_size));
  });
  context.add_loaded_storage(storage_id);
}

bool LoadWriter::add_entry(std::string_view key, std::string_view value) {
  if (key <= last_key_) {  // Such a record would stop the replay of all nodes.
    throw Error(sql_state::kInternalError, "the keys for storage {} do not ascend", storage_id_);
  }
  last_key_ = key;
  const bool is_full = block_.get_block().size() >= kMaxChunkSize;
  if (is_full) {
    append_block();
  }
  block_.add_entry(key, value);
  return is_full;
}

void LoadWriter::append_block() {
  PrimaryState& state = context_.get_primary_state();
  if (record_count_ % kDiskCheckRecordCount == 0) {
    runtime::run_blocking([&] {
      constexpr uint64_t kIntervalSize = kDiskCheckRecordCount * kMaxChunkSize;
      file_reservation_.record_write(record_count_ > 0 ? estimate_file_size(kIntervalSize) : 0);
      state.get_spill_directory().check_standby_disk_space(record_count_ * kMaxChunkSize,
                                                           expected_size_);
    });
  }
  ++record_count_;
  {
    const runtime::WaitScope scope(runtime::WaitEvent::kAdmission);
    context_.get_database().get_store().get_ingester().wait_for_capacity();
  }
  const std::string payload =
      encode_load_record({LoadStep::kEntries, storage_id_, block_.get_block()});
  block_.clear_block();
  WriteTicket ticket = state.admit_write(payload.size(), kBlockCost, WriteScope::kPart);
  ticket.report_append(*state.append_record(wal::RecordType::kLoad, payload));
  runtime::pause_at_injection_point("load_after_block");
  runtime::check_interrupts();
}

void LoadWriter::apply_step(LoadStep step) {
  PrimaryState& state = context_.get_primary_state();
  state.wait_until_visible(
      *state.append_record(wal::RecordType::kLoad, encode_load_record({step, storage_id_})));
}

void LoadWriter::complete_load() {
  if (!block_.get_block().empty()) {
    append_block();
  }
  // Otherwise replay, and with it every commit, would wait for the last files at kEnd.
  apply_step(LoadStep::kSubmit);
  context_.get_database().get_store().get_ingester().flush_files(make_storage_prefix(storage_id_),
                                                                 runtime::Interrupts::kAll);
  apply_step(LoadStep::kEnd);
}

}  // namespace walshift::transaction
