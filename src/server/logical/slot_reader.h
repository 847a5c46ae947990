#pragma once

#include "decoding/decoder.h"
#include "node/slot_service.h"
#include "server/logical/backfill_requester.h"
#include "server/logical/batch_cache.h"
#include "server/logical/decoding_memory.h"
#include "wal/open_transactions.h"
#include "wal/reader.h"

namespace walshift::server {

class Session;

// Reads the records of an acquired slot from its restart_lsn. `wal` and `acquisition` must outlive
// it. Not thread-safe.
class SlotCursor {
 public:
  SlotCursor(const wal::Wal& wal, node::SlotService::Acquisition& acquisition)
      : acquisition_(acquisition), reader_(wal, acquisition.get_slot().restart_lsn, &memory_) {}

  // Like wal::Reader::read_record. Throws 55000 once the slot is unusable.
  std::optional<wal::Record> read_record(Lsn limit_lsn);

  // Continues after `record`, which was read elsewhere. No record between the position and it may
  // begin or end a chunked transaction. Throws like read_record.
  void skip_past(const wal::Record& record);

  // Returns the end of the last record, and the restart_lsn that goes with confirming it.
  slot::SlotPosition get_position() const {
    const Lsn lsn = reader_.get_lsn();
    return {lsn, open_transactions_.get_restart_lsn(lsn)};
  }

  DecodingMemory& get_memory() { return memory_; }
  void release_memory() {
    reader_.release_memory();
    memory_.release_record();
  }

 private:
  node::SlotService::Acquisition& acquisition_;
  DecodingMemory memory_;
  wal::Reader reader_;
  wal::OpenTransactions open_transactions_;
};

// Decodes the transactions of an acquired slot. Only the session's task uses it. `session`,
// `acquisition` and `sink` must outlive it.
class SlotReader {
 public:
  // Skips the transactions that end at or before `start_lsn` or the slot's confirmed position.
  // Stops permanently before the first record that ends after `end_lsn`. See
  // decoding::DecoderEnvironment for `message_format_id`.
  SlotReader(Session& session, node::SlotService::Acquisition& acquisition, Lsn start_lsn,
             Lsn end_lsn, const decoding::PluginOptions& options, decoding::MessageSink& sink,
             uint64_t message_format_id = 0);

  // Passes the next record's transaction, if it has one, to the sink; a chunked transaction takes
  // several calls. Returns the record's type, or nullopt at `limit_lsn`, which the node must have
  // applied. Throws 55000 once the slot is unusable. In a batch, a step can instead pass several
  // records without output, and then returns kRichTransaction if one of them has that type.
  std::optional<wal::RecordType> decode_step(Lsn limit_lsn);
  bool is_inside_transaction() const { return decoder_.is_inside_transaction(); }

  // Makes the next step read from a batch of `cache`, if it has one, and returns that or null. A
  // batch can extend past `limit_lsn` and `end_lsn`.
  const std::shared_ptr<const decoding::SharedBatch>& enter_batch(BatchCache& cache, Lsn limit_lsn);
  size_t get_batch_index() const { return batch_index_; }  // That after the last step's records.

  // A step for the records of the batch up to `end_index`, whose output the caller has sent.
  wal::RecordType skip_records(size_t end_index);
  const decoding::Decoder& get_decoder() const { return decoder_; }

  // A peek may have other options than the slot's consumer, so a failing row filter only throws
  // its error.
  void mark_as_peek() { is_peek_ = true; }

  // Has the primary log the next chunks of the slot's backfill, if any are due, and does not wait.
  // Returns false if none were. Can throw an interrupt.
  bool request_backfill();
  bool is_copying() const { return backfill_.is_copying(); }

  // Returns the state to store with the confirmation of `lsn`, which must not decrease.
  const slot::BackfillState& confirm_backfill(Lsn lsn) { return backfill_.confirm_state(lsn); }

  // Frees the buffers. Call it between steps, before a wait for the client.
  void release_memory();
  // For a sink that must wait for its client inside a step: lets other consumers decode meanwhile.
  void release_grant() { cursor_.get_memory().release_record(); }

  // Both return a record boundary: each transaction before it was passed to the sink or skipped.
  slot::SlotPosition get_position() const { return position_; }
  Lsn get_lsn() const { return position_.lsn; }
  // See wal/lsn_jumps.h. It is the same for all that a valid slot delivers.
  uint64_t get_client_lsn_offset() const { return client_lsn_offset_; }

  bool has_binary_output() const { return decoder_.has_binary_output(); }

 private:
  std::optional<wal::RecordType> decode_next_record(Lsn limit_lsn);
  wal::RecordType decode_batch_records();
  void decode_record(const wal::Record& record, const auto& call_decoder);
  void continue_transaction();

  node::SlotService::Acquisition& acquisition_;
  const Lsn confirmed_lsn_;  // At the start.
  const uint64_t client_lsn_offset_;
  const Lsn start_lsn_;
  const Lsn end_lsn_;
  SlotCursor cursor_;
  slot::SlotPosition position_ = cursor_.get_position();
  decoding::BackfillTracker backfill_;
  decoding::Decoder decoder_;
  BackfillRequester requester_;
  bool is_peek_ = false;

  std::shared_ptr<const decoding::SharedBatch> batch_;  // If set, it has the next record.
  size_t batch_index_ = 0;
  Lsn selected_lsn_ = kInvalidLsn;  // The start of the record at which the decoder's skip stopped.
};

// Confirms the slot up to `client_lsn`, or the applied LSN if that is lower, and returns
// the new position. Throws 55000 for a `client_lsn` before the current one.
Lsn advance_slot(Session& session, const std::string& slot_name, Lsn client_lsn);

}  // namespace walshift::server
