#pragma once

#include <functional>

#include "transaction/access/row_reader.h"
#include "transaction/access/row_reserver.h"

namespace walshift::transaction {

struct BuildProgress;
struct TableRewrite;

// Catalog changes, index builds and table rewrites. A reservation belongs to the definition under
// which it was granted, so each change first writes the transaction's reserved rows.
class SchemaWriter {
 public:
  SchemaWriter(TransactionContext& context, Visibility& visibility,
               PublicationTracker& publications, RowReader& reader, KeyLocker& keys,
               RowWriter& writer, RowReserver& reserver)
      : context_(context),
        visibility_(visibility),
        publications_(publications),
        reader_(reader),
        keys_(keys),
        writer_(writer),
        reserver_(reserver) {}

  // Also allocates storage ids and sequence counter ids.
  Oid allocate_oid();

  // Updates the transaction's catalog. The commit deletes the storage that it no longer references.
  void change_catalog(std::span<const catalog::Change> changes);

  // Fills the new secondary `index` from `table`, locked in kShare mode or higher. Throws 23505.
  void build_index(const catalog::Table& table, const catalog::Index& index,
                   BuildProgress& progress);

  // Fills `index`, which is loading, from the statement's snapshot. See IndexLoader::load_index.
  void load_index(const catalog::Table& table, const catalog::Index& index,
                  BuildProgress& progress);

  // Locks the rows of the first few entries of the change log of `index` in `range`, makes the
  // index agree with those rows, and erases the entries from the log. Returns like backfill_index.
  // With `skips_locked_rows` it waits for no lock, and leaves such entries in the log.
  std::optional<std::string> merge_change_log(const catalog::Table& table,
                                              const catalog::Index& index,
                                              const storage::KeyRange& range,
                                              bool skips_locked_rows, BuildProgress& progress);

  // Locks some rows of `table`, from the key `first_key` on, and adds them to the invalid `index`.
  // Returns the key at which to continue, or nullopt after the last row. Throws 23505, unless
  // `skips_conflicts` omits the rows that the index rejects.
  std::optional<std::string> backfill_index(const catalog::Table& table,
                                            const catalog::Index& index,
                                            const std::string& first_key, bool skips_conflicts);

  // Returns whether the secondary `index` has exactly the entries of the snapshot's rows. The
  // transaction must not have written `table`.
  bool verify_index(const catalog::Table& table, const catalog::Index& index);

  // Copies each row, after its conversion, to the new table, whose storage ids are all new.
  // Consumers see no changes. Needs the kAccessExclusive lock. Throws 23505.
  void rewrite_table(const TableRewrite& rewrite);

  // Tells consumers of a TRUNCATE. The caller empties the tables, by assigning new storage ids.
  void log_truncation(const Truncation& truncation);

 private:
  void prepare_change(std::string_view command);
  void begin_build_step();
  bool is_step_full(size_t row_count);
  std::optional<LockedKey> try_lock_step_row(std::string_view key, bool should_wait);
  std::optional<LockedKey> try_lock_step_entry(const IndexEntry& entry, const LockedKey& row,
                                               bool should_wait);
  void check_table_unchanged(const catalog::Table& table);

  TransactionContext& context_;
  Visibility& visibility_;
  PublicationTracker& publications_;
  RowReader& reader_;
  KeyLocker& keys_;
  RowWriter& writer_;
  RowReserver& reserver_;
};

}  // namespace walshift::transaction
