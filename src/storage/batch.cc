#include "storage/batch.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>

#include "storage/fork_join_pool.h"
#include "storage/key_prefix.h"

namespace walshift::storage {
namespace {

// Sorts by key prefixes, so that a comparison rarely reads the keys.
class MutationSorter {
 public:
  struct Item {
    KeyPrefix prefix;
    const Mutation* mutation;
  };

  MutationSorter(std::span<const Mutation> input, ForkJoinPool* pool) : pool_(pool) {
    items_.reserve(input.size());
    for (const Mutation& mutation : input) {
      items_.push_back({make_key_prefix(mutation.key), &mutation});
    }
  }

  void sort_into(std::span<Mutation> output) {
    output_ = output;
    sort_part(items_);
    if (pool_ != nullptr) {
      pool_->wait_for_jobs();
    }
  }

 private:
  static constexpr size_t kMaxJobSize = 1536;

  static bool is_less(const Item& left, const Item& right) {
    if (left.prefix != right.prefix) [[likely]] {
      return left.prefix < right.prefix;
    }
    const int order = left.mutation->key.compare(right.mutation->key);
    return order != 0 ? order < 0 : left.mutation < right.mutation;
  }

  void sort_part(std::span<Item> part) {
    const auto compare = [](const Item& left, const Item& right) { return is_less(left, right); };
    while (pool_ != nullptr && part.size() > kMaxJobSize) {
      const std::span upper_part = part.subspan(partition_items(part));
      pool_->submit_job([this, upper_part](size_t) { sort_part(upper_part); });
      part = part.first(part.size() - upper_part.size());
    }
    std::ranges::sort(part, compare);
    std::ranges::transform(part, output_.begin() + (part.data() - items_.data()),
                           [](const Item& item) { return *item.mutation; });
  }

  // Returns the number of items below the pivot, which is the median of a sample. The loop has no
  // branch that depends on a comparison.
  static size_t partition_items(std::span<Item> part) {
    std::array<Item, 31> sample{};
    for (size_t index = 0; index < sample.size(); ++index) {
      sample[index] = part[index * part.size() / sample.size()];
    }
    std::ranges::sort(sample, is_less);
    const Item pivot = sample[sample.size() / 2];
    size_t lower_count = 0;
    for (Item& item : part) {
      const bool is_lower = is_less(item, pivot);
      std::swap(item, part[lower_count]);
      lower_count += is_lower ? 1 : 0;
    }
    return lower_count;
  }

  ForkJoinPool* const pool_;
  absl::InlinedVector<Item, 64> items_;
  std::span<Mutation> output_;
};

}  // namespace

std::string_view copy_to_arena(std::pmr::memory_resource& arena, std::string_view bytes) {
  auto* copy = static_cast<char*>(arena.allocate(bytes.size(), 1));
  bytes.copy(copy, bytes.size());
  return {copy, bytes.size()};
}

void Batch::add_mutation(const Mutation& mutation) {
  mutations_.push_back({mutation.type, mutation.lsn, copy_to_arena(arena_, mutation.key),
                        copy_to_arena(arena_, mutation.value)});
  size_ += mutation.key.size() + mutation.value.size();
}

void Batch::sort_mutations(ForkJoinPool* pool) {
  if (!std::ranges::is_sorted(mutations_, {}, &Mutation::key)) {
    unsorted_mutations_ = mutations_;
    MutationSorter(unsorted_mutations_, pool).sort_into(mutations_);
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
    unsorted_mutations_ = std::vector<Mutation>();
  }
  erased_ranges_.clear();
  compacted_ranges_.clear();
  loaded_ranges_.clear();
  size_ = 0;
  arena_.release();
}

}  // namespace walshift::storage
