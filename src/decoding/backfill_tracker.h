#pragma once

#include <deque>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "catalog/history.h"
#include "slot/command.h"
#include "transaction/record/commit_record.h"

namespace walshift::wal {
class ReadLimiter;
class Wal;
}  // namespace walshift::wal

namespace walshift::decoding {

class TableSelection;

// Follows which rows the consumer of a slot has, from the slot's confirmed_lsn on. The state at an
// LSN depends only on the WAL, so it is the same on every node and in every replay. Pass it each
// later record in log order. Not thread-safe. `history` must outlive it.
class BackfillTracker {
 public:
  struct Chunk : slot::BackfillRequest {
    std::string stale_end_key;  // See slot::TableCopy.
  };

  // What the stream sends for a request.
  struct Output {
    std::vector<Oid> truncated_oids;
    std::optional<Chunk> chunk;
  };

  BackfillTracker(const slot::Slot& slot, const catalog::History& history);

  // Returns the command of `record` if that is a backfill request which applies to the slot.
  std::optional<slot::Command> read_request(const wal::Record& record) const;
  Output apply_request(const slot::BackfillRequest& request, Lsn end_lsn);

  // Call it before the next record if the rows of the last request's `chunk` exceed its padding.
  // `next_key` is that of the first surplus row.
  void end_chunk(const Chunk& chunk, std::string_view next_key);

  // The events of the transaction that ends at `end_lsn`. finish_transaction returns the tables to
  // truncate before its commit.
  void begin_transaction(Lsn end_lsn) { record_end_lsn_ = end_lsn; }
  void apply_catalog_changes(const catalog::Catalog& old_catalog, const catalog::Catalog& catalog,
                             std::span<const catalog::Change> changes);
  void apply_truncation(const transaction::Truncation& truncation, const catalog::Catalog& catalog);
  std::vector<Oid> finish_transaction(const catalog::Catalog& catalog);

  // Has the effect of those four, for a record that is not decoded.
  void skip_transaction(const wal::Record& record, const wal::Wal& wal, wal::ReadLimiter* limiter);

  // True if a copy has yet to begin or to end. Only then can is_key_copied return false.
  bool is_copying() const {
    return pending_count_ != 0 || !restarted_oids_.empty() ||
           state_.mode == slot::BackfillMode::kWaiting;
  }

  // True if the consumer has the row at `key`, should one exist.
  bool is_key_copied(Oid table_oid, std::string_view key) const;

  const slot::BackfillState& get_state() const { return state_; }

  // Returns the state after the records that end at or before `lsn`, and discards earlier states.
  const slot::BackfillState& confirm_state(Lsn lsn);

  // Of the kStart and kChunk requests so far.
  uint64_t get_request_count() const { return request_count_; }
  uint64_t get_ignored_request_count() const { return ignored_request_count_; }

 private:
  struct Update {
    Lsn lsn;
    Oid table_oid;
    std::optional<slot::TableCopy> copy;
  };

  bool start_backfill(const slot::SelectionOptions& selection, const catalog::Catalog& catalog);
  std::optional<Chunk> apply_chunk(const slot::BackfillRequest& request,
                                   const catalog::Catalog& catalog);
  void compare_table(Oid table_oid, const TableSelection& old_selection,
                     const catalog::Table* old_table, const TableSelection& selection,
                     const catalog::Table* table);
  void refresh_rows(const TableSelection& selection, const catalog::Table& table,
                    const catalog::Table& old_table);
  const catalog::Table& get_truncated_table(const catalog::Table& table,
                                            const TableSelection& selection,
                                            const catalog::Catalog& catalog) const;
  const slot::TableCopy* find_copy(Oid table_oid) const;
  bool has_delivered_rows(Oid table_oid) const;
  void set_copy(Oid table_oid, std::optional<slot::TableCopy> copy);
  void set_mode(slot::BackfillMode mode);

  const catalog::History& history_;
  const slot::Slot slot_;
  slot::BackfillState state_;
  size_t pending_count_ = 0;      // Of the state_.tables that are not deselected.
  std::set<Oid> restarted_oids_;  // Their copies begin again when the current record ends.
  Lsn record_end_lsn_ = kInvalidLsn;
  uint64_t request_count_ = 0;
  uint64_t ignored_request_count_ = 0;

  // A state for each unconfirmed record would be quadratic in the number of tables.
  slot::BackfillState confirmed_state_;
  std::deque<Update> unconfirmed_updates_;
  Lsn mode_lsn_ = kMaxLsn;  // Of the unconfirmed change of the mode; a slot has only one.
};

}  // namespace walshift::decoding
