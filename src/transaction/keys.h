#pragma once

#include <string>
#include <string_view>

#include "transaction/scan.h"

// How tables map to the store. Each key starts with a varint storage id:
//
//   row                 table id, primary key or row id       -> row
//   unique index entry  index id, columns (none null)         -> primary key or row id
//   other index entry   index id, columns, primary key/row id -> empty
//   index change log    log id, key and value of an entry     -> value of that entry
//   system key          0, SystemKey, big-endian number       -> see SystemKey
namespace walshift::transaction {

enum class SystemKey : char {
  kCatalogHistory = 'h',   // catalog::History::encode
  kCatalogChanges = 'c',   // By commit LSN: the changes that followed kCatalogHistory.
  kCounter = 's',          // By counter id: the end of the reserved range.
  kStatistics = 't',       // By storage id: catalog::encode_statistics.
  kOpenTransaction = 'b',  // By begin LSN: what the chunks of a transaction have changed.
  kStagedMutation = 'p',   // By begin LSN, followed by a key: see overlay.h.
  kOverlay = 'o',          // By commit LSN: an Overlay.
  kXidSnapshot = 'x',      // See apply/xid_tracker.h.
  kEndedXid = 'e',         // See apply/xid_tracker.h.
  kValue = 'v',            // By storage id, followed by a term and a number: an external value.
  kValueUsage = 'u',       // This and the next four belong to ValueReclaimer.
  kValueQueue = 'q',
  kValueQueueState = 'r',
  kChunkValues = 'm',
  kOpenValues = 'n',
  kBackfilledStorage = 'f',  // By storage id: see ValueReclaimer::retain_storage.
  kLoad = 'i',               // By storage id: see apply/load_tracker.h.
  kInsertedBlocks = 'j',     // By begin LSN: see apply/block_inserter.h.
  kSampledCommitTime = 'k',  // See record/commit_time.h.
  kSpillLock = 'w',          // See spilled_locks.h. Only in the lock table.
  kObjectLock = 'l',         // By object id. Only in the lock table.
  kAdvisoryLock = 'a',       // By AdvisoryKey. Only in the lock table.
};

std::string make_system_key(SystemKey kind, uint64_t number = 0);
std::string make_storage_prefix(catalog::StorageId storage_id);
catalog::StorageId get_storage_id(std::string_view key);

// `values` is a whole row, and `index` has no expressions. For the primary key, the result is the
// row's key.
std::string make_index_key(const catalog::Table& table, const catalog::Index& index,
                           const RowValues& values);
std::string make_row_id_key(const catalog::Table& table, int64_t row_id);

inline bool is_primary_key(const catalog::Index& index) { return index.storage_id == 0; }

// True if a foreign key can reference `index`.
inline bool is_referenceable(const catalog::Index& index) {
  return index.is_unique && !index.has_expressions();
}

// An entry of a secondary index. The key is empty for a row that a partial index excludes.
struct IndexEntry {
  std::string key;
  std::string value;

  bool is_unique() const { return !value.empty(); }
  bool operator==(const IndexEntry&) const = default;
};

IndexEntry make_index_entry(const catalog::Table& table, const catalog::Index& index,
                            const RowValues& values, std::string_view row_key,
                            IndexEvaluator* evaluator);

// Returns nullopt if `values` makes the expressions of `index` fail. An invalid index has no entry
// for such a row. A valid one can have an entry from a release that accepted more input. Errors
// that a retry could avoid are rethrown.
std::optional<IndexEntry> try_make_index_entry(const catalog::Table& table,
                                               const catalog::Index& index, const RowValues& values,
                                               std::string_view row_key, IndexEvaluator* evaluator);

// These convert between an entry of `index` and its record in the change log of that index.
IndexEntry make_log_entry(const catalog::Index& index, const IndexEntry& entry);
IndexEntry decode_log_entry(const catalog::Index& index, std::string_view key,
                            std::string_view value);

// The store keeps some keys in memory, and copies them many times.
inline constexpr size_t kMaxKeySize = size_t{64} << 10;

// Throws 54000 if `key` exceeds kMaxKeySize. Earlier releases had no limit, so `key` is exempt if
// one of the `stored_keys` of its row exceeds it too.
void check_key_size(std::string_view key, std::initializer_list<std::string_view> stored_keys);

// Returns the key that `values` occupies in the unique `index`, or nullopt if the row can conflict
// with no other.
std::optional<std::string> make_unique_key(const catalog::Table& table, const catalog::Index& index,
                                           const RowValues& values, IndexEvaluator* evaluator);

std::string get_indexed_row_key(const catalog::Table& table, const catalog::Index& index,
                                std::string_view entry_key, std::string_view entry_value);

// Sets the `values` that an entry of the secondary `index` has, with the primary key, except
// `unused_columns`. Requires types::can_decode_key for the columns that are used.
void decode_key_columns(const catalog::Table& table, const catalog::Index& index,
                        std::string_view entry_key, std::string_view entry_value,
                        types::ColumnMask unused_columns, RowValues& values);

storage::KeyRange make_key_range(const catalog::Table& table, const ScanRange& range);

}  // namespace walshift::transaction
