#include "sql/executor/spilled_map.h"

#include "runtime/task.h"
#include "transaction/database.h"
#include "transaction/spill_index.h"

namespace walshift::sql {

SpilledMap::SpilledMap(transaction::SpillDirectory& directory)
    : directory_(directory),
      prefix_(transaction::allocate_index_prefix(directory)),
      store_(directory.acquire_index()) {}

SpilledMap::~SpilledMap() {
  directory_.release_index(std::move(store_), storage::make_prefix_range(prefix_));
}

bool SpilledMap::read_value(std::string_view key, std::string& value) const {
  if (const auto entry = batch_.find(key); entry != batch_.end()) {
    value = entry->second;
    return true;
  }
  return key <= max_stored_key_ && store_->read_value(std::string(prefix_).append(key), value);
}

void SpilledMap::put_value(std::string_view key, std::string_view value) {
  constexpr size_t kMaxBatchSize = size_t{256} << 10;
  batch_[std::string(key)] = value;
  batch_size_ += 2 * sizeof(std::string) + key.size() + value.size();
  if (batch_size_ >= kMaxBatchSize) {
    runtime::run_blocking([this] { write_batch(); });
  }
}

void SpilledMap::write_batch() {
  directory_.check_disk_space(batch_size_);
  std::vector<storage::TemporaryStore::Item> items;
  for (const auto& [key, value] : batch_) {
    items.emplace_back(prefix_ + key, value);
  }
  store_->put_items(items);
  max_stored_key_ = std::max(max_stored_key_, batch_.rbegin()->first);
  batch_.clear();
  batch_size_ = 0;
}

std::unique_ptr<SpilledMap> make_spilled_map(Execution& execution) {
  auto& directory = execution.get_transaction().get_database().get_spill_directory();
  std::unique_ptr<SpilledMap> map;
  runtime::run_blocking([&] { map = std::make_unique<SpilledMap>(directory); });
  return map;
}

}  // namespace walshift::sql
