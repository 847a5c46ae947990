#pragma once

#include <map>
#include <set>

#include "catalog/catalog.h"
#include "common/memory_budget.h"
#include "common/mutex.h"
#include "storage/store.h"
#include "transaction/counters.h"
#include "transaction/write.h"

namespace walshift::transaction {

class Database;

enum class CommitAction { kPreserveRows, kDeleteRows, kDrop };

// The definitions, rows and sequence values of one session's temporary tables, in work memory.
// Nothing of them reaches the WAL or the store. The methods that read rows are thread-safe.
class TemporaryTables {
 public:
  explicit TemporaryTables(const Database& database) : database_(database) {}
  TemporaryTables(const TemporaryTables&) = delete;
  ~TemporaryTables();

  // True if a column of another instance than `own_tables`, which can be null, has the enum or
  // domain `type_oid`. Thread-safe. An exclusive lock on the type prevents new uses.
  static bool is_type_used(const Database& database, Oid type_oid,
                           const TemporaryTables* own_tables);

  // True if `change` creates, replaces or drops a temporary object of `catalog`.
  static bool is_temporary_change(const catalog::Change& change, const catalog::Catalog& catalog);

  // Returns `base` with the committed temporary objects. Drops each column whose enum or domain
  // another session has dropped.
  catalog::CatalogPtr extend_catalog(const catalog::CatalogPtr& base);
  bool is_empty() const { return definitions_.empty(); }
  // Returns the OIDs that can belong to temporary objects, including uncommitted ones.
  const std::set<Oid>& get_oids() const { return oids_; }

  void register_change(const catalog::Change& change);
  void register_storage(catalog::StorageId storage_id);
  void register_storage(const catalog::Table& table);
  void set_commit_action(Oid table_oid, CommitAction action) { actions_[table_oid] = action; }

  // Returns false unless the key of `write` is in registered storage. Throws 53200.
  bool try_add_write(const Write& write);
  // Counts the uncommitted writes. A reader passes a `write_count`, as for a WriteSet.
  size_t get_write_count() const { return written_entries_.size(); }
  void truncate_writes(size_t write_count);

  bool read_value(std::string_view key, size_t write_count, std::string& value) const;
  bool has_later_write(std::string_view key, size_t write_count) const;
  // The result is invalid after the transaction's end.
  std::unique_ptr<storage::Iterator> create_iterator(storage::KeyRange range,
                                                     storage::Direction direction,
                                                     size_t write_count) const;

  CounterPosition& get_position(const catalog::Sequence& sequence);

  // `catalog` is the transaction's, or null if it has no changes.
  void commit_changes(const catalog::CatalogPtr& catalog) noexcept;
  void rollback_changes() noexcept;

 private:
  class Iterator;

  struct Version {
    size_t write_number;  // From 1, or 0 if it is committed.
    std::optional<std::string> value;
  };
  // An entry stays until the transaction's end, so that iterators remain valid.
  using Entries = std::map<std::string, std::vector<Version>, std::less<>>;

  static const std::string* find_value(const Entries::value_type& entry, size_t write_count);
  void release_version(std::string_view key, const Version& version);
  void erase_empty_entries();
  void erase_rows(catalog::StorageId storage_id);
  void copy_definitions(const catalog::Catalog& catalog, const std::set<Oid>& dropped_table_oids);
  void erase_unused_state();
  void publish_used_types();

  const Database& database_;
  std::set<Oid> type_oids_;  // Of the columns of registered tables.
  std::vector<catalog::Change> definitions_;
  std::set<Oid> oids_;
  std::map<Oid, CommitAction> actions_;
  catalog::CatalogPtr base_catalog_;
  catalog::CatalogPtr extended_catalog_;
  uint64_t checked_version_ = 0;  // Of the newest base.
  bool has_registered_change_ = false;

  std::set<catalog::StorageId> storage_ids_;
  std::map<Oid, CounterPosition> positions_;  // By Sequence::counter_id.
  mutable Mutex mutex_;  // Protects `entries_` from writes while a parallel worker reads.
  Entries entries_;
  std::vector<Entries::iterator> written_entries_;
  std::set<std::string_view> emptied_keys_;  // Of entries whose last version was rolled back.
  MemoryReservation memory_;
};

}  // namespace walshift::transaction
