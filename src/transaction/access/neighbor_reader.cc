#include "transaction/access/neighbor_reader.h"

#include "transaction/keys.h"
#include "transaction/overlay.h"

namespace walshift::transaction {

std::optional<std::string_view> NeighborReader::find_row(std::string_view key) {
  constexpr int kMaxStepCount = 8;
  ++run_length_;
  if (iterator_ == nullptr) {
    if (run_length_ < retry_interval_) {
      return std::nullopt;
    }
    open_iterator(key);
  }
  for (int step = 0; step < kMaxStepCount && iterator_->is_valid(); ++step, iterator_->advance()) {
    if (iterator_->get_key() == key) {
      return iterator_->get_value().bytes;
    }
  }
  retry_interval_ = run_length_ >= kMinRunLength ? 1 : 4 * retry_interval_;
  run_length_ = 0;
  iterator_ = nullptr;
  return std::nullopt;
}

void NeighborReader::open_iterator(std::string_view key) {
  storage::KeyRange range = storage::make_prefix_range(make_storage_prefix(get_storage_id(key)));
  if (direction_ == storage::Direction::kForward) {
    range.begin = key;
  } else {
    range.end = std::string(key) + '\0';
  }
  iterator_ = create_iterator(store_, snapshot_, range, direction_);
  run_length_ = 0;
}

}  // namespace walshift::transaction
