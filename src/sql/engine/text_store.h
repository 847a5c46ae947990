#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <string_view>

#include "common/mutex.h"

namespace walshift::transaction {
class SpillDirectory;
}

namespace walshift::sql {

// The texts of all sessions' prepared statements. Equal texts share an entry. Those that do not fit
// in 1/32 of the memory budget are in a temporary file. Thread-safe. Must outlive its entries.
class TextStore {
 public:
  class Entry;
  using EntryPtr = std::shared_ptr<const Entry>;

  // `directory` must be the same in each call, and outlive the entries. Both can wait for the disk
  // and throw its errors.
  EntryPtr add_text(std::string_view text, transaction::SpillDirectory& directory);
  static std::string read_text(const Entry& entry);

 private:
  class ExtentFile;

  void write_to_file(std::string_view text, Entry& entry, transaction::SpillDirectory& directory);

  Mutex mutex_;
  absl::flat_hash_map<std::string, std::weak_ptr<const Entry>> entries_by_digest_
      GUARDED_BY(mutex_);
  size_t memory_size_ GUARDED_BY(mutex_) = 0;

  Mutex file_mutex_;  // Held while the file is created.
  std::weak_ptr<ExtentFile> file_ GUARDED_BY(file_mutex_);
};

}  // namespace walshift::sql
