#include "transaction/range_source.h"

#include "storage/range_repair.h"
#include "transaction/overlay.h"
#include "transaction/subscription_keys.h"
#include "transaction/value/value_keys.h"

namespace walshift::transaction {
namespace {

constexpr size_t kFrameSize = size_t{256} << 10;

// Returns the keys that are erased together with `key` when its storage is dropped.
storage::KeyRange get_storage_range(std::string_view key) {
  const catalog::StorageId storage_id = get_storage_id(key);
  return storage_id == 0 ? make_value_range(get_value_storage_id(key))
                         : storage::make_prefix_range(make_storage_prefix(storage_id));
}

storage::KeyRange intersect_ranges(const storage::KeyRange& left, const storage::KeyRange& right) {
  return {std::max(left.begin, right.begin), std::min(left.end, right.end)};
}

}  // namespace

bool has_only_rows(const storage::KeyRange& range) { return range.begin >= make_storage_prefix(1); }

bool has_only_values(const storage::KeyRange& range) {
  return range.begin >= make_system_key(SystemKey::kValue) &&
         range.end <= make_system_key(SystemKey::kValue, UINT64_MAX);
}

// Returns false at the end of the range. Leaves rows_ null for an erased storage.
bool RangeSource::try_open_next_storage() {
  rows_.reset();
  const std::optional<std::string> first_key =
      store_.find_first_key(snapshot_->rows, unread_range_);
  std::optional<storage::KeyRange> range;
  const auto add_candidate = [&](std::string_view key) {
    if (storage::KeyRange keys = intersect_ranges(get_storage_range(key), unread_range_);
        keys.begin < keys.end && (!range || keys.begin < range->begin)) {
      range = std::move(keys);
    }
  };
  if (first_key) {
    add_candidate(*first_key);
  }
  for (const Overlay& overlay : snapshot_->overlays) {
    for (const catalog::StorageId storage_id : overlay.storage_ids) {
      // The overlay of a dropped storage has patches without rows.
      if (snapshot_->catalog->find_storage_owner(storage_id) ||
          storage_id == kSubscriptionStorageId || is_retained(storage_id)) {
        add_candidate(make_storage_prefix(storage_id));
      }
    }
  }
  if (!range) {
    return false;
  }
  unread_range_.begin = range->end;
  // Unlike a scan, a point read obeys the erasure of a range.
  if (std::string value; !first_key || *first_key >= range->end ||
                         store_.read_value(snapshot_->rows, *first_key, value)) {
    rows_ =
        create_iterator(store_, *snapshot_, *range, storage::Direction::kForward, &fill_counter_);
  }
  return true;
}

bool RangeSource::is_retained(catalog::StorageId storage_id) const {
  std::string value;
  return store_
      .read_value(snapshot_->rows, make_system_key(SystemKey::kBackfilledStorage, storage_id),
                  value)
      .has_value();
}

std::string RangeSource::read_frame() {
  std::string frame;
  try {
    while (!failure_ && frame.size() < kFrameSize) {
      if (rows_ && rows_->is_valid()) {
        storage::append_row(rows_->get_key(), rows_->get_value(), frame);
        rows_->advance();
      } else if (!try_open_next_storage()) {
        break;
      }
    }
  } catch (const Error&) {
    failure_ = std::current_exception();
  }
  if (failure_ && frame.empty()) {
    std::rethrow_exception(failure_);
  }
  return frame;
}

}  // namespace walshift::transaction
