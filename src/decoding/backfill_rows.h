#pragma once

#include <map>

#include "decoding/backfill_tracker.h"
#include "decoding/decoder.h"
#include "decoding/undo_index.h"
#include "transaction/record/chunk_reader.h"
#include "transaction/snapshot.h"

namespace walshift::decoding {

storage::KeyRange make_chunk_range(const slot::BackfillRequest& chunk);

// The rows of a slot's chunks, each as of its record. It takes the newest snapshot, and undoes the
// changes since the record with the old rows of the WAL. One pass over that WAL serves the later
// chunks in it too. The caller retains the WAL from the restart_lsn of the first chunk. Not
// thread-safe. `environment` must outlive it.
class BackfillRows {
 public:
  // `chunk` is the request of the record that ends at `chunk_lsn`.
  BackfillRows(const DecoderEnvironment& environment, const slot::BackfillRequest& chunk,
               Lsn chunk_lsn);

  // Does a bounded part of the pass. Returns true once it is complete.
  bool continue_pass();

  // These require a complete pass. A chunk is identified by the end of its record.
  bool has_chunk(const slot::BackfillRequest& chunk, Lsn chunk_lsn) const;
  Lsn get_last_chunk_lsn() const { return last_chunk_lsn_; }
  // Throws 58P01 if the table's storage was dropped and has been erased.
  std::unique_ptr<storage::Iterator> create_iterator(const slot::BackfillRequest& chunk,
                                                     storage::CacheFillCounter& fill_counter);

  void release_memory();

 private:
  struct Chunk {
    std::string end_key;
    Lsn lsn;
  };

  void add_chunk(const slot::BackfillRequest& chunk, Lsn chunk_lsn);
  void read_record(const wal::Record& record);
  void undo_entry(const transaction::Entry& entry);
  void add_version(std::string_view key, std::optional<std::string_view> row);

  const DecoderEnvironment& environment_;
  const transaction::SnapshotPtr snapshot_;
  std::map<std::string, Chunk, std::less<>> chunks_;  // By first key. They do not overlap.
  Lsn last_chunk_lsn_ = kInvalidLsn;
  UndoIndex versions_;

  wal::Reader records_;
  std::optional<transaction::ChunkReader> large_transaction_;
  std::string erased_key_;  // The old key, if the next entry is a key update.
};

// Sends nothing for `chunk`, whose record ends at `chunk_lsn`, but counts its rows, on which its
// end depends. `rows` is kept for the later chunks of its pass.
void skip_chunk(const DecoderEnvironment& environment, const BackfillTracker::Chunk& chunk,
                Lsn chunk_lsn, std::optional<BackfillRows>& rows);

// Passes `record`, which is not decoded, to the tracker of `environment`.
void skip_backfill_record(const DecoderEnvironment& environment, const wal::Record& record,
                          std::optional<BackfillRows>& rows);

// Resets `rows`, and so releases its snapshot, unless it has a chunk after `lsn`.
void release_passed_rows(std::optional<BackfillRows>& rows, Lsn lsn);

}  // namespace walshift::decoding
