#include "storage/memtable.h"

#include <rocksdb/version.h>

static_assert(ROCKSDB_MAJOR == 7 && ROCKSDB_MINOR == 8,
              "SelfFreeingIterator and TreeMemtable::Get rely on internals of RocksDB 7.8; compare "
              "them with db/memtable.cc and db/lookup_key.h of the new version");

namespace walshift::storage {
namespace {

class TreeIterator : public rocksdb::MemTableRep::Iterator {
 public:
  explicit TreeIterator(const MemtableTree& tree) : cursor_(tree) {}

  bool Valid() const override { return cursor_.is_valid(); }
  const char* key() const override { return cursor_.get_entry(); }
  void Next() override { cursor_.move_forward(); }
  void Prev() override { cursor_.move_backward(); }
  void Seek(const rocksdb::Slice& key, const char*) override { cursor_.seek_at_or_after(key); }
  void SeekForPrev(const rocksdb::Slice& key, const char*) override {
    cursor_.seek_at_or_before(key);
  }
  void SeekToFirst() override { cursor_.seek_to_first(); }
  void SeekToLast() override { cursor_.seek_to_last(); }

 private:
  MemtableTree::Cursor cursor_;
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
    factory_.add_entry(tree_, static_cast<MemtableTree::Entry>(handle));
  }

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
      ++entry_count;
    }
    return entry_count;
  }

  size_t ApproximateMemoryUsage() override { return tree_.get_memory_size(); }

  Iterator* GetIterator(rocksdb::Arena* arena) override {
    return arena != nullptr ? new SelfFreeingIterator(tree_) : new TreeIterator(tree_);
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
};

}  // namespace

rocksdb::MemTableRep* MemtableFactory::CreateMemTableRep(
    const rocksdb::MemTableRep::KeyComparator& comparator, rocksdb::Allocator* allocator,
    const rocksdb::SliceTransform*, rocksdb::Logger*) {
  return new TreeMemtable(*this, comparator, allocator);
}

void MemtableFactory::expect_sorted_entries(size_t count, ForkJoinPool* pool) {
  pool_ = pool;
  expected_count_ = count;
  submitted_count_ = 0;
  entries_.clear();
  entries_.reserve(count);  // Jobs point into it.
}

void MemtableFactory::add_entry(MemtableTree& tree, MemtableTree::Entry entry) {
  constexpr size_t kJobEntryCount = 512;
  if (entries_.size() == expected_count_) {
    return tree.insert_entry(entry);
  }
  entries_.push_back(entry);
  if (entries_.size() < expected_count_) {
    if (pool_ != nullptr && entries_.size() - submitted_count_ == kJobEntryCount) {
      submit_entries(tree);
    }
  } else if (pool_ == nullptr) {
    tree.insert_entries(entries_);
  } else {
    submit_entries(tree);
    pool_->wait_for_jobs();
    for (; !remaining_entries_.empty(); remaining_entries_.pop_front()) {
      tree.insert_entries(remaining_entries_.front());
    }
  }
}

void MemtableFactory::submit_entries(MemtableTree& tree) {
  pool_->submit_job([&tree, &remaining_entries = remaining_entries_.emplace_back(),
                     entries = std::span(entries_).subspan(submitted_count_)](size_t thread_index) {
    tree.insert_entries_concurrently(entries, thread_index, remaining_entries);
  });
  submitted_count_ = entries_.size();
}

}  // namespace walshift::storage
