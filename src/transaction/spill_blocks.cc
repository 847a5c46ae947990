#include "transaction/spill_blocks.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/checksum.h"
#include "storage/batch.h"
#include "transaction/keys.h"
#include "transaction/spill_record.h"

namespace walshift::transaction {
namespace {

constexpr size_t kMaxRunCount = 16;  // Per storage.

Write read_block(SpillFile::Reader& records, uint64_t offset) {
  uint64_t previous_offset = 0;
  return decode_spilled_write(records.read_record(offset), previous_offset);
}

Write make_write(const Write& block, std::string_view key, std::string_view value) {
  return {.type = block.table_oid != kInvalidOid ? EntryType::kInsert : EntryType::kPut,
          .table_oid = block.table_oid,
          .key = key,
          .value = value,
          .index = block.index};
}

}  // namespace

size_t SpillBlocks::choose_block_size() const {
  constexpr size_t kMaxSize = size_t{1} << 20;
  // The size doubles each time the index has grown by this much.
  const size_t step_size = get_work_memory_limit() / 128;
  return std::min(kMaxSize, kMinBlockSize << std::min<size_t>(memory_.get_size() / step_size, 16));
}

bool SpillBlocks::can_add_run(const BlockRun& run) const {
  const LockGuard guard(mutex_);
  const auto found = runs_.find(get_storage_id(run.get_blocks().front().first_key));
  return found == runs_.end() || found->second.size() < kMaxRunCount ||
         std::ranges::any_of(
             found->second, [&](const Run& existing) { return can_extend_run(existing, run); });
}

uint64_t SpillBlocks::add_run(const BlockRun& run, Oid table_oid, size_t write_index,
                              bool is_sparse) {
  const uint64_t start_offset = file_.get_size();
  absl::Cleanup undo_appends = [&] { file_.truncate(start_offset); };
  Run added;
  std::string record;
  size_t index_size = 0;
  file_.reserve_buffer(run.get_blocks().size() * run.get_blocks().front().bytes.size() / 8 * 9);
  for (const BlockRun::Block& block : run.get_blocks()) {
    added.push_back({block.first_key, block.last_key, file_.get_size(), write_index, is_sparse});
    index_size += sizeof(Block) + block.first_key.size() + block.last_key.size();
    encode_spilled_write({.type = EntryType::kInsertBlock,
                          .table_oid = table_oid,
                          .value = block.bytes,
                          .index = write_index},
                         kNoSpillOffset, record);
    file_.append_record(record);
  }
  file_.flush();
  std::move(undo_appends).Cancel();
  memory_.force_add_bytes(index_size);
  if (is_sparse && !has_discarded_filter_) {
    filter_keys(run);
  }
  const LockGuard guard(mutex_);
  std::vector<Run>& runs = runs_[get_storage_id(added.front().first_key)];
  const auto extended = std::ranges::find_if(
      runs, [&](const Run& existing) { return can_extend_run(existing, run); });
  std::ranges::move(added,
                    std::back_inserter(extended != runs.end() ? *extended : runs.emplace_back()));
  is_empty_ = false;
  return file_.get_size() - start_offset;
}

void SpillBlocks::filter_keys(const BlockRun& run) {
  std::vector<uint64_t> hashes;
  run.visit_entries([&](std::string_view key, auto) { hashes.push_back(compute_checksum(key)); });
  const LockGuard guard(mutex_);
  if (filter_ == nullptr) {
    filter_ = std::make_unique<storage::BloomFilter>(size_t{256} << 10);
  }
  filter_->add_hashes(hashes);
  const size_t size = filter_->get_memory_size();
  if (size > get_work_memory_limit() / 16 ||
      !filter_memory_.try_add_bytes(size - filter_memory_.get_size())) {
    filter_.reset();
    filter_memory_.release_all();
    has_discarded_filter_ = true;
  }
}

void SpillBlocks::remove_blocks(size_t begin_index) {
  const LockGuard guard(mutex_);
  for (auto& [storage_id, runs] : runs_) {
    for (Run& run : runs) {
      run.erase(std::ranges::lower_bound(run, begin_index, {}, &Block::write_index), run.end());
    }
  }
}

std::vector<catalog::StorageId> SpillBlocks::list_storage_ids() const {
  std::vector<catalog::StorageId> storage_ids;
  const LockGuard guard(mutex_);
  for (const auto& [storage_id, runs] : runs_) {
    if (!std::ranges::all_of(runs, &Run::empty)) {
      storage_ids.push_back(storage_id);
    }
  }
  return storage_ids;
}

bool SpillBlocks::has_any_key(const BlockRun& run) const {
  Finder finder(*this);
  return std::ranges::any_of(
      create_iterators(run.get_range(), storage::Direction::kForward, SIZE_MAX),
      [&](const auto& keys) {
        return run.has_any_key(*keys, [&](auto key) { return finder.find_write(key) != nullptr; });
      });
}

SpillBlocks::RunIterators SpillBlocks::create_iterators(const storage::KeyRange& range,
                                                        storage::Direction direction,
                                                        size_t write_count) const {
  RunIterators iterators;
  if (is_empty_ || range.begin >= range.end) {
    return iterators;
  }
  UniqueLock lock(mutex_);
  const auto found = runs_.find(get_storage_id(range.begin));
  const size_t run_count = found != runs_.end() ? found->second.size() : 0;
  lock.unlock();
  for (size_t index = 0; index < run_count; ++index) {
    if (auto iterator = std::make_unique<RunIterator>(*this, index, range, direction, write_count);
        iterator->is_valid()) {
      iterators.push_back(std::move(iterator));
    }
  }
  return iterators;
}

const SpillBlocks::Block* SpillBlocks::find_block(const Run& run, const storage::KeyRange& range,
                                                  bool is_forward) {
  const auto first = std::ranges::lower_bound(run, range.begin, {}, &Block::last_key);
  const auto end = std::ranges::lower_bound(run, range.end, {}, &Block::first_key);
  return range.begin >= range.end || first >= end ? nullptr : is_forward ? &*first : &*(end - 1);
}

const Write* SpillBlocks::Finder::find_write(std::string_view key) {
  if (blocks_.is_empty_) {
    return nullptr;
  }
  absl::InlinedVector<uint64_t, 2> offsets;
  UniqueLock lock(blocks_.mutex_);
  if (const auto found = blocks_.runs_.find(get_storage_id(key)); found != blocks_.runs_.end()) {
    for (const Run& run : found->second) {
      const auto block = std::ranges::lower_bound(run, key, {}, &Block::last_key);
      if (block != run.end() && block->first_key <= key &&
          (!block->is_filtered || blocks_.filter_ == nullptr ||
           blocks_.filter_->may_contain(compute_checksum(key)))) {
        offsets.push_back(block->offset);
      }
    }
  }
  lock.unlock();
  for (const uint64_t offset : offsets) {
    if (find_in_block(offset, key)) {
      write_ = make_write(block_, entries_.get_key(), entries_.get_value());
      return &write_;
    }
  }
  return nullptr;
}

bool SpillBlocks::Finder::find_in_block(uint64_t offset, std::string_view key) {
  const bool is_loaded = std::exchange(offset_, std::nullopt) == offset;
  if (!is_loaded) {
    block_ = read_block(records_, offset);
  }
  if (!is_loaded || key < entries_.get_key()) {
    entries_ = storage::SortedBlockReader(*block_.value);
  }
  offset_ = offset;
  while (entries_.get_key() < key && entries_.read_entry()) {
  }
  return entries_.get_key() == key;
}

SpillBlocks::RunIterator::RunIterator(const SpillBlocks& blocks, size_t run_index,
                                      storage::KeyRange range, storage::Direction direction,
                                      size_t write_count)
    : blocks_(blocks),
      storage_id_(get_storage_id(range.begin)),
      run_index_(run_index),
      is_forward_(direction == storage::Direction::kForward),
      write_count_(write_count),
      range_(std::move(range)),
      records_(blocks.file_, kReadSize) {
  load_blocks();
}

void SpillBlocks::RunIterator::advance() {
  writes_.pop_back();
  load_blocks();
}

// Finds each block by key, because the run can change between two calls.
void SpillBlocks::RunIterator::load_blocks() {
  while (writes_.empty()) {
    runtime::yield_if_due();
    UniqueLock lock(blocks_.mutex_);
    const Block* found = find_block(blocks_.runs_.at(storage_id_)[run_index_], range_, is_forward_);
    if (found == nullptr || (is_forward_ && found->write_index >= write_count_)) {
      return;
    }
    const Block block = *found;
    lock.unlock();
    if (block.write_index < write_count_) {
      const Write record = read_block(records_, block.offset);
      keys_.release();
      for (storage::SortedBlockReader entries(*record.value);
           entries.read_entry() && entries.get_key() < range_.end;) {
        if (entries.get_key() >= range_.begin) {
          writes_.push_back(make_write(record, storage::copy_to_arena(keys_, entries.get_key()),
                                       entries.get_value()));
        }
      }
    }
    if (is_forward_) {
      std::ranges::reverse(writes_);
      range_.begin = block.last_key + '\0';
    } else {
      range_.end = block.first_key;
    }
  }
}

}  // namespace walshift::transaction
