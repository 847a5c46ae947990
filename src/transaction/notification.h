#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <string>
#include <string_view>

namespace walshift::transaction {

// The arguments of one NOTIFY.
struct Notification {
  int32_t process_id = 0;  // Of the sender.
  std::string_view channel;
  std::string_view payload;
};

std::string encode_notification(const Notification& notification);
// The views point into `value`. Throws XX001.
Notification decode_notification(std::string_view value);

// Returns the memory that a node needs to queue the encoded notification `value`.
inline size_t get_notification_size(std::string_view value) { return value.size() + 128; }

// The distinct notifications of one open transaction. Not thread-safe.
class NotificationSet {
 public:
  // Every node holds all of a transaction's notifications in memory.
  static constexpr size_t kMaxSize = size_t{32} << 20;

  // `write_index` is the position of the encoded `value` among the writes. Returns false for a
  // duplicate. Throws 54000 above kMaxSize.
  bool add_notification(std::string value, size_t write_index);
  void truncate_notifications(size_t write_count);

 private:
  std::deque<std::pair<size_t, std::string>> entries_;
  absl::flat_hash_set<std::string_view> values_;  // They point into `entries_`.
  size_t size_ = 0;
};

}  // namespace walshift::transaction
