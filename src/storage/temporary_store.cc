#include "storage/temporary_store.h"

#include <rocksdb/convenience.h>

#include "storage/rocksdb_adapter.h"

namespace walshift::storage {

TemporaryStore::TemporaryStore(Path directory) : directory_(std::move(directory)) {
  std::error_code ignored_error;  // Opening reports the failure.
  std::filesystem::create_directories(directory_, ignored_error);
  reservation_.force_add_bytes(std::min(get_work_memory_limit() / 4, size_t{192} << 20));
  rocksdb::DB* database = nullptr;
  throw_on_failure(
      rocksdb::DB::Open(make_temporary_options(reservation_.get_size()), directory_, &database),
      "open");
  database_.reset(database);
}

TemporaryStore::~TemporaryStore() {
  database_.reset();
  std::error_code ignored_error;
  std::filesystem::remove_all(directory_, ignored_error);
}

void TemporaryStore::put_items(std::span<const Item> items) {
  rocksdb::WriteBatch batch;
  std::string encoded;
  for (const auto& [key, value] : items) {
    encode_versioned_value({kInvalidLsn, value}, encoded);
    throw_on_failure(batch.Put(key, encoded), "write");
  }
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  throw_on_failure(database_->Write(options, &batch), "write");
}

void TemporaryStore::erase_range(const KeyRange& range) {
  const rocksdb::Slice begin = range.begin;
  const rocksdb::Slice end = range.end;
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  rocksdb::ColumnFamilyHandle* family = database_->DefaultColumnFamily();
  throw_on_failure(database_->DeleteRange(options, family, begin, end), "write");
  throw_on_failure(rocksdb::DeleteFilesInRange(database_.get(), family, &begin, &end, false),
                   "write");
}

bool TemporaryStore::read_value(std::string_view key, std::string& value) const {
  if (!read_stored_value(*database_, nullptr, key, value)) {
    return false;
  }
  value.erase(0, value.size() - decode_versioned_value(value).bytes.size());
  return true;
}

std::unique_ptr<Iterator> TemporaryStore::create_iterator(KeyRange range,
                                                          Direction direction) const {
  std::shared_ptr<const rocksdb::Snapshot> snapshot(
      database_->GetSnapshot(),
      [this](const rocksdb::Snapshot* unused) { database_->ReleaseSnapshot(unused); });
  return create_stored_iterator(*database_, std::move(snapshot), std::move(range), direction);
}

}  // namespace walshift::storage
