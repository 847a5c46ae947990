#include "scripts.h"

#include <fmt/format.h>

#include <algorithm>

namespace bench {
namespace {

using std::to_string;

constexpr int kSkuCount = 100'000;
constexpr int kHeldParcelCount = 50'000;
constexpr int kCustomerCount = 1'000'000;
constexpr int kShopperCount = 100'000;
constexpr uint32_t kPrime = 2'654'435'761;

constexpr Statement kBegin{"begin", "BEGIN", "BEGIN"};
constexpr Statement kCommit{"commit", "COMMIT", "COMMIT", true};
constexpr Statement kInsertOrder{
    .name = "insert_order",
    .text =
        "INSERT INTO orders (customer_id, address) VALUES ($1, "
        "'Unit 14, 220 Harbour Ring Road, North Freight Terminal, 40112') RETURNING order_id",
    .expected_tag = "INSERT 0 1",
    .returns_order_id = true};
constexpr Statement kInsertLine{"insert_line", "INSERT INTO order_lines VALUES ($1, 1, $2, $3)",
                                "INSERT 0 1"};
constexpr Statement kInsertLines{
    "insert_lines",
    "INSERT INTO order_lines VALUES ($1, 1, $2, $5), ($1, 2, $3, $5), ($1, 3, $4, $5)",
    "INSERT 0 3"};
constexpr Statement kReserve{
    "reserve", "UPDATE inventory SET reserved = reserved + $1 WHERE sku = $2", "UPDATE 1"};
constexpr Statement kRead{"read", "SELECT depot_id FROM parcels WHERE parcel_id = $1", "SELECT 1"};
constexpr Statement kScan{"scan",
                          "UPDATE parcels SET depot_id = $1, scan_count = scan_count + 1, "
                          "updated_at = now() WHERE parcel_id = $2",
                          "UPDATE 1", true};
constexpr Statement kHold{
    "hold",
    "INSERT INTO delivery_holds (parcel_id, reason) VALUES ($1, 'recipient unavailable') "
    "ON CONFLICT (parcel_id) DO UPDATE SET hold_count = delivery_holds.hold_count + 1",
    "INSERT 0 1", true};
constexpr Statement kRelease{"release", "DELETE FROM delivery_holds WHERE parcel_id = $1", "DELETE",
                             true};

constexpr Statement kInsertCheckout{
    "insert_checkout", "INSERT INTO checkouts (id, shopper_id) VALUES ($1, $2)", "INSERT 0 1"};
constexpr Statement kTakeStock{
    "take_stock", "UPDATE products SET stock = stock - $1 WHERE id = $2 AND stock >= $1",
    "UPDATE 1"};
constexpr Statement kReadPrice{"read_price", "SELECT price_cents, name FROM products WHERE id = $1",
                               "SELECT 1"};
constexpr Statement kInsertItem{
    "insert_item",
    "INSERT INTO checkout_items (checkout_id, product_id, quantity, price_cents) "
    "VALUES ($1, $2, $3, $4)",
    "INSERT 0 1"};
constexpr Statement kSetTotal{"set_total", "UPDATE checkouts SET total_cents = $1 WHERE id = $2",
                              "UPDATE 1"};

// Returns a key from 1 to `key_count`, such that the busiest rows are not adjacent.
int32_t permute_rank(int64_t rank, int32_t key_count) {
  return static_cast<int32_t>(1 + rank % key_count * kPrime % key_count);
}

// These two agree with sql/checkout_schema.sql.
std::string format_row_uuid(uint32_t key) {
  return fmt::format("{:08x}-0000-4000-8000-{:012x}", key * kPrime, key);
}

int compute_price(int32_t key) { return key % 9000 + 100; }

std::string format_checkout_uuid(const Attempt& attempt) {
  return fmt::format("{:016x}{:016x}", attempt.order_id, 0);
}

size_t count_keys(const Attempt& attempt) {
  return std::ranges::find(attempt.keys, 0) - attempt.keys.begin();
}

Step make_order_step(const Attempt& attempt, size_t index) {
  const auto& keys = attempt.keys;
  const std::string quantity = to_string(attempt.increment);
  if (index == 0) {
    return {&kInsertOrder, {to_string(attempt.value)}};
  }
  if (index == 1) {
    const std::string id = to_string(attempt.order_id);
    return count_keys(attempt) == 1
               ? Step{&kInsertLine, {id, to_string(keys[0]), quantity}}
               : Step{&kInsertLines,
                      {id, to_string(keys[0]), to_string(keys[1]), to_string(keys[2]), quantity}};
  }
  return index - 2 < count_keys(attempt) ? Step{&kReserve, {quantity, to_string(keys[index - 2])}}
                                         : Step{&kCommit};
}

Step make_checkout_step(const Attempt& attempt, size_t index) {
  constexpr size_t kStepsPerItem = 3;
  if (index-- == 0) {
    return {&kInsertCheckout, {format_checkout_uuid(attempt), format_row_uuid(attempt.value)}};
  }
  const size_t item_count = count_keys(attempt);
  if (index > item_count * kStepsPerItem) {
    return {&kCommit};
  }
  if (index == item_count * kStepsPerItem) {
    int total = 0;
    for (size_t item = 0; item < item_count; ++item) {
      total += attempt.increment * compute_price(attempt.keys[item]);
    }
    return {&kSetTotal, {to_string(total), format_checkout_uuid(attempt)}};
  }
  const int32_t key = attempt.keys[index / kStepsPerItem];
  switch (index % kStepsPerItem) {
    case 0:
      return {&kTakeStock, {to_string(attempt.increment), format_row_uuid(key)}};
    case 1:
      return {&kReadPrice, {format_row_uuid(key)}, to_string(compute_price(key))};
    default:
      return {&kInsertItem,
              {format_checkout_uuid(attempt), format_row_uuid(key), to_string(attempt.increment),
               to_string(compute_price(key))}};
  }
}

}  // namespace

Step make_step(const Attempt& attempt, size_t index, const WorkloadOptions& options) {
  const int32_t key = attempt.keys[0];
  switch (attempt.script) {
    case Script::kOrder:
      return index == 0 ? Step{&kBegin} : make_order_step(attempt, index - 1);
    case Script::kCheckout:
      return index == 0 ? Step{&kBegin} : make_checkout_step(attempt, index - 1);
    case Script::kScan:
      return index == 0 && options.hot_parcel_count > 0
                 ? Step{&kRead, {to_string(1 + options.parcel_count - key)}}
                 : Step{&kScan, {to_string(attempt.value), to_string(key)}};
    case Script::kHold:
      return {&kHold, {to_string(key)}};
    case Script::kRelease:
      return {&kRelease, {to_string(key)}};
  }
}

TransactionSource::TransactionSource(const WorkloadOptions& options)
    : options_(options), sku_ranks_(kSkuCount, 0.5, kSkuCount + 0.5, [&](double rank) {
        return options.has_uniform_skus ? 1 : std::pow(rank, -1.001);
      }) {
  // With 32 bits of seed, two of many sources could draw the same checkout IDs.
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  random_.seed(seed);
}

int TransactionSource::draw_uniform(int minimum, int maximum) {
  return std::uniform_int_distribution(minimum, maximum)(random_);
}

Attempt TransactionSource::draw_transaction(Time scheduled_time) {
  const bool is_checkout = options_.workload == Workload::kCheckout;
  Attempt attempt{.scheduled_time = scheduled_time,
                  .script = is_checkout ? Script::kCheckout : Script(scripts_(random_))};
  if (is_checkout || attempt.script == Script::kOrder) {
    const int key_count =
        is_checkout ? draw_uniform(1, 3) : (options_.workload == Workload::kBasketMix ? 3 : 1);
    std::generate_n(attempt.keys.begin(), key_count, [&] {
      return 1 +
             (permute_rank(sku_ranks_(random_), kSkuCount) - 1 + options_.sku_offset % kSkuCount) %
                 kSkuCount;
    });
    std::sort(attempt.keys.begin(), attempt.keys.begin() + key_count);
    attempt.value = draw_uniform(1, is_checkout ? kShopperCount : kCustomerCount);
    attempt.increment = draw_uniform(1, 5);
  } else if (attempt.script == Script::kScan) {
    const double rank = options_.hot_parcel_count > 0
                            ? draw_uniform(1, options_.hot_parcel_count)
                            : std::exponential_distribution(10.0)(random_) * options_.parcel_count;
    attempt.keys[0] = permute_rank(static_cast<int64_t>(rank), options_.parcel_count);
    attempt.value = draw_uniform(0, 399);
  } else {
    attempt.keys[0] = draw_uniform(1, kHeldParcelCount);
  }
  return attempt;
}

void TransactionSource::draw_checkout_id(Attempt& attempt) {
  if (attempt.script == Script::kCheckout) {
    attempt.order_id = static_cast<int64_t>(random_() >> 1);
  }
}

}  // namespace bench
