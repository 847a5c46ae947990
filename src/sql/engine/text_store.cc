#include "sql/engine/text_store.h"

#include <bit>
#include <map>
#include <vector>

#include "common/crypto.h"
#include "common/memory_budget.h"
#include "common/mutex.h"
#include "runtime/task.h"
#include "transaction/spill_directory.h"

namespace walshift::sql {

// A temporary file that is allocated in powers of two. Thread-safe.
class TextStore::ExtentFile {
 public:
  explicit ExtentFile(transaction::SpillDirectory& directory)
      : directory_(directory), file_(directory.create_file()) {}
  ~ExtentFile() { directory_.discard_file(std::move(file_)); }

  File& get_file() { return file_; }

  uint64_t allocate_extent(size_t size) {
    const LockGuard lock(mutex_);
    std::vector<uint64_t>& offsets = free_offsets_[std::bit_ceil(size)];
    if (offsets.empty()) {
      return std::exchange(end_offset_, end_offset_ + std::bit_ceil(size));
    }
    const uint64_t offset = offsets.back();
    offsets.pop_back();
    return offset;
  }

  void free_extent(uint64_t offset, size_t size) {
    const LockGuard lock(mutex_);
    free_offsets_[std::bit_ceil(size)].push_back(offset);
  }

 private:
  transaction::SpillDirectory& directory_;
  File file_;
  Mutex mutex_;
  std::map<size_t, std::vector<uint64_t>> free_offsets_ GUARDED_BY(mutex_);  // By extent size.
  uint64_t end_offset_ GUARDED_BY(mutex_) = 0;
};

class TextStore::Entry {
 public:
  Entry(TextStore& store, std::string digest, size_t size)
      : store_(store), digest_(std::move(digest)), size_(size) {}

  ~Entry() {
    if (file_) {
      file_->free_extent(offset_, size_);
    }
    const LockGuard lock(store_.mutex_);
    store_.memory_size_ -= is_in_memory_ ? size_ : 0;
    // Another session may have added the text again.
    if (store_.entries_by_digest_[digest_].expired()) {
      store_.entries_by_digest_.erase(digest_);
    }
  }

 private:
  friend class TextStore;

  TextStore& store_;
  const std::string digest_;
  const size_t size_;
  bool is_in_memory_ = false;
  std::string text_;
  std::shared_ptr<ExtentFile> file_;
  uint64_t offset_ = 0;
};

TextStore::EntryPtr TextStore::add_text(std::string_view text,
                                        transaction::SpillDirectory& directory) {
  const std::string digest = compute_sha256(text);
  UniqueLock lock(mutex_);
  if (EntryPtr entry = entries_by_digest_[digest].lock()) {
    return entry;
  }
  const auto entry = std::make_shared<Entry>(*this, digest, text.size());
  entry->is_in_memory_ = memory_size_ + text.size() <= get_memory_budget() / 32;
  memory_size_ += entry->is_in_memory_ ? text.size() : 0;
  lock.unlock();
  if (entry->is_in_memory_) {
    entry->text_ = text;
  } else {
    runtime::run_blocking([&] { write_to_file(text, *entry, directory); });
  }
  const LockGuard guard(mutex_);
  entries_by_digest_[digest] = entry;
  return entry;
}

void TextStore::write_to_file(std::string_view text, Entry& entry,
                              transaction::SpillDirectory& directory) {
  directory.check_disk_space(text.size());
  UniqueLock lock(file_mutex_);
  std::shared_ptr<ExtentFile> file = file_.lock();
  if (!file) {
    file_ = file = std::make_shared<ExtentFile>(directory);
  }
  lock.unlock();
  entry.offset_ = file->allocate_extent(text.size());
  entry.file_ = file;
  file->get_file().write_at(entry.offset_, text);
}

std::string TextStore::read_text(const Entry& entry) {
  if (entry.is_in_memory_) {
    return entry.text_;
  }
  std::string text(entry.size_, '\0');
  runtime::run_blocking(
      [&] { entry.file_->get_file().read_at(entry.offset_, text.data(), text.size()); });
  if (compute_sha256(text) != entry.digest_) {
    throw Error(sql_state::kDataCorrupted,
                "the temporary file of prepared statements is corrupt at offset {}", entry.offset_);
  }
  return text;
}

}  // namespace walshift::sql
