#include "sql/system/column_index.h"

#include <algorithm>
#include <array>

#include "common/mutex.h"
#include "runtime/task.h"

namespace walshift::sql::system {
namespace {

// Old snapshots and uncommitted schema changes have catalogs of their own.
constexpr size_t kCacheSize = 8;

Mutex cache_mutex;
// The most recently used one is first.
std::array<std::shared_ptr<const ColumnIndex>, kCacheSize> cache GUARDED_BY(cache_mutex);

}  // namespace

ColumnIndex::ColumnIndex(const catalog::Catalog& catalog)
    : catalog_instance_id_(catalog.get_instance_id()) {
  Oid first_oid = UINT32_MAX;
  for (const auto& [oid, table] : catalog.list_tables()) {
    runtime::yield_if_due();
    tables_.push_back({oid, first_oid -= table->columns.size()});
  }
  for (const auto& [oid, sequence] : catalog.list_sequences()) {
    runtime::yield_if_due();
    sequence_oids_.try_emplace({sequence->owner_table_oid, sequence->owner_column}, oid);
  }
}

std::shared_ptr<const ColumnIndex> ColumnIndex::get_for_catalog(const catalog::Catalog& catalog) {
  {
    const LockGuard lock(cache_mutex);
    const auto entry = std::ranges::find_if(cache, [&](const auto& index) {
      return index != nullptr && index->catalog_instance_id_ == catalog.get_instance_id();
    });
    if (entry != cache.end()) {
      std::rotate(cache.begin(), entry, entry + 1);
      return cache.front();
    }
  }
  auto index = std::make_shared<const ColumnIndex>(catalog);
  const LockGuard lock(cache_mutex);
  std::shift_right(cache.begin(), cache.end(), 1);
  return cache.front() = std::move(index);
}

Oid ColumnIndex::get_column_oid(Oid table_oid, catalog::AttributeNumber column) const {
  const auto table = std::ranges::lower_bound(tables_, table_oid, {}, &TableEntry::table_oid);
  return table->first_column_oid + column - 1;
}

std::pair<Oid, catalog::AttributeNumber> ColumnIndex::find_column(Oid column_oid) const {
  const auto table =
      std::ranges::lower_bound(tables_, column_oid, std::greater(), &TableEntry::first_column_oid);
  if (table == tables_.end() || column_oid == UINT32_MAX) {
    return {kInvalidOid, 0};
  }
  return {table->table_oid, column_oid - table->first_column_oid + 1};
}

Oid ColumnIndex::find_owned_sequence(Oid table_oid, catalog::AttributeNumber column) const {
  const auto entry = sequence_oids_.find({table_oid, column});
  return entry != sequence_oids_.end() ? entry->second : kInvalidOid;
}

}  // namespace walshift::sql::system
