#include "storage/memtable.h"

#include <rocksdb/version.h>

#include "storage/memtable_tree.h"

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
  TreeMemtable(const KeyComparator& comparator, rocksdb::Allocator* allocator)
      : MemTableRep(allocator), comparator_(comparator), tree_(comparator) {}

  void Insert(rocksdb::KeyHandle handle) override {
    tree_.insert_entry(static_cast<MemtableTree::Entry>(handle));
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

  const KeyComparator& comparator_;
  MemtableTree tree_;
};

class TreeMemtableFactory final : public rocksdb::MemTableRepFactory {
 public:
  const char* Name() const override { return "walshift.tree"; }

  using MemTableRepFactory::CreateMemTableRep;
  rocksdb::MemTableRep* CreateMemTableRep(const rocksdb::MemTableRep::KeyComparator& comparator,
                                          rocksdb::Allocator* allocator,
                                          const rocksdb::SliceTransform*,
                                          rocksdb::Logger*) override {
    return new TreeMemtable(comparator, allocator);
  }
};

}  // namespace

std::shared_ptr<rocksdb::MemTableRepFactory> make_memtable_factory() {
  return std::make_shared<TreeMemtableFactory>();
}

}  // namespace walshift::storage
