#include "transaction/record/chunk_writer.h"

#include <deque>

#include "storage/file_ingester.h"
#include "transaction/apply/block_inserter.h"
#include "transaction/record/commit_time.h"

namespace walshift::transaction {
namespace {

// Another commit waits for the apply of at most this many chunks of each large transaction.
constexpr size_t kMaxUnappliedChunkCount = 4;
// While nobody else commits, a larger window keeps replication and apply busy.
constexpr size_t kMaxExclusiveChunkCount = 32;
// Replay only copies sorted blocks.
constexpr size_t kBlockChunkCost = 192;
constexpr uint64_t kDiskCheckIntervalSize = uint64_t{4} << 20;

class ChunkWriter {
 public:
  ChunkWriter(PrimaryState& state, Lsn begin_lsn, bool is_rich)
      : state_(state), begin_lsn_(begin_lsn), is_rich_(is_rich) {}

  void append_chunks(const Spill& spill) {
    const size_t max_size =
        std::min(kMaxChunkSize, state_.get_spill_directory().get_threshold_size());
    // A refused commit should log nothing for the slots to retain. Lean entries omit old rows, and
    // can be far smaller than their spill.
    expected_size_ = is_rich_ ? spill.get_write_size() : 0;
    state_.get_spill_directory().check_standby_disk_space(0, expected_size_);
    const std::vector<catalog::StorageId> block_storage_ids = spill.get_blocks().list_storage_ids();
    if (!block_storage_ids.empty()) {
      append_empty_block();
    }
    Spill::Reader reader(spill);
    std::string payload;
    for (const Write* write = reader.read_next_write(); write != nullptr;) {
      payload.assign(wal::start_chunked_payload(begin_lsn_));
      const bool has_blocks = write->type == EntryType::kInsertBlock;
      size_t count = 0;
      for (; write != nullptr && count < kMaxChunkEntryCount &&
             (write->type == EntryType::kInsertBlock) == has_blocks &&
             (count == 0 || payload.size() < max_size);
           ++count) {
        append_entry(*write, reader.may_have_previous_write(), payload);
        write = reader.read_next_write();
      }
      has_blocks ? append_block_chunk(payload) : append_entry_chunk(payload, count);
    }
    if (!block_storage_ids.empty()) {
      // Otherwise replay, and with it every commit, would wait for the last files at this commit.
      state_.wait_until_visible(append_empty_block());
      for (const catalog::StorageId storage_id : block_storage_ids) {
        ingester_.flush_files(make_block_prefix(begin_lsn_, storage_id), runtime::Interrupts::kAll);
      }
    }
  }

 private:
  // Lean chunks have statement order too, because the net effect per key would need random reads.
  void append_entry(const Write& write, bool is_repeated_key, std::string& payload) {
    if (is_rich_) {
      encoder_.append_rich_entry(write, payload);
    } else {
      encoder_.append_lean_entry(
          write, is_repeated_key && write.value ? std::nullopt : write.get_replaced_value(),
          payload);
    }
  }

  Lsn append_empty_block() {
    std::string payload = wal::start_chunked_payload(begin_lsn_);
    encode_entry({EntryType::kInsertBlock}, payload);
    return *state_.append_record(wal::RecordType::kChunk, payload);
  }

  void append_block_chunk(std::string_view payload) {
    {
      const runtime::WaitScope scope(runtime::WaitEvent::kAdmission);
      ingester_.wait_for_capacity();
    }
    append_chunk(payload, kBlockChunkCost);
  }

  void append_entry_chunk(std::string_view payload, size_t entry_count) {
    staged_size_ += payload.size();
    append_chunk(payload, entry_count);
  }

  void append_chunk(std::string_view payload, size_t cost) {
    while (unapplied_lsns_.size() >=
           std::clamp(adjacent_chunk_count_, kMaxUnappliedChunkCount, kMaxExclusiveChunkCount)) {
      state_.wait_until_visible(unapplied_lsns_.front());
      unapplied_lsns_.pop_front();
    }
    // A chunk of many small entries costs as much as a full one.
    WriteTicket ticket =
        state_.admit_write(std::max(payload.size(), kMaxChunkSize), cost, WriteScope::kPart);
    appended_size_ += payload.size();
    if (appended_size_ >= checked_size_ + kDiskCheckIntervalSize) {
      reserve_disk_space();
    }
    const Lsn end_lsn = *state_.append_record(wal::RecordType::kChunk, payload);
    ticket.report_append(end_lsn);
    const bool is_adjacent =
        !unapplied_lsns_.empty() &&
        end_lsn - unapplied_lsns_.back() == wal::kRecordHeaderSize + payload.size();
    adjacent_chunk_count_ = is_adjacent ? adjacent_chunk_count_ + 1 : 0;
    unapplied_lsns_.push_back(end_lsn);
    runtime::pause_at_injection_point("chunked_commit_after_chunk");
    runtime::check_interrupts();
  }

  // The drain writes the staged mutations once more, when it is too late to abort.
  void reserve_disk_space() {
    runtime::run_blocking([&] {
      state_.get_spill_directory().check_standby_disk_space(appended_size_, expected_size_);
      drain_reservation_ = {};
      drain_reservation_ = state_.get_disk_ledger().reserve_space(
          disk::Use::kTransaction, staged_size_ + kDiskCheckIntervalSize);
    });
    checked_size_ = appended_size_;
  }

  PrimaryState& state_;
  const Lsn begin_lsn_;
  const bool is_rich_;
  storage::FileIngester& ingester_ = state_.get_store().get_ingester();
  WriteEncoder encoder_;
  std::deque<Lsn> unapplied_lsns_;
  size_t adjacent_chunk_count_ = 0;  // Since the last record of anyone else.
  uint64_t appended_size_ = 0;
  uint64_t staged_size_ = 0;  // The part of that outside blocks.
  uint64_t checked_size_ = 0;
  uint64_t expected_size_ = 0;
  disk::Reservation drain_reservation_;
};

}  // namespace

Lsn append_chunked_transaction(PrimaryState& state, const Spill& spill,
                               const std::function<Lsn(std::string_view)>& append_rich_commit) {
  // As in PostgreSQL, statement_timeout does not apply to a commit.
  runtime::Task::get_current().set_statement_deadline(kNoDeadline);
  wal::Wal& wal = state.get_wal();
  std::optional<Lsn> end_lsn;
  if (!wal.get_log_logical_info()) {
    runtime::pause_at_injection_point("commit_after_lean_encoding");
    end_lsn = state.append_record(wal::RecordType::kLeanBegin, {});
  }
  const bool is_rich = !end_lsn;
  if (is_rich) {
    end_lsn = state.append_record(wal::RecordType::kRichBegin, {});
  }
  const Lsn begin_lsn = *end_lsn - wal::kRecordHeaderSize;
  try {
    ChunkWriter(state, begin_lsn, is_rich).append_chunks(spill);
    runtime::pause_at_injection_point("chunked_commit_before_commit");
    const std::string prefix = wal::start_chunked_payload(begin_lsn);
    return is_rich ? append_rich_commit(prefix) : append_lean_commit(state, prefix);
  } catch (...) {
    // If the term has ended, the next term-start record aborts the transaction.
    std::ignore = wal.append(wal::RecordType::kAbort, wal::start_chunked_payload(begin_lsn),
                             state.get_term());
    throw;
  }
}

}  // namespace walshift::transaction
