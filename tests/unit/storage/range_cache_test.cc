#include "storage/range_cache.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <thread>

#include "storage/rocksdb_adapter.h"

namespace walshift::storage {
namespace {

constexpr int kKeyCount = 600;

struct State {
  Sequence sequence = 0;
  std::map<std::string, std::string> values;
};
using StatePtr = std::shared_ptr<const State>;

class StateIterator final : public Iterator {
 public:
  StateIterator(const State& state, const KeyRange& range, Direction direction)
      : begin_(state.values.lower_bound(range.begin)),
        end_(state.values.lower_bound(range.end)),
        is_forward_(direction == Direction::kForward) {}

  bool is_valid() const override { return begin_ != end_; }
  std::string_view get_key() const override { return get_entry()->first; }
  VersionedValue get_value() const override { return {1, get_entry()->second}; }
  void advance() override { is_forward_ ? ++begin_ : --end_; }

 private:
  using Entry = std::map<std::string, std::string>::const_iterator;

  Entry get_entry() const { return is_forward_ ? begin_ : std::prev(end_); }

  Entry begin_;
  Entry end_;
  const bool is_forward_;
};

Direction choose_direction(std::mt19937& random) {
  return random() % 2 == 0 ? Direction::kForward : Direction::kBackward;
}

std::string make_key(size_t index) { return std::to_string(10000 + index); }

// A cache in front of a model of the store.
class CachedModel {
 public:
  explicit CachedModel(size_t capacity_bytes)
      : cache_(std::make_shared<CacheBudget>(capacity_bytes), 0) {}

  StatePtr get_state() {
    const std::lock_guard guard(mutex_);
    return state_;
  }

  void write_random_batch(std::mt19937& random, size_t mutation_count, bool erases_range = false) {
    auto state = std::make_shared<State>(*get_state());
    Batch batch;
    while (mutation_count-- > 0) {
      const std::string key = make_key(random() % kKeyCount);
      const std::string value(random() % 200, static_cast<char>(random()));
      if (random() % 4 == 0) {
        batch.add_mutation({MutationType::kErase, 1, key});
        state->values.erase(key);
      } else if (state->values.contains(key) && random() % 2 == 0) {
        batch.add_mutation({MutationType::kPatch, 1, key, value});
        state->values[key] += value;
      } else {
        batch.add_mutation({MutationType::kPut, 1, key, value});
        state->values[key] = value;
      }
    }
    if (erases_range) {
      const std::string prefix = make_key(random() % kKeyCount).substr(0, 4);
      batch.erase_range(make_prefix_range(prefix));
      std::erase_if(state->values, [&](auto& entry) { return entry.first.starts_with(prefix); });
    }
    apply_batch(batch, state);
  }

  void erase_keys(size_t first_index, size_t key_count) {
    auto state = std::make_shared<State>(*get_state());
    Batch batch;
    for (size_t index = first_index; index < first_index + key_count; ++index) {
      const std::string key = make_key(index);
      batch.add_mutation({MutationType::kErase, 1, key});
      state->values.erase(key);
    }
    apply_batch(batch, state);
  }

  size_t count_pages(size_t key_count) {
    return cache_.find_pages(make_key(0), make_key(key_count), get_state()->sequence, SIZE_MAX)
        .pages.size();
  }

  // Compares a scan with the model, and returns the number of ranges that the cache lacked.
  size_t check_scan(
      const State& state, size_t first_index, size_t key_count, Direction direction,
      const std::function<void()>& after_entry = [] {}) {
    size_t miss_count = 0;
    const KeyRange range{make_key(first_index), make_key(first_index + key_count)};
    const auto create_iterator = direction == Direction::kForward
                                     ? create_caching_iterator
                                     : create_backward_caching_iterator;
    const auto actual = create_iterator(
        cache_, state.sequence, range,
        [&](const KeyRange& keys) {
          ++miss_count;
          return std::make_unique<StateIterator>(state, keys, direction);
        },
        nullptr);
    StateIterator expected(state, range, direction);
    for (; expected.is_valid() && actual->is_valid(); expected.advance(), actual->advance()) {
      EXPECT_EQ(actual->get_key(), expected.get_key());
      EXPECT_EQ(actual->get_value().bytes, expected.get_value().bytes);
      after_entry();
    }
    EXPECT_EQ(actual->is_valid(), expected.is_valid());
    return miss_count;
  }

 private:
  void apply_batch(Batch& batch, const std::shared_ptr<State>& state) {
    batch.sort_mutations();
    ++state->sequence;
    {
      const std::lock_guard guard(mutex_);
      state_ = state;
    }
    cache_.apply_writes(batch.get_mutations(), batch.get_erased_ranges(), state->sequence,
                        patcher_);
  }

  RangeCache cache_;
  ValuePatcher patcher_{[](std::string_view value, std::string_view patch, std::string& output) {
    output.append(value).append(patch);
  }};
  std::mutex mutex_;
  StatePtr state_ = std::make_shared<State>();
};

TEST(RangeCacheTest, KeepsPagesCurrentUntilNoScanReadsThem) {
  for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
    std::mt19937 random(1);
    CachedModel model(size_t{1} << 20);
    model.write_random_batch(random, kKeyCount);
    EXPECT_EQ(model.check_scan(*model.get_state(), 0, kKeyCount, direction), 1);
    model.write_random_batch(random, 20);
    EXPECT_EQ(model.check_scan(*model.get_state(), 0, kKeyCount, direction), 0);
    for (int batch_index = 0; batch_index < 100; ++batch_index) {
      model.write_random_batch(random, 20);
    }
    EXPECT_EQ(model.check_scan(*model.get_state(), 0, kKeyCount, direction), 1);
  }
}

TEST(RangeCacheTest, MergesTheEmptyPagesAtTheHeadOfAQueue) {
  for (const size_t batch_size : {1, 20, 200}) {
    std::mt19937 random(batch_size);
    CachedModel model(size_t{1} << 20);
    model.write_random_batch(random, 2 * kKeyCount);
    for (size_t index = 0; index < kKeyCount; index += 10) {
      model.check_scan(*model.get_state(), index, 10, Direction::kForward);
    }
    ASSERT_EQ(model.count_pages(kKeyCount), kKeyCount / 10);
    std::vector<StatePtr> states;
    for (size_t index = 0; index < kKeyCount; index += batch_size) {
      states.push_back(model.get_state());
      model.erase_keys(index, batch_size);
      EXPECT_EQ(model.check_scan(*model.get_state(), 0, kKeyCount, Direction::kForward), 0);
      model.check_scan(*states[random() % states.size()], 0, kKeyCount, choose_direction(random));
    }
    EXPECT_LE(model.count_pages(kKeyCount), 2 + batch_size / 10);
    // Random writes into the merged page, which can also empty it again.
    for (int round = 0; round < 200; ++round) {
      states.push_back(model.get_state());
      model.write_random_batch(random, 3);
      model.erase_keys(random() % 400, batch_size);
      model.check_scan(*states[random() % states.size()], 0, kKeyCount, choose_direction(random));
      model.check_scan(*model.get_state(), 0, kKeyCount, choose_direction(random));
    }
  }
}

TEST(RangeCacheTest, ScansOfOldAndNewStatesMatchTheModelDuringWrites) {
  for (const size_t capacity_bytes : {0, 30'000, 1'000'000}) {
    std::mt19937 random(capacity_bytes);
    CachedModel model(capacity_bytes);
    std::vector<StatePtr> states(4, model.get_state());
    const auto write_batch = [&] {
      model.write_random_batch(random, random() % 100 == 0 ? 1500 : 5, random() % 30 == 0);
      states[random() % states.size()] = model.get_state();
    };
    for (int step = 0; step < 2000 && !HasFailure(); ++step) {
      write_batch();
      const StatePtr state = step % 2 == 0 ? model.get_state() : states[random() % states.size()];
      model.check_scan(*state, random() % kKeyCount, random() % 200, choose_direction(random), [&] {
        if (random() % 100 == 0) {
          write_batch();
        }
      });
    }
  }
}

TEST(RangeCacheTest, ConcurrentScansMatchTheModel) {
  CachedModel model(50'000);
  std::vector<std::jthread> readers;
  for (int seed = 0; seed < 2; ++seed) {
    readers.emplace_back([&model, seed](const std::stop_token& stop) {
      for (std::mt19937 random(seed); !stop.stop_requested() && !HasFailure();) {
        model.check_scan(*model.get_state(), random() % kKeyCount, random() % 200,
                         choose_direction(random));
      }
    });
  }
  std::mt19937 random(2);
  for (int batch_index = 0; batch_index < 3000; ++batch_index) {
    model.write_random_batch(random, 8);
  }
}

}  // namespace
}  // namespace walshift::storage
