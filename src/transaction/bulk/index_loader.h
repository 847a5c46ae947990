#pragma once

#include "transaction/access/row_reader.h"
#include "transaction/bulk/build_registry.h"

namespace walshift::transaction {

// Fills the storage of an index that nobody uses yet: scans the table in parallel, sorts the
// entries, and loads them (journal/index-builds.md). Takes no lock. Not thread-safe.
class IndexLoader {
 public:
  // Reads `table` as of `snapshot`, with the transaction's writes. All arguments must outlive it.
  IndexLoader(TransactionContext& context, Visibility& visibility, RowReader& reader,
              const catalog::Table& table, const catalog::Index& index, SnapshotPtr snapshot,
              BuildProgress& progress);

  // Returns false if `table` is so small that a transaction indexes or rewrites it faster, or if
  // the cluster version has no loads.
  static bool is_worthwhile(TransactionContext& context, const catalog::Table& table);

  // Continues after the last entry that an earlier term has loaded. Ends early if the index, being
  // in the committed catalog, loses its storage. Throws 23505.
  void load_index(bool checks_key_size = true);

 private:
  std::unique_ptr<Scan> open_scan(const ScanRange& range) const;
  bool is_storage_dropped() const;
  [[noreturn]] void throw_duplicate(std::string_view key, std::string_view value) const;

  TransactionContext& context_;
  Visibility& visibility_;
  RowReader& reader_;
  const catalog::Table& table_;
  const catalog::Index& index_;
  const SnapshotPtr snapshot_;
  BuildProgress& progress_;
  const bool has_own_rows_;
};

}  // namespace walshift::transaction
