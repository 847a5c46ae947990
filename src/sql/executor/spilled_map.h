#pragma once

#include <absl/container/btree_map.h>

#include "sql/executor/execution.h"
#include "storage/temporary_store.h"
#include "transaction/spill_directory.h"

namespace walshift::sql {

// A map of byte strings in the node's temporary index. The const methods are thread-safe.
class SpilledMap {
 public:
  // Blocks the thread.
  explicit SpilledMap(transaction::SpillDirectory& directory);
  SpilledMap(const SpilledMap&) = delete;
  SpilledMap& operator=(const SpilledMap&) = delete;
  ~SpilledMap();

  bool read_value(std::string_view key, std::string& value) const;
  void put_value(std::string_view key, std::string_view value);

 private:
  void write_batch();

  transaction::SpillDirectory& directory_;
  const std::string prefix_;
  std::shared_ptr<storage::TemporaryStore> store_;
  std::string max_stored_key_;
  absl::btree_map<std::string, std::string, std::less<>> batch_;  // Not in store_ yet.
  size_t batch_size_ = 0;
};

std::unique_ptr<SpilledMap> make_spilled_map(Execution& execution);

}  // namespace walshift::sql
