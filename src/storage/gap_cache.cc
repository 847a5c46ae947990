#include "storage/gap_cache.h"

#include <algorithm>

namespace walshift::storage {
namespace {

constexpr size_t kCapacityBytes = size_t{2} << 20;
constexpr size_t kGapOverheadSize = 160;

// Past this, a cut keeps only the upper part, so that inserts without scans add no gaps.
constexpr uint8_t kMaxCutCount = 64;

// A merged gap is useless to snapshots that precede its newest part. So that part must be as old
// as the time between the parts, or this. A queue's head is then a logarithmic number of gaps.
constexpr Duration kMaxMergeDelay = 2s;

}  // namespace

GapCache::GapMap::iterator GapCache::insert_gap(std::string end, Gap gap) {
  size_bytes_ += kGapOverheadSize + gap.begin.size() + end.size();
  return gaps_.emplace(std::move(end), std::move(gap)).first;
}

GapCache::Gap GapCache::take_gap(GapMap::iterator position) {
  Gap gap = std::move(position->second);
  size_bytes_ -= kGapOverheadSize + gap.begin.size() + position->first.size();
  gaps_.erase(position);
  return gap;
}

std::optional<GapCache::Lookup> GapCache::find_gap(const KeyRange& range, Direction direction,
                                                   Sequence sequence) {
  if (!has_recorded_gap_.load(std::memory_order_relaxed)) {
    return std::nullopt;
  }
  const LockGuard guard(mutex_);
  const auto first = gaps_.upper_bound(range.begin);
  auto end = gaps_.lower_bound(range.end);
  if (end != gaps_.end() && end->second.begin < range.end) {
    ++end;
  }
  const auto find_run = [&](auto position, auto last) REQUIRES(mutex_) -> std::optional<Lookup> {
    const auto is_usable = [&](const GapMap::value_type& entry) {
      return entry.second.is_verified && entry.second.sequence <= sequence;
    };
    position = std::find_if(position, last, is_usable);
    if (position == last) {
      return std::nullopt;
    }
    std::string_view run_begin = position->second.begin;
    std::string_view run_end = position->first;
    const bool needs_probe = position->second.cut_count > 0;
    do {
      position->second.last_use_number = ++use_count_;
      if (direction == Direction::kForward) {
        run_end = position->first;
      } else {
        run_begin = position->second.begin;
      }
    } while (!needs_probe && ++position != last && is_usable(*position) &&
             position->second.cut_count == 0 &&
             (position->second.begin == run_end || position->first == run_begin));
    return Lookup{{std::string(std::max<std::string_view>(run_begin, range.begin)),
                   std::string(std::min<std::string_view>(run_end, range.end))},
                  needs_probe};
  };
  return direction == Direction::kForward
             ? find_run(first, end)
             : find_run(std::reverse_iterator(end), std::reverse_iterator(first));
}

void GapCache::record_gap(const KeyRange& range, Sequence sequence) {
  const TimePoint now = get_monotonic_time();
  const LockGuard guard(mutex_);
  has_recorded_gap_.store(true, std::memory_order_relaxed);
  for (std::string key = range.begin; key < range.end;) {
    auto position = gaps_.upper_bound(key);
    Gap gap{.begin = key,
            .sequence = write_sequence_,
            .first_time = now,
            .last_use_number = ++use_count_};
    if (position == gaps_.end() || position->second.begin > key) {
      position = insert_gap(
          position == gaps_.end() ? range.end : std::min(position->second.begin, range.end), gap);
    }
    key = std::min(position->first, range.end);
    if (!position->second.is_verified && position->second.sequence <= sequence) {
      take_gap(position);
      gap.sequence = sequence;
      gap.is_verified = true;
      insert_gap(key, std::move(gap));
    }
  }
  merge_gaps(range, now);
  evict_gaps();
}

void GapCache::merge_gaps(const KeyRange& range, TimePoint now) {
  for (auto lower = gaps_.upper_bound(range.begin);
       lower != gaps_.end() && lower->first < range.end;) {
    const auto upper = std::next(lower);
    const Gap& left = lower->second;
    const Gap& right = upper->second;
    const TimePoint first_time = std::min(left.first_time, right.first_time);
    const TimePoint last_time = std::max(left.last_time, right.last_time);
    if (!left.is_verified || !right.is_verified ||
        now - last_time < std::min<Duration>(last_time - first_time, kMaxMergeDelay)) {
      lower = upper;
      continue;
    }
    Gap merged{.begin = left.begin,
               .sequence = std::max(left.sequence, right.sequence),
               .is_verified = true,
               .first_time = first_time,
               .last_time = last_time,
               .last_use_number = ++use_count_};
    std::string end = upper->first;
    take_gap(lower);
    take_gap(gaps_.find(end));
    lower = insert_gap(std::move(end), std::move(merged));
  }
}

// Evicts the least recently used half.
void GapCache::evict_gaps() {
  if (size_bytes_ <= kCapacityBytes) {
    return;
  }
  std::vector<uint64_t> use_numbers;
  for (const auto& [end, gap] : gaps_) {
    use_numbers.push_back(gap.last_use_number);
  }
  const auto median = use_numbers.begin() + std::ssize(use_numbers) / 2;
  std::ranges::nth_element(use_numbers, median);
  size_bytes_ = 0;
  for (auto& [end, gap] : std::exchange(gaps_, {})) {
    if (gap.last_use_number > *median) {
      insert_gap(end, std::move(gap));
    }
  }
}

void GapCache::record_probe(const KeyRange& range, bool is_worth_skipping) {
  const LockGuard guard(mutex_);
  const auto position = gaps_.upper_bound(range.begin);
  if (position == gaps_.end() || position->second.begin > range.begin) {
    return;
  }
  position->second.cut_count = 0;
  // A probe of a part says nothing about the remainder.
  if (!is_worth_skipping && position->second.begin == range.begin && position->first == range.end) {
    take_gap(position);
  }
}

void GapCache::cut_gap(GapMap::iterator position, std::string_view key) {
  std::string end = position->first;
  Gap gap = take_gap(position);
  if (gap.cut_count < kMaxCutCount) {
    ++gap.cut_count;
    if (gap.begin < key) {
      insert_gap(std::string(key), gap);
    }
  }
  gap.begin.assign(key).push_back('\0');
  if (gap.begin < end) {
    insert_gap(std::move(end), std::move(gap));
  }
}

void GapCache::begin_write(std::span<const Mutation> mutations, Sequence sequence) {
  const LockGuard guard(mutex_);
  write_sequence_ = sequence;
  auto position = gaps_.begin();
  for (auto mutation = mutations.begin(); mutation != mutations.end() && position != gaps_.end();
       ++mutation) {
    if (mutation->type != MutationType::kPut || mutation->key < position->second.begin) {
      continue;
    }
    position = gaps_.upper_bound(mutation->key);
    if (position != gaps_.end() && position->second.begin <= mutation->key) {
      cut_gap(position, mutation->key);
      position = gaps_.upper_bound(mutation->key);
    }
  }
  evict_gaps();
}

void GapCache::erase_gaps(std::span<const KeyRange> ranges) {
  for (const KeyRange& range : ranges) {
    const LockGuard guard(mutex_);
    for (auto position = gaps_.upper_bound(range.begin);
         position != gaps_.end() && position->second.begin < range.end;
         position = gaps_.upper_bound(range.begin)) {
      // The part before an appended range is often the head of a queue.
      if (Gap gap = take_gap(position); gap.begin < range.begin) {
        insert_gap(range.begin, std::move(gap));
      }
    }
  }
}

}  // namespace walshift::storage
