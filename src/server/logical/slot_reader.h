#pragma once

#include "decoding/decoder.h"
#include "node/slot_service.h"
#include "wal/reader.h"

namespace walshift::server {

class Session;

// Acquires a slot for its lifetime and decodes the slot's transactions. Only the session's task
// uses it. `session` and `sink` must outlive it.
class SlotReader {
 public:
  using DecodeFunction = std::function<void(decoding::Decoder&, const wal::Record&)>;

  // Skips the transactions that end at or before `start_lsn` or the slot's confirmed position.
  SlotReader(Session& session, const std::string& slot_name, Lsn start_lsn,
             const decoding::PluginOptions& options, decoding::MessageSink& sink);

  // Passes the next record's whole transaction, if it has one, to the sink. Returns its type, or
  // nullopt at `limit_lsn`, which the node must have applied. Throws 55000 once the slot is
  // unusable. A `decode_record` function may produce the output without the decoder.
  std::optional<wal::RecordType> decode_next_record(
      Lsn limit_lsn, const DecodeFunction& decode_record = &decoding::Decoder::decode_record);

  // Returns a record boundary: every transaction before it was passed to the sink or skipped.
  Lsn get_lsn() const { return wal_reader_.get_lsn(); }

  bool has_binary_output() const { return decoder_.has_binary_output(); }
  node::SlotService::Acquisition& get_acquisition() { return acquisition_; }

 private:
  node::SlotService::Acquisition acquisition_;
  const Lsn start_lsn_;
  wal::Reader wal_reader_;
  decoding::Decoder decoder_;
};

// Durably confirms the slot up to `target_lsn`, or the applied LSN if that is lower, and returns
// the new position. Throws 55000 for a `target_lsn` before the current one.
Lsn advance_slot(Session& session, const std::string& slot_name, Lsn target_lsn);

}  // namespace walshift::server
