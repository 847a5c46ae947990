#include "storage/batch.h"

#include <algorithm>

namespace walshift::storage {

std::string_view copy_to_arena(std::pmr::memory_resource& arena, std::string_view bytes) {
  auto* copy = static_cast<char*>(arena.allocate(bytes.size(), 1));
  std::ranges::copy(bytes, copy);
  return {copy, bytes.size()};
}

void Batch::add_mutation(const Mutation& mutation) {
  mutations_.push_back({mutation.type, mutation.lsn, copy_to_arena(arena_, mutation.key),
                        copy_to_arena(arena_, mutation.value), mutations_.size()});
  size_ += mutation.key.size() + mutation.value.size();
}

void Batch::sort_mutations() {
  const auto is_less = [](const Mutation& left, const Mutation& right) {
    const int order = left.key.compare(right.key);
    return order != 0 ? order < 0 : left.batch_index < right.batch_index;
  };
  if (!std::ranges::is_sorted(mutations_, is_less)) {
    std::ranges::sort(mutations_, is_less);
  }
}

void Batch::visit_keys(const std::function<void(std::span<const Mutation>)>& visit) const {
  for (auto first = mutations_.begin(); first != mutations_.end();) {
    const auto last = std::find_if(first + 1, mutations_.end(), [&](const Mutation& mutation) {
      return mutation.key != first->key;
    });
    visit({first, last});
    first = last;
  }
}

void Batch::clear() {
  constexpr size_t kMaxRetainedCapacity = 16384;
  mutations_.clear();
  if (mutations_.capacity() > kMaxRetainedCapacity) {
    mutations_.shrink_to_fit();
  }
  erased_ranges_.clear();
  compacted_ranges_.clear();
  size_ = 0;
  arena_.release();
}

}  // namespace walshift::storage
