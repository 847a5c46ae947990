#include "transaction/key_update_log.h"

#include <algorithm>

#include "common/bytes.h"
#include "common/log.h"
#include "common/mutex.h"
#include "storage/temporary_store.h"
#include "transaction/spill.h"

namespace walshift::transaction {
namespace {

constexpr size_t kUpdateOverheadSize = 160;
constexpr size_t kMoveSize = size_t{256} << 10;  // Bounds the wait of a commit and of the applier.
constexpr Duration kMoveRetryInterval = 1s;

size_t get_memory_limit() {
  return std::clamp(get_work_memory_limit() / 16, kMoveSize, KeyUpdateLog::kMaxMemorySize);
}

size_t get_update_size(const std::pair<const RowLocation, std::string>& update) {
  return kUpdateOverheadSize + update.first.key.size() + update.second.size();
}

}  // namespace

// Updates in a key range of the spill directory's index, which are discarded together.
class KeyUpdateLog::Run {
 public:
  // Blocks the thread.
  explicit Run(SpillDirectory& directory)
      : directory_(directory),
        prefix_(allocate_index_prefix(directory)),
        store_(directory.acquire_index()) {}
  ~Run() { directory_.release_index(std::move(store_), storage::make_prefix_range(prefix_)); }

  // Blocks the thread.
  void add_updates(std::span<const UpdateMap::iterator> updates) {
    std::vector<storage::TemporaryStore::Item> items;
    for (const auto& update : updates) {
      items.emplace_back(make_key(update->first.key, update->first.lsn), update->second);
    }
    store_->put_items(items);
  }

  // Considers only the commits before `end_lsn`.
  std::optional<RowLocation> find_next_location(const RowLocation& location, Lsn end_lsn) const {
    const auto iterator = store_->create_iterator(
        {make_key(location.key, location.lsn + 1), make_key(location.key, end_lsn)},
        storage::Direction::kForward);
    if (!iterator->is_valid()) {
      return std::nullopt;
    }
    const std::string_view key = iterator->get_key();
    return RowLocation{std::string(iterator->get_value().bytes),
                       ByteReader(key.substr(key.size() - sizeof(Lsn))).read_big_endian<Lsn>()};
  }

  void add_commit(Lsn commit_lsn) {
    first_lsn = std::min(first_lsn, commit_lsn);
    last_lsn = std::max(last_lsn, commit_lsn);
  }

  // The lowest and the highest commit LSN. Guarded by the log's mutex.
  Lsn first_lsn = kMaxLsn;
  Lsn last_lsn = kInvalidLsn;
  bool has_failed = false;  // Guarded likewise.

 private:
  std::string make_key(std::string_view row_key, Lsn lsn) const {
    std::string key = prefix_;
    ByteWriter writer(key);
    writer.write_string(row_key);
    writer.write_big_endian(lsn);
    return key;
  }

  SpillDirectory& directory_;
  const std::string prefix_;
  std::shared_ptr<storage::TemporaryStore> store_;
};

void KeyUpdateLog::add_update(const KeyUpdate& update, Lsn commit_lsn) {
  UniqueLock lock(mutex_);
  insertion_order_.push_back(
      updates_.emplace(RowLocation{std::string(update.old_key), commit_lsn}, update.new_key).first);
  memory_size_ += get_update_size(*insertion_order_.back());
  if (memory_size_ > get_memory_limit()) [[unlikely]] {
    move_finished_.wait_until(
        lock, [this]() REQUIRES(mutex_) { return !is_moving_; }, kNoDeadline,
        runtime::Interrupts::kNone);
    if (memory_size_ > get_memory_limit() && get_monotonic_time() >= retry_time_) {
      move_oldest_updates_to_disk();
    }
  }
}

// A run that is partly obsolete stops growing, so that overlapping snapshots cannot retain it.
std::shared_ptr<KeyUpdateLog::Run> KeyUpdateLog::find_open_run() const {
  return runs_.empty() || runs_.back()->has_failed || runs_.back()->first_lsn <= discard_lsn_
             ? nullptr
             : runs_.back();
}

// The updates stay in memory until the run has them, so a reader misses none.
void KeyUpdateLog::move_oldest_updates_to_disk() {
  std::vector<UpdateMap::iterator> updates;
  for (size_t size = 0; size < kMoveSize;) {
    size += get_update_size(*updates.emplace_back(insertion_order_[updates.size()]));
  }
  std::shared_ptr<Run> run = find_open_run();
  const bool is_new_run = run == nullptr;
  is_moving_ = true;
  {
    const UnlockGuard unlock(mutex_);
    try {
      runtime::run_blocking([&] {
        directory_.check_disk_space(kMoveSize);
        if (is_new_run) {
          run = std::make_shared<Run>(directory_);
        }
        run->add_updates(updates);
      });
    } catch (const Error& error) {
      log_warning("keeping the log of key updates in memory: {}", error.what());
      updates.clear();
    }
  }
  if (updates.empty()) {
    retry_time_ = make_deadline(kMoveRetryInterval);
    if (run != nullptr) {
      run->has_failed = true;
    }
  } else if (is_new_run) {
    runs_.push_back(run);
  }
  for (const auto& update : updates) {
    run->add_commit(update->first.lsn);
    erase_oldest_update();
  }
  is_moving_ = false;
  move_finished_.notify_all();
}

void KeyUpdateLog::erase_oldest_update() {
  memory_size_ -= get_update_size(*insertion_order_.front());
  updates_.erase(insertion_order_.front());
  insertion_order_.pop_front();
}

size_t KeyUpdateLog::get_memory_size() const {
  const LockGuard guard(mutex_);
  return memory_size_;
}

void KeyUpdateLog::add_spill(std::shared_ptr<const Spill> spill, Lsn commit_lsn) {
  if (!spill->may_have_key_updates(kind_)) {
    return;
  }
  const LockGuard guard(mutex_);
  spills_.emplace(commit_lsn, std::move(spill));
  discard_unneeded_updates();  // The commit can be visible already.
}

bool KeyUpdateLog::has_spill(Lsn commit_lsn) const {
  const LockGuard guard(mutex_);
  return spills_.contains(commit_lsn);
}

// The spill stays until the run has all its updates, so a reader misses none.
void KeyUpdateLog::compact_spill(Lsn commit_lsn) {
  const LockGuard guard(mutex_);
  if (!spills_.contains(commit_lsn)) {
    return;
  }
  const std::shared_ptr<const Spill> spill = spills_.at(commit_lsn);
  std::shared_ptr<Run> run = find_open_run();
  try {
    if (run == nullptr) {
      {
        const UnlockGuard unlock(mutex_);
        runtime::run_blocking([&] { run = std::make_shared<Run>(directory_); });
      }
      runs_.push_back(run);
    }
    run->add_commit(commit_lsn);
    {
      const UnlockGuard unlock(mutex_);
      copy_spilled_updates(*spill, commit_lsn, *run);
    }
    spills_.erase(commit_lsn);
  } catch (const Error& error) {
    log_warning("keeping the spill file of the commit at LSN {} for older snapshots: {}",
                format_lsn(commit_lsn), error.what());
    if (run != nullptr) {
      run->has_failed = true;
    }
  }
}

void KeyUpdateLog::copy_spilled_updates(const Spill& spill, Lsn commit_lsn, Run& run) {
  Spill::Reader candidates(spill);
  Spill::Reader lookups(spill);
  for (auto key = candidates.read_next_candidate_key(kind_); key && has_spill(commit_lsn);) {
    UpdateMap batch;
    std::vector<UpdateMap::iterator> updates;
    for (size_t size = 0; key && size < kMoveSize;
         key = candidates.read_next_candidate_key(kind_)) {
      if (const std::optional<std::string> new_key = lookups.find_updated_key(*key, kind_)) {
        updates.push_back(batch.emplace(RowLocation{*key, commit_lsn}, *new_key).first);
        size += get_update_size(*updates.back());
      }
    }
    runtime::run_blocking([&] {
      directory_.check_disk_space(kMoveSize);
      run.add_updates(updates);
    });
  }
}

std::optional<RowLocation> KeyUpdateLog::find_next_location(const RowLocation& location) const {
  UniqueLock guard(mutex_);
  std::optional<RowLocation> next_location;
  if (const auto found = updates_.upper_bound(location);
      found != updates_.end() && found->first.key == location.key) {
    next_location = RowLocation{found->second, found->first.lsn};
  }
  std::vector<std::shared_ptr<Run>> later_runs;
  std::ranges::copy_if(runs_, std::back_inserter(later_runs),
                       [&](const auto& run) { return run->last_lsn > location.lsn; });
  const auto get_end_lsn = [&] { return next_location ? next_location->lsn : kMaxLsn; };
  const std::map earlier_spills(spills_.upper_bound(location.lsn),
                                spills_.lower_bound(get_end_lsn()));
  guard.unlock();
  for (const auto& run : later_runs) {
    if (std::optional<RowLocation> found = run->find_next_location(location, get_end_lsn())) {
      next_location = std::move(found);
    }
  }
  for (const auto& [commit_lsn, spill] : earlier_spills) {
    if (commit_lsn >= get_end_lsn()) {
      break;
    }
    if (std::optional<std::string> key =
            Spill::Reader(*spill).find_updated_key(location.key, kind_)) {
      return RowLocation{*std::move(key), commit_lsn};
    }
  }
  return next_location;
}

Lsn KeyUpdateLog::add_reader() {
  const LockGuard guard(reader_mutex_);
  if (reader_counts_.empty() || reader_counts_.back().first != snapshot_lsn_) {
    reader_counts_.emplace_back(snapshot_lsn_, 0);
  }
  ++reader_counts_.back().second;
  return snapshot_lsn_;
}

void KeyUpdateLog::remove_reader(Lsn lsn) {
  {
    const LockGuard guard(reader_mutex_);
    const auto entry = std::ranges::lower_bound(reader_counts_, std::pair(lsn, size_t{0}));
    if (--entry->second > 0) {
      return;
    }
    const bool has_retained_updates = entry == reader_counts_.begin() && lsn != snapshot_lsn_;
    reader_counts_.erase(entry);
    if (!has_retained_updates) {
      return;
    }
  }
  const LockGuard guard(mutex_);
  discard_unneeded_updates();
}

void KeyUpdateLog::discard_updates(Lsn snapshot_lsn) {
  const LockGuard guard(mutex_);
  {
    const LockGuard reader_guard(reader_mutex_);
    snapshot_lsn_ = std::max(snapshot_lsn_, snapshot_lsn);
  }
  discard_unneeded_updates();
}

void KeyUpdateLog::discard_unneeded_updates() {
  UniqueLock reader_lock(reader_mutex_);
  const Lsn oldest_snapshot_lsn =
      reader_counts_.empty() ? snapshot_lsn_ : reader_counts_.front().first;
  reader_lock.unlock();
  spills_.erase(spills_.begin(), spills_.upper_bound(oldest_snapshot_lsn));
  if (is_moving_) {
    return;
  }
  discard_lsn_ = oldest_snapshot_lsn;
  std::erase_if(runs_, [&](const auto& run) { return run->last_lsn <= oldest_snapshot_lsn; });
  while (!insertion_order_.empty() && insertion_order_.front()->first.lsn <= oldest_snapshot_lsn) {
    erase_oldest_update();
  }
}

}  // namespace walshift::transaction
