#include "storage/hot_set.h"

#include <algorithm>

#include "common/bytes.h"

namespace walshift::storage {
namespace {

// An entry of a summary is this byte, followed by a key or by both bounds of a range.
enum class EntryType : uint8_t { kValue, kPage, kForwardScan, kBackwardScan };

constexpr size_t kMaxScanCount = 8192;
constexpr size_t kMaxScanBoundSize = 128;
constexpr size_t kScansPerLock = 64;
constexpr size_t kLoadedEntriesPerScan = 16;
constexpr int kMaxReadAttemptCount = 3;

void append_key(EntryType type, std::string_view key, std::string& summary) {
  ByteWriter writer(summary);
  writer.write_fixed(static_cast<uint8_t>(type));
  writer.write_string(key);
}

void append_range(EntryType type, const KeyRange& range, std::string& summary) {
  append_key(type, range.begin, summary);
  ByteWriter(summary).write_string(range.end);
}

}  // namespace

void HotSet::record_scan(const KeyRange& range, Direction direction) {
  if (!scan_mutex_.try_lock()) {
    return;
  }
  const UniqueLock lock(scan_mutex_, std::adopt_lock);
  if (std::max(range.begin.size(), range.end.size()) > kMaxScanBoundSize) {
    return;
  }
  Scan& scan =
      scans_.size() < kMaxScanCount ? scans_.emplace_back() : scans_[scan_count_ % kMaxScanCount];
  scan.range = range;  // Reuses the capacity of the strings.
  scan.direction = direction;
  ++scan_count_;
}

bool HotSet::append_summary(Cursor& cursor, size_t max_size, std::string& summary) {
  while (summary.size() < max_size) {
    if (append_entries(cursor, summary)) {
      return true;
    }
  }
  return false;
}

bool HotSet::append_entries(Cursor& cursor, std::string& summary) {
  if (cursor.phase == Cursor::Phase::kValues) {
    const auto append = [&](std::string_view key) { append_key(EntryType::kValue, key, summary); };
    if (value_cache_.visit_new_keys(cursor.values, append)) {
      cursor.phase = Cursor::Phase::kPages;
    }
    return false;
  }
  if (cursor.phase == Cursor::Phase::kPages) {
    const auto append = [&](const KeyRange& keys) {
      append_range(EntryType::kPage, keys, summary);
    };
    if (range_cache_.visit_hit_ranges(cursor.pages, append)) {
      const LockGuard lock(scan_mutex_);
      cursor.phase = Cursor::Phase::kScans;
      cursor.scan_end_index = scan_count_;
    }
    return false;
  }
  const LockGuard lock(scan_mutex_);
  cursor.scan_index = std::max(cursor.scan_index, scan_count_ - scans_.size());
  const uint64_t end_index = std::min(cursor.scan_end_index, cursor.scan_index + kScansPerLock);
  for (; cursor.scan_index < end_index; ++cursor.scan_index) {
    const Scan& scan = scans_[cursor.scan_index % kMaxScanCount];
    append_range(
        scan.direction == Direction::kForward ? EntryType::kForwardScan : EntryType::kBackwardScan,
        scan.range, summary);
  }
  if (cursor.scan_index < cursor.scan_end_index) {
    return false;
  }
  cursor.phase = Cursor::Phase::kValues;
  return true;
}

void HotSet::load_summary(std::string_view summary, const std::function<void()>& on_entry_loaded) {
  std::vector<std::string_view> value_keys;
  for (ByteReader reader(summary, sql_state::kProtocolViolation); !reader.is_at_end();) {
    const auto type = reader.read_fixed<uint8_t>();
    const std::string_view key = reader.read_string();
    const auto read_range = [&] {
      return KeyRange{std::string(key), std::string(reader.read_string())};
    };
    switch (static_cast<EntryType>(type)) {
      case EntryType::kValue:
        value_keys.push_back(key);
        continue;
      case EntryType::kPage:
        load_range(read_range(), Direction::kForward, SIZE_MAX);
        break;
      case EntryType::kForwardScan:
        load_range(read_range(), Direction::kForward, kLoadedEntriesPerScan);
        break;
      case EntryType::kBackwardScan:
        load_range(read_range(), Direction::kBackward, kLoadedEntriesPerScan);
        break;
      default:
        throw Error(sql_state::kProtocolViolation, "hot set entry has unknown type {}", type);
    }
    on_entry_loaded();
  }
  // In key order, consecutive reads share memtable nodes, filters and index blocks.
  std::ranges::sort(value_keys);
  for (const std::string_view key : value_keys) {
    load_value(key);
    on_entry_loaded();
  }
}

// The cache rejects a value if its shard was written during the read, which is likely during a
// disk read. The next attempt finds the blocks in memory.
void HotSet::load_value(std::string_view key) {
  std::string value;
  for (int attempt = 0; attempt < kMaxReadAttemptCount; ++attempt) {
    if (value_cache_.find_value(key, kNewestState, value) ||
        !store_.read_value(nullptr, key, value)) {
      return;
    }
  }
}

// `range` may have been erased since it was listed. The entries that this then caches are
// arbitrary, but no other scan reads them (Store::create_iterator).
void HotSet::load_range(KeyRange range, Direction direction, size_t max_entry_count) {
  size_t size = 0;
  for (const auto iterator = store_.create_iterator(nullptr, std::move(range), direction);
       iterator->is_valid(); iterator->advance()) {
    size += PageEntry{iterator->get_key(), iterator->get_value()}.get_size();
    if (--max_entry_count == 0 || size >= 2 * RangeCache::kPageSize) {
      return;
    }
  }
}

}  // namespace walshift::storage
