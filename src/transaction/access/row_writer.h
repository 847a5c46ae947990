#pragma once

#include "transaction/access/outdated_keys.h"
#include "transaction/publication_tracker.h"
#include "transaction/record/commit_record.h"

namespace walshift::transaction {

struct Write;

struct IndexEntry;

// Adds rows with their index entries, and logical messages, to the transaction's write set.
class RowWriter {
 public:
  RowWriter(TransactionContext& context, Visibility& visibility, PublicationTracker& publications,
            RowReader& reader, KeyLocker& keys)
      : context_(context),
        visibility_(visibility),
        publications_(publications),
        keys_(keys),
        outdated_keys_(context, visibility, reader, keys) {}

  // These maintain all indexes and throw 23505. The caller checks the other constraints. delete_row
  // needs a kUpdate lock. update_row needs kNoKeyUpdate, which it upgrades if a key changes.
  void insert_row(const catalog::Table& table, const RowValues& values);
  void update_row(const catalog::Table& table, const LockedRow& row, const RowValues& new_values);
  void delete_row(const catalog::Table& table, const LockedRow& row, bool is_move = false);

  // Returns the end LSN of a non-transactional message, which commits at once; for a transactional
  // one, the current end of the WAL. A lean WAL omits messages.
  Lsn emit_message(const LogicalMessage& message);

  // The other methods are for the parts of Transaction. A rewrite sets `old_table` and `old_row`.
  void add_row(const catalog::Table& table, const RowValues& values,
               const catalog::Table* old_table, const TableRow* old_row);
  // Must precede inserts that bypass insert_row.
  void prepare_insert();
  // Makes the next row without a primary key get this allocated id.
  void set_next_row_id(int64_t row_id) { next_row_id_ = row_id; }
  // Both return false for a duplicate. `row` has no external value.
  bool add_encoded_row(const catalog::Table& table, std::string_view key, std::string_view row);
  bool add_index_entry(const IndexEntry& entry);
  bool add_new_index_key(const catalog::Table& table, const catalog::Index& index,
                         const IndexEntry& entry, std::string_view row_key);
  void remove_index_entry(const catalog::Index& index, const IndexEntry& entry);
  // Writes one update for each reservation of the row `stored`, and returns the resulting version.
  // The lock must exclude other writers. Never spills.
  LockedKey write_reservations(const catalog::Table& table, LockedKey stored);

 private:
  void add_write(const Write& write);
  LockedKey prepare_row_write(const catalog::Table& table, const LockedRow& row);
  std::string_view write_update(const catalog::Table& table, const LockedKey& old,
                                const LockedRow& row, const RowValues& new_values);
  LockedKey allocate_row_id_key(const catalog::Table& table);
  void update_index_entry(const catalog::Table& table, const catalog::Index& index,
                          const LockedRow& row, std::string_view new_key,
                          const RowValues& new_values);
  void replace_tokens(const catalog::Table& table, const catalog::Index& index,
                      const LockedRow* old_row, std::string_view new_key,
                      const RowValues* new_values);
  bool try_log_entry(const catalog::Index& index, const IndexEntry& entry);
  std::optional<IndexEntry> find_index_entry(const catalog::Table& table,
                                             const catalog::Index& index, const LockedRow& row);

  TransactionContext& context_;
  Visibility& visibility_;
  PublicationTracker& publications_;
  KeyLocker& keys_;
  OutdatedKeyResolver outdated_keys_;
  std::optional<int64_t> next_row_id_;
};

}  // namespace walshift::transaction
