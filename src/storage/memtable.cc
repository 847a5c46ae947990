#include "storage/memtable.h"

#include <rocksdb/version.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <utility>

#include "common/check.h"

static_assert(ROCKSDB_MAJOR == 7 && ROCKSDB_MINOR == 8,
              "SelfFreeingIterator, TreeMemtable::Get and attached entries rely on internals of "
              "RocksDB 7.8; compare "
              "them with db/memtable.cc and db/lookup_key.h of the new version");

namespace walshift::storage {
namespace {

thread_local uint64_t measured_size = 0;  // By ApproximateNumEntries.

constexpr int64_t kUnknownCount = -1;

// Aborts if a whole forward scan, as by a flush, does not find `entry_count` entries. The WAL then
// still has those that the tree has lost.
class TreeIterator : public rocksdb::MemTableRep::Iterator {
 public:
  TreeIterator(const MemtableTree& tree, int64_t entry_count)
      : cursor_(tree), entry_count_(entry_count) {}

  bool Valid() const override { return cursor_.is_valid(); }
  const char* key() const override { return cursor_.get_entry(); }
  void Next() override {
    cursor_.move_forward();
    if (remaining_count_ != kUnknownCount) {
      WALSHIFT_CHECK((--remaining_count_ > 0) == cursor_.is_valid());
    }
  }
  void Prev() override { end_scan().move_backward(); }
  void Seek(const rocksdb::Slice& key, const char*) override { end_scan().seek_at_or_after(key); }
  void SeekForPrev(const rocksdb::Slice& key, const char*) override {
    end_scan().seek_at_or_before(key);
  }
  void SeekToFirst() override {
    cursor_.seek_to_first();
    remaining_count_ = entry_count_;
  }
  void SeekToLast() override { end_scan().seek_to_last(); }

 private:
  MemtableTree::Cursor& end_scan() {
    remaining_count_ = kUnknownCount;
    return cursor_;
  }

  MemtableTree::Cursor cursor_;
  const int64_t entry_count_;
  int64_t remaining_count_ = kUnknownCount;  // Including the current entry.
};

// RocksDB only calls the destructor of an iterator that it expects in its Arena, a class that the
// public headers omit. This one is on the heap, and the thread's next destruction frees it.
class SelfFreeingIterator final : public TreeIterator {
 public:
  using TreeIterator::TreeIterator;

  ~SelfFreeingIterator() override {
    struct Deallocator {
      void operator()(void* storage) const { ::operator delete(storage); }
    };
    thread_local std::unique_ptr<void, Deallocator> unused_storage;
    unused_storage.reset(this);
  }
};

class TreeMemtable final : public rocksdb::MemTableRep {
 public:
  TreeMemtable(MemtableFactory& factory, const KeyComparator& comparator,
               rocksdb::Allocator* allocator)
      : MemTableRep(allocator), factory_(factory), comparator_(comparator), tree_(comparator) {}

  void Insert(rocksdb::KeyHandle handle) override {
    tree_.insert_entry(static_cast<MemtableTree::Entry>(handle));
    entry_count_ += 1 + factory_.insert_attached_entries(*this, tree_);
  }

  void MarkReadOnly() override { final_entry_count_ = static_cast<int64_t>(entry_count_); }

  bool Contains(const char* key) const override {
    const MemtableTree::Cursor cursor = seek_entry(key);
    return cursor.is_valid() && comparator_(cursor.get_entry(), key) == 0;
  }

  void Get(const rocksdb::LookupKey& key, void* argument,
           bool (*visit_entry)(void*, const char*)) override {
    // The public headers omit LookupKey. Its first member points to the key in an entry's format.
    MemtableTree::Cursor cursor = seek_entry(*reinterpret_cast<const MemtableTree::Entry*>(&key));
    while (cursor.is_valid() && visit_entry(argument, cursor.get_entry())) {
      cursor.move_forward();
    }
  }

  uint64_t ApproximateNumEntries(const rocksdb::Slice& begin, const rocksdb::Slice& end) override {
    uint64_t entry_count = 0;
    MemtableTree::Cursor cursor(tree_);
    for (cursor.seek_at_or_after(begin);
         cursor.is_valid() && comparator_(cursor.get_entry(), end) < 0; cursor.move_forward()) {
      const rocksdb::Slice key = MemtableTree::get_internal_key(cursor.get_entry());
      measured_size += key.size() + rocksdb::GetLengthPrefixedSlice(key.data() + key.size()).size();
      ++entry_count;
    }
    return entry_count;
  }

  size_t ApproximateMemoryUsage() override { return tree_.get_memory_size(); }

  Iterator* GetIterator(rocksdb::Arena* arena) override {
    return arena != nullptr ? new SelfFreeingIterator(tree_, final_entry_count_)
                            : new TreeIterator(tree_, final_entry_count_);
  }

 private:
  MemtableTree::Cursor seek_entry(MemtableTree::Entry target) const {
    MemtableTree::Cursor cursor(tree_);
    cursor.seek_at_or_after(MemtableTree::get_internal_key(target));
    return cursor;
  }

  MemtableFactory& factory_;
  const KeyComparator& comparator_;
  MemtableTree tree_;
  size_t entry_count_ = 0;
  std::atomic<int64_t> final_entry_count_ = kUnknownCount;
};

}  // namespace

rocksdb::MemTableRep* MemtableFactory::CreateMemTableRep(
    const rocksdb::MemTableRep::KeyComparator& comparator, rocksdb::Allocator* allocator,
    const rocksdb::SliceTransform*, rocksdb::Logger*) {
  return new TreeMemtable(*this, comparator, allocator);
}

void MemtableFactory::attach_entries(const EntryEncoder* entries, ForkJoinPool* pool) {
  attached_entries_ = entries;
  pool_ = pool;
}

size_t MemtableFactory::insert_attached_entries(rocksdb::MemTableRep& memtable,
                                                MemtableTree& tree) {
  constexpr size_t kJobEntryCount = 512;
  const EntryEncoder* encoder = std::exchange(attached_entries_, nullptr);
  if (encoder == nullptr || encoder->get_offsets().empty()) {
    return 0;
  }
  char* bytes = nullptr;
  memtable.Allocate(encoder->get_bytes().size(), &bytes);
  std::ranges::copy(encoder->get_bytes(), bytes);
  entries_.clear();
  for (const size_t offset : encoder->get_offsets()) {
    entries_.push_back(bytes + offset);
  }
  if (pool_ == nullptr) {
    tree.insert_entries(entries_);
    return entries_.size();
  }
  std::deque<std::vector<MemtableTree::Entry>> remaining_entries;  // Of each job.
  for (std::span entries(entries_); !entries.empty();) {
    const std::span part = entries.first(std::min(entries.size(), kJobEntryCount));
    pool_->submit_job(
        [&tree, part, &output = remaining_entries.emplace_back()](size_t thread_index) {
          tree.insert_entries_concurrently(part, thread_index, output);
        });
    entries = entries.subspan(part.size());
  }
  pool_->wait_for_jobs();
  for (const std::vector<MemtableTree::Entry>& entries : remaining_entries) {
    tree.insert_entries(entries);
  }
  return entries_.size();
}

uint64_t measure_memtable_range(rocksdb::DB& database, const rocksdb::Range& range) {
  uint64_t unused_count = 0;
  uint64_t unused_size = 0;
  measured_size = 0;
  database.GetApproximateMemTableStats(range, &unused_count, &unused_size);
  return measured_size;
}

}  // namespace walshift::storage
