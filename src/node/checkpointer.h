#pragma once

#include "common/mutex.h"
#include "node/replayer.h"
#include "storage/store.h"

namespace walshift::node {

struct CheckpointOptions {
  Duration timeout = 5min;
  uint64_t max_wal_size = uint64_t{256} << 20;  // Of the WAL after the redo LSN, in bytes.
};

// Takes a checkpoint whenever a limit of CheckpointOptions is reached, until it is destroyed.
// Thread-safe.
class Checkpointer {
 public:
  // The referenced objects must outlive the Checkpointer.
  Checkpointer(CheckpointOptions options, const Directory& directory, wal::Wal& wal,
               storage::Store& store, transaction::Database& database, SlotService& slot_service,
               Replayer& replayer);

  // Makes all applied WAL durable in the row store, records the new redo LSN, and removes the WAL
  // that nothing needs. Blocks the thread, but no commit.
  void take_checkpoint();

  // Starts a checkpoint in the background.
  void request_checkpoint();

  // The new limits count from the previous scheduled checkpoint.
  void set_options(CheckpointOptions options);

  Lsn get_redo_lsn() const { return redo_hold_->get_lsn(); }
  uint64_t get_checkpoint_count() const { return checkpoint_count_; }

 private:
  void wait_until_due();
  void run_schedule();

  std::atomic<Duration> timeout_;
  std::atomic<uint64_t> max_wal_size_;
  const Directory& directory_;
  wal::Wal& wal_;
  storage::Store& store_;
  transaction::Database& database_;
  SlotService& slot_service_;
  Replayer& replayer_;
  const std::unique_ptr<wal::RetentionHold> redo_hold_;
  Mutex checkpoint_mutex_;  // Serializes checkpoints. Taken before every other mutex.
  std::atomic<uint64_t> checkpoint_count_ = 0;
  runtime::Watermark request_watermark_;  // The applied LSN at the latest request.
  runtime::Worker worker_;
};

}  // namespace walshift::node
