#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <string>

#include "storage/store.h"
#include "transaction/spill_directory.h"

namespace walshift::decoding {

// The earlier versions of rows, by key. It moves them to disk above a fixed size. Not thread-safe.
// `spill_directory` must outlive it.
class UndoIndex {
 public:
  explicit UndoIndex(transaction::SpillDirectory& spill_directory)
      : spill_directory_(spill_directory) {}
  UndoIndex(const UndoIndex&) = delete;
  UndoIndex& operator=(const UndoIndex&) = delete;
  ~UndoIndex();

  // Has no effect if `key` has a version. `row` is nullopt if the row did not exist.
  void add_version(std::string_view key, std::optional<std::string_view> row);

  // Returns the rows of `current_rows`, which covers `range`, with each added version in place of
  // the current one. No version may be added while the iterator exists.
  std::unique_ptr<storage::Iterator> undo_changes(std::unique_ptr<storage::Iterator> current_rows,
                                                  const storage::KeyRange& range);

 private:
  void spill_versions();

  transaction::SpillDirectory& spill_directory_;
  // A value is empty for a missing row, and otherwise one byte and the row.
  absl::btree_map<std::string, std::string> versions_;
  size_t memory_size_ = 0;
  std::shared_ptr<storage::TemporaryStore> spilled_versions_;
  std::string prefix_;  // Of the keys in spilled_versions_.
};

}  // namespace walshift::decoding
