#pragma once

// The transactions of the workloads in sql/: their parameters and their statements.

#include <array>
#include <chrono>
#include <optional>
#include <random>
#include <string>
#include <string_view>

namespace bench {

using Seconds = std::chrono::duration<double>;
using Time = std::chrono::time_point<std::chrono::steady_clock, Seconds>;

inline Time get_time() { return std::chrono::steady_clock::now(); }

enum class Workload : uint8_t { kMix, kBasketMix, kCheckout };

struct WorkloadOptions {
  Workload workload = Workload::kMix;
  int parcel_count = 1'000'000;
  int hot_parcel_count = 0;
  int sku_offset = 0;
  bool has_uniform_skus = false;
};

// The indexes in SCRIPTS of workload.py. A basket is an order with further keys.
enum class Script : uint8_t { kOrder, kScan, kHold, kRelease, kCheckout = 7 };
enum class Outcome : uint8_t { kCommitted, kFailed, kUnknown, kWrongResult };

// An element of the history file. drill/load.py has the same layout.
struct Attempt {
  Time scheduled_time;
  Time start_time;
  Time end_time;
  int64_t order_id = 0;
  std::array<int32_t, 3> keys = {};  // The ascending skus or a parcel_id, and then zeros.
  int32_t value = 0;                 // customer_id or depot_id.
  float last_statement_seconds = 0;
  Script script = Script::kOrder;
  uint8_t increment = 1;
  Outcome outcome = Outcome::kCommitted;
  bool is_disconnected = false;
  std::array<char, 5> sqlstate = {};
};
static_assert(sizeof(Attempt) == 64);

struct Statement {
  const char* name;
  const char* text;
  std::string_view expected_tag;  // A prefix of the command tag.
  bool is_committing = false;
  bool returns_order_id = false;
};

inline constexpr Statement kRollback{"rollback", "ROLLBACK", "ROLLBACK"};

struct Step {
  const Statement* statement;
  std::array<std::string, 5> parameters = {};  // The unused ones are empty.
  std::string expected_value = {};             // Of the first column, unless it is empty.
};

// Returns the statement number `index` of `attempt`. The last one is_committing.
Step make_step(const Attempt& attempt, size_t index, const WorkloadOptions& options);

class TransactionSource {
 public:
  explicit TransactionSource(const WorkloadOptions& options);

  Attempt draw_transaction(Time scheduled_time);

  // A retry must not collide with an earlier attempt that has committed unnoticed.
  void draw_checkout_id(Attempt& attempt);

 private:
  int draw_uniform(int minimum, int maximum);

  const WorkloadOptions options_;
  std::mt19937_64 random_;
  std::discrete_distribution<int> scripts_{30, 60, 5, 5};
  std::discrete_distribution<int> sku_ranks_;
};

}  // namespace bench
