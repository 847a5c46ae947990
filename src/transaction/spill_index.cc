#include "transaction/spill_index.h"

#include <algorithm>

#include "common/bytes.h"
#include "common/checksum.h"
#include "transaction/index_write_buffer.h"
#include "transaction/keys.h"

namespace walshift::transaction {
namespace {

constexpr size_t kBlockSize = 4096;
// Keys in random order rarely have this many above the maximum, so their lookups read no block.
constexpr size_t kMinPackedItemCount = 8;

// A block is a sequence of these.
struct BlockItem {
  static BlockItem decode(ByteReader& reader) {
    return {reader.read_string(), reader.read_string()};
  }

  std::string_view key;
  std::string_view value;
};

// Encodes and removes the first of `items`. Returns the last key of `block`.
std::string_view pack_block(std::span<const SpillIndex::Item>& items, std::string& block) {
  std::string_view last_key;
  for (ByteWriter writer(block); !items.empty() && block.size() < kBlockSize;
       items = items.subspan(1)) {
    last_key = items.front().first;
    writer.write_string(last_key);
    writer.write_string(items.front().second);
  }
  return last_key;
}

// Merges the single entries with the items of the blocks that lie in `range`.
class IndexIterator final : public storage::Iterator {
 public:
  IndexIterator(std::unique_ptr<Iterator> singles, std::unique_ptr<Iterator> blocks,
                size_t prefix_size, storage::KeyRange range, storage::Direction direction)
      : singles_(std::move(singles)),
        blocks_(std::move(blocks)),
        prefix_size_(prefix_size),
        range_(std::move(range)),
        is_forward_(direction == storage::Direction::kForward) {
    select_source();
  }

  bool is_valid() const override { return is_single_ || !items_.empty(); }
  std::string_view get_key() const override {
    return is_single_ ? singles_->get_key().substr(prefix_size_) : items_.back().key;
  }
  storage::VersionedValue get_value() const override {
    return {kInvalidLsn, is_single_ ? singles_->get_value().bytes : items_.back().value};
  }

  void advance() override {
    if (!items_.empty() && items_.back().key == get_key()) {
      items_.pop_back();
    }
    if (is_single_) {
      singles_->advance();
    }
    select_source();
  }

 private:
  void select_source() {
    for (; items_.empty() && blocks_->is_valid(); blocks_->advance()) {
      load_block();
    }
    is_single_ = singles_->is_valid();
    if (is_single_ && !items_.empty()) {
      is_single_ = is_forward_ ? get_key() <= items_.back().key : get_key() >= items_.back().key;
    }
  }

  void load_block() {
    block_ = blocks_->get_value().bytes;
    for (ByteReader reader(block_); !reader.is_at_end();) {
      if (const auto item = BlockItem::decode(reader);
          item.key >= range_.begin && item.key < range_.end) {
        items_.push_back(item);
      }
    }
    if (is_forward_) {
      std::ranges::reverse(items_);
    }
  }

  const std::unique_ptr<Iterator> singles_;
  const std::unique_ptr<Iterator> blocks_;
  const size_t prefix_size_;
  const storage::KeyRange range_;
  const bool is_forward_;
  std::string block_;
  std::vector<BlockItem> items_;  // The unvisited ones of block_. The next is the last.
  bool is_single_ = false;
};

}  // namespace

void SpillIndex::Bounds::add_items(std::span<const Item> items) {
  if (items.empty()) {
    return;
  }
  if (first_key.empty() || items.front().first < first_key) {
    first_key = items.front().first;
  }
  if (items.back().first > last_key) {
    last_key = items.back().first;
  }
}

std::string allocate_index_prefix(SpillDirectory& directory) {
  std::string prefix;
  ByteWriter(prefix).write_varint(directory.allocate_id());
  return prefix;
}

SpillIndex::SpillIndex(SpillDirectory& directory)
    : directory_(directory),
      prefix_(allocate_index_prefix(directory)),
      store_(directory.acquire_index()),
      buffer_(std::make_shared<IndexWriteBuffer>(*store_)) {}

SpillIndex::~SpillIndex() {
  directory_.release_index(std::move(store_), storage::make_prefix_range(prefix_));
}

// Returns how many of the last `items`, which share a storage id, belong in blocks.
size_t SpillIndex::count_packable_items(std::span<const Item> items) const {
  const auto& partitions = read_as_only_writer(partitions_);
  const auto found = partitions.find(get_storage_id(items.front().first));
  if (found == partitions.end() || reservation_.get_size() >= get_work_memory_limit() / 64) {
    return 0;
  }
  const std::string_view max_key =
      std::max(found->second.single_bounds.last_key, found->second.block_bounds.last_key);
  const size_t count = items.end() - std::ranges::upper_bound(items, max_key, {}, &Item::first);
  return count >= kMinPackedItemCount ? count : 0;
}

void SpillIndex::filter_single_items(std::span<const Item> items) {
  if (!single_filter_) {
    return;
  }
  std::vector<uint64_t> hashes(items.size());
  std::ranges::transform(items, hashes.begin(),
                         [](const Item& item) { return compute_checksum(item.first); });
  single_filter_->add_hashes(hashes);
  const size_t added_size = single_filter_->get_memory_size() - filter_reservation_.get_size();
  if (added_size > get_work_memory_limit() / 32 || !filter_reservation_.try_add_bytes(added_size)) {
    single_filter_.reset();
    filter_reservation_.release_all();
  }
}

void SpillIndex::put_items(std::span<const Item> items) {
  struct Addition {
    std::span<const Item> single_items;
    std::span<const Item> packed_items;
    std::vector<std::string_view> last_block_keys;
  };
  std::map<catalog::StorageId, Addition> additions;
  IndexWriteBuffer::Entries entries;
  IndexWriteBuffer::Entries blocks;
  while (!items.empty()) {
    const catalog::StorageId storage_id = get_storage_id(items.front().first);
    const auto end = std::ranges::partition_point(
        items, [&](const Item& item) { return get_storage_id(item.first) == storage_id; });
    const auto first_packed =
        end - static_cast<ptrdiff_t>(count_packable_items({items.begin(), end}));
    Addition& addition =
        additions[storage_id] = {{items.begin(), first_packed}, {first_packed, end}};
    for (const auto& [key, value] : addition.single_items) {
      entries.emplace_back(std::string(single_prefix_).append(key), value);
    }
    for (std::span unpacked_items = addition.packed_items; !unpacked_items.empty();) {
      auto& [key, block] = blocks.emplace_back(block_prefix_, "");
      key += addition.last_block_keys.emplace_back(pack_block(unpacked_items, block));
    }
    items = {end, items.end()};
  }
  entries.insert(entries.begin(), std::move_iterator(blocks.begin()),
                 std::move_iterator(blocks.end()));
  buffer_->flush();
  buffer_->set_entries(std::move(entries));
  directory_.add_job([buffer = buffer_] { buffer->flush(); });
  const LockGuard guard(mutex_);
  for (const auto& [storage_id, addition] : additions) {
    Partition& partition = partitions_[storage_id];
    filter_single_items(addition.single_items);
    partition.single_bounds.add_items(addition.single_items);
    partition.block_bounds.add_items(addition.packed_items);
    for (const std::string_view key : addition.last_block_keys) {
      partition.last_block_keys.emplace_back(key);
      reservation_.force_add_bytes(sizeof(std::string) + key.size());
    }
  }
}

bool SpillIndex::read_value(std::string_view key, std::string& value) const {
  UniqueLock lock(mutex_);
  const auto found = partitions_.find(get_storage_id(key));
  if (found == partitions_.end()) {
    return false;
  }
  const Partition& partition = found->second;
  const bool may_be_single =
      partition.single_bounds.overlaps(key, key) &&
      (!single_filter_ || single_filter_->may_contain(compute_checksum(key)));
  std::string block_key;
  if (partition.block_bounds.overlaps(key, key)) {
    block_key = block_prefix_ + *std::ranges::lower_bound(partition.last_block_keys, key);
  }
  lock.unlock();
  if (may_be_single && buffer_->read_value(std::string(single_prefix_).append(key), value)) {
    return true;
  }
  if (std::string block; !block_key.empty() && buffer_->read_value(block_key, block)) {
    for (ByteReader reader(block); !reader.is_at_end();) {
      if (const auto item = BlockItem::decode(reader); item.key >= key) {
        value = item.value;
        return item.key == key;
      }
    }
  }
  return false;
}

std::unique_ptr<storage::Iterator> SpillIndex::create_iterator(const storage::KeyRange& range,
                                                               storage::Direction direction) const {
  if (range.begin >= range.end) {
    return nullptr;
  }
  UniqueLock lock(mutex_);
  const auto found = partitions_.find(get_storage_id(range.begin));
  if (found == partitions_.end() ||
      !(found->second.single_bounds.overlaps(range.begin, range.end) ||
        found->second.block_bounds.overlaps(range.begin, range.end))) {
    return nullptr;
  }
  // The first block that ends after `range` can begin in it.
  const std::deque<std::string>& last_keys = found->second.last_block_keys;
  const auto last_key = std::ranges::lower_bound(last_keys, range.end);
  const std::string block_end = last_key == last_keys.end() ? range.end : *last_key + '\0';
  lock.unlock();
  if (!buffer_->is_empty()) {
    runtime::run_blocking([this] { buffer_->flush(); });
  }
  return std::make_unique<IndexIterator>(
      store_->create_iterator({single_prefix_ + range.begin, single_prefix_ + range.end},
                              direction),
      store_->create_iterator({block_prefix_ + range.begin, block_prefix_ + block_end}, direction),
      single_prefix_.size(), range, direction);
}

}  // namespace walshift::transaction
