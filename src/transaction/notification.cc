#include "transaction/notification.h"

#include "common/bytes.h"
#include "common/error.h"

namespace walshift::transaction {

std::string encode_notification(const Notification& notification) {
  std::string value;
  ByteWriter writer(value);
  writer.write_fixed(notification.process_id);
  writer.write_string(notification.channel);
  writer.write_bytes(notification.payload);
  return value;
}

Notification decode_notification(std::string_view value) {
  ByteReader reader(value);
  return {reader.read_fixed<int32_t>(), reader.read_string(), reader.get_remaining()};
}

bool NotificationSet::add_notification(std::string value, size_t write_index) {
  if (values_.contains(value)) {
    return false;
  }
  if (size_ + get_notification_size(value) > kMaxSize) {
    throw Error(sql_state::kProgramLimitExceeded,
                "the notifications of a transaction cannot exceed {} MiB", kMaxSize >> 20);
  }
  size_ += get_notification_size(value);
  values_.insert(entries_.emplace_back(write_index, std::move(value)).second);
  return true;
}

void NotificationSet::truncate_notifications(size_t write_count) {
  for (; !entries_.empty() && entries_.back().first >= write_count; entries_.pop_back()) {
    size_ -= get_notification_size(entries_.back().second);
    values_.erase(entries_.back().second);
  }
}

}  // namespace walshift::transaction
