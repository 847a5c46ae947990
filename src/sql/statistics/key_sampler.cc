#include "sql/statistics/key_sampler.h"

#include <algorithm>
#include <random>

#include "storage/key_distance.h"
#include "transaction/database.h"
#include "transaction/keys.h"
#include "transaction/transaction.h"

namespace walshift::sql {
namespace {

using storage::Direction;
using storage::KeyRange;

// Sizes are those in the store, after compression.
constexpr uint64_t kMaxScannedSize = uint64_t{16} << 20;
constexpr uint64_t kClusterSize = uint64_t{12} << 10;
constexpr double kClusterCount = 600;
// The store measures whole blocks, so a range with rows can have the size 0.
constexpr double kSizeError = 2048;

class KeySampler {
 public:
  KeySampler(const catalog::Table& table, size_t max_key_count,
             transaction::Transaction& transaction)
      : table_(table), max_key_count_(max_key_count), transaction_(transaction) {}

  KeySample take_sample() {
    const KeyRange range = transaction::make_key_range(table_, {});
    const uint64_t size = store_.estimate_size(range);
    if (size <= kMaxScannedSize) {
      add_rows(range, 1, /*is_cluster=*/false);
    } else {
      sample_ranges({range, size, kClusterCount});
    }
    KeySample sample{row_count_};
    std::ranges::sort(candidates_, {}, &Candidate::rank);
    for (Candidate& candidate : candidates_) {
      sample.keys.push_back(std::move(candidate.key));
    }
    return sample;
  }

 private:
  struct Stratum {
    KeyRange range;
    uint64_t size;
    // The expected number of clusters from `range`. Below 1, the probability that it is visited.
    double cluster_count;
  };

  struct Candidate {
    double rank;
    SampledKey key;
  };

  std::unique_ptr<transaction::Scan> open_scan(const KeyRange& range, Direction direction) {
    return transaction_.get_reader().open_scan(
        table_, {.direction = direction, .unused_columns = ~types::ColumnMask{0}, .keys = range});
  }

  // Shrinks `range` to its rows. Returns a key with rows on both sides, if there is one.
  std::optional<std::string> find_middle_key(KeyRange& range) {
    transaction::TableRow first;
    transaction::TableRow last;
    if (!open_scan(range, Direction::kForward)->read_row(first) ||
        !open_scan(range, Direction::kBackward)->read_row(last)) {
      return std::nullopt;
    }
    range = {first.key, last.key + '\0'};
    return storage::KeyDistance::measure_keys(first.key, last.key, 0.5).add_to_key(first.key);
  }

  // Halves the range repeatedly. Each row's weight is the inverse of the probability of reaching
  // it, so an error of the store's size estimates adds variance but no bias.
  void sample_ranges(Stratum whole_table) {
    for (std::vector pending{std::move(whole_table)}; !pending.empty();) {
      auto [range, size, cluster_count] = std::move(pending.back());
      pending.pop_back();
      const auto middle_key = size > kClusterSize ? find_middle_key(range) : std::nullopt;
      if (!middle_key) {
        add_rows(range, 1 / std::min(cluster_count, 1.0), /*is_cluster=*/true);
        continue;
      }
      Stratum halves[] = {{{range.begin, *middle_key}}, {{*middle_key, range.end}}};
      for (Stratum& half : halves) {
        half.size = store_.estimate_size(half.range);
      }
      for (Stratum& half : halves) {
        half.cluster_count =
            cluster_count * (static_cast<double>(half.size) + kSizeError) /
            (static_cast<double>(halves[0].size + halves[1].size) + 2 * kSizeError);
      }
      const double visit_probability = std::min(cluster_count, 1.0);
      const double choice = std::uniform_real_distribution(0.0, visit_probability)(random_);
      if (visit_probability - choice <= halves[1].cluster_count) {
        pending.push_back(std::move(halves[1]));
      }
      if (choice < halves[0].cluster_count) {
        pending.push_back(std::move(halves[0]));
      }
    }
  }

  // Weighted reservoir sampling: keeps the rows with the lowest exponentially distributed ranks.
  void add_rows(const KeyRange& range, double weight, bool is_cluster) {
    std::exponential_distribution distribution(weight);
    transaction::TableRow row;
    for (const auto scan = open_scan(range, Direction::kForward); scan->read_row(row);) {
      row_count_ += weight;
      cluster_number_ += is_cluster ? 0 : 1;
      const double rank = distribution(random_);
      if (candidates_.size() == max_key_count_) {
        if (rank >= candidates_.front().rank) {
          continue;
        }
        std::ranges::pop_heap(candidates_, {}, &Candidate::rank);
        candidates_.pop_back();
      }
      candidates_.push_back({rank, {row.key, cluster_number_}});
      std::ranges::push_heap(candidates_, {}, &Candidate::rank);
    }
    ++cluster_number_;
  }

  const catalog::Table& table_;
  const size_t max_key_count_;
  transaction::Transaction& transaction_;
  const storage::Store& store_ = transaction_.get_database().get_store();
  std::mt19937_64 random_;             // With a fixed seed, equal tables get equal plans.
  std::vector<Candidate> candidates_;  // A heap with the highest rank first.
  double row_count_ = 0;
  uint64_t cluster_number_ = 0;
};

}  // namespace

KeySample sample_keys(const catalog::Table& table, size_t max_key_count,
                      transaction::Transaction& transaction) {
  return KeySampler(table, max_key_count, transaction).take_sample();
}

}  // namespace walshift::sql
