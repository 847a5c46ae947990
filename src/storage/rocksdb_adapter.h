#pragma once

#include <rocksdb/db.h>

#include "storage/batch.h"

// Private to the storage module: how it configures RocksDB and represents values in it.
namespace walshift::storage {

// Uses half of the store's memory with two memtables. The other half is the CacheBudget.
rocksdb::Options make_rocksdb_options(const StoreOptions& options);
rocksdb::Options make_read_only_options();
rocksdb::Options make_temporary_options(size_t memory_size);
std::shared_ptr<rocksdb::MergeOperator> make_merge_operator(PatchFunction apply_patch);

// These run on the I/O pool if they need the disk. read_stored_value returns false if `key` is
// absent.
bool read_stored_value(rocksdb::DB& database, const rocksdb::Snapshot* snapshot,
                       std::string_view key, std::string& value);
std::unique_ptr<Iterator> create_stored_iterator(rocksdb::DB& database, SnapshotPtr snapshot,
                                                 KeyRange range, Direction direction);

// Returns the oldest state that a present or future snapshot can have.
Sequence find_oldest_sequence(rocksdb::DB& database);

// Returns the applied LSN of the table files. Blocks the thread.
Lsn read_flushed_lsn(rocksdb::DB& database);

// Sets `size` to the approximate bytes of `range` in files and memtables. Blocks the thread.
rocksdb::Status estimate_stored_size(rocksdb::DB& database, const KeyRange& range, uint64_t& size);

// A failed merge, which may fail on every node, has the same code and subcode as a corrupt file.
bool is_failed_merge(const rocksdb::Status& status);

// Throws 53100, XX001 or 58030 unless `status` is OK.
void throw_on_failure(const rocksdb::Status& status, std::string_view operation);

// Like throw_on_failure, for a store in use. Also records a corrupt file (damage.h).
void check_status(const rocksdb::Status& status, std::string_view operation);

// check_status if `database` is a Store's, and throw_on_failure if it is a TemporaryStore's.
void check_read_status(rocksdb::DB& database, const rocksdb::Status& status,
                       std::string_view operation);

// A stored value or merge operand is a varint LSN followed by the bytes. Replaces `output`.
void encode_versioned_value(VersionedValue value, std::string& output);
VersionedValue decode_versioned_value(std::string_view encoded);

// Folds patches into a stored value.
class ValuePatcher {
 public:
  explicit ValuePatcher(PatchFunction apply_patch) : apply_patch_(apply_patch) {}
  void patch_value(std::string& encoded, VersionedValue patch);

  // An empty `encoded` is an absent key.
  void apply_mutation(std::string& encoded, const Mutation& mutation);

 private:
  PatchFunction apply_patch_;
  std::string buffer_;
};

}  // namespace walshift::storage
