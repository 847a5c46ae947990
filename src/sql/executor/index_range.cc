#include "sql/executor/index_range.h"

#include <algorithm>

#include "runtime/task.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/sorter.h"
#include "sql/executor/subquery.h"
#include "transaction/inverted_index.h"
#include "transaction/keys.h"
#include "transaction/transaction.h"
#include "types/cast.h"
#include "types/datetime.h"
#include "types/index_tokens.h"
#include "types/key_codec.h"

namespace walshift::sql {
namespace {

using transaction::ScanBound;
using types::Value;

// Returns the text before the first wildcard of a LIKE pattern.
std::string extract_pattern_prefix(std::string_view pattern) {
  std::string prefix;
  for (size_t i = 0; i < pattern.size() && pattern[i] != '%' && pattern[i] != '_'; ++i) {
    if (pattern[i] != '\\' || ++i < pattern.size()) {
      prefix += pattern[i];
    }
  }
  return prefix;
}

// Strings sort by their bytes, and UTF-8 has no byte 0xFF.
ValueRange make_prefix_range(std::string_view prefix) {
  if (prefix.empty()) {
    return {};
  }
  return {ScanBound{Value::from_text(prefix)},
          ScanBound{Value::from_bytes(storage::get_prefix_end(prefix)), false}};
}

// Returns inclusive bounds for the dates or timestamps whose cast to `type` equals `value`. Near a
// change of the zone's offset, that cast is not monotonic, so the bounds cover both offsets.
ValueRange convert_time(const Value& value, Oid type, Oid operand_type,
                        const types::FormatOptions& options) {
  using types::kMicrosecondsPerDay;
  constexpr int64_t kMaxDistance = int64_t{6000} * 365 * kMicrosecondsPerDay;  // Casts cannot fail.
  const int64_t time = std::clamp(value.get_integer(), -kMaxDistance, kMaxDistance);
  const auto convert_with_offset_of = [&](int64_t day_count) {
    const auto cast_time = [&](int64_t source, Oid source_type, Oid target_type) {
      return types::cast_value(Value::from_integer(source), source_type, target_type,
                               types::CastContext::kExplicit, options)
          .get_integer();
    };
    const int64_t shift = day_count * kMicrosecondsPerDay;
    return cast_time(cast_time(time + shift, type, types::kTimestamp) - shift, types::kTimestamp,
                     operand_type);
  };
  const auto [lowest, highest] = std::minmax(
      {convert_with_offset_of(-2), convert_with_offset_of(0), convert_with_offset_of(2)});
  ValueRange range;
  if (time > -kMaxDistance) {
    range.lower_bound = {Value::from_integer(lowest)};
  }
  if (time < kMaxDistance) {
    range.upper_bound = {Value::from_integer(highest)};
  }
  return range;
}

// Returns a token that each row has which satisfies `condition`. `value` is its right operand.
Value choose_token(const catalog::Index& index, const KeyCondition& condition, const Value& value,
                   Execution& execution) {
  if (condition.test == KeyTest::kHasKey) {
    return Value::from_integer(types::make_key_token(value.get_text()));
  }
  transaction::Transaction& transaction = execution.get_transaction();
  const std::vector<int64_t> tokens =
      condition.test == KeyTest::kContains
          ? types::list_tokens(value, condition.value->type.oid, /*includes_keys=*/false)
          : types::list_pattern_tokens(value.get_text(),
                                       condition.test == KeyTest::kMatchesIgnoringCase);
  const transaction::SnapshotPtr snapshot = transaction.get_visibility().prepare_read().snapshot;
  return Value::from_integer(
      transaction::find_rarest_token(transaction.get_database(), *snapshot, index, tokens));
}

// Adds the bounds of each key range to `sorter`, ordered by the bound at which its scan starts.
void sort_key_ranges(const catalog::Table& table, const catalog::Index* index,
                     const AccessPath& path, Sorter& sorter, Execution& execution) {
  std::string descending_key;
  for (const IndexRange& range : path.ranges) {
    visit_driver_rows(range.drivers, execution, [&] {
      runtime::yield_if_due();
      const auto keys = evaluate_range(table, index, range, execution);
      if (!keys) {
        return;
      }
      const Value bounds[] = {Value::from_bytes(keys->begin), Value::from_bytes(keys->end)};
      if (path.is_backward) {
        descending_key.clear();
        types::append_key(descending_key, bounds[1], types::kBytea, {.is_descending = true});
      }
      sorter.add_row(path.is_backward ? descending_key : keys->begin, bounds);
    });
  }
}

}  // namespace

ValueRange make_value_range(const KeyCondition& condition, const Value& value,
                            const types::FormatOptions& options) {
  using enum KeyTest;
  const KeyTest test = condition.test;
  if (test == kIsNotNull) {
    return {};
  }
  if (test == kLike) {
    return make_prefix_range(extract_pattern_prefix(value.get_text()));
  }
  if (test == kStartsWith) {
    return make_prefix_range(value.get_text());
  }
  ValueRange range =
      condition.needs_conversion
          ? convert_time(value, condition.value->type.oid, condition.operand->type.oid, options)
          : ValueRange{ScanBound{value, test != kGreater}, ScanBound{value, test != kLess}};
  if (test != kEqual) {
    (test == kLess || test == kLessOrEqual ? range.lower_bound : range.upper_bound).reset();
  }
  return range;
}

bool evaluate_equalities(const IndexRange& range, Execution& execution, std::span<Value> values) {
  for (size_t i = 0; i < values.size(); ++i) {
    if (const Expression* value = range.equalities[i].value) {
      values[i] = evaluate_expression(*value, execution);
      if (values[i].is_null()) {
        return false;
      }
    }
  }
  return true;
}

std::optional<storage::KeyRange> evaluate_range(const catalog::Table& table,
                                                const catalog::Index* index,
                                                const IndexRange& range, Execution& execution) {
  transaction::ScanRange values{.index = index,
                                .equal_values = types::Row(range.equalities.size()),
                                .excludes_nulls = !range.bounds.empty()};
  if (!evaluate_equalities(range, execution, values.equal_values)) {
    return std::nullopt;
  }
  if (index != nullptr && index->is_inverted()) [[unlikely]] {
    values.equal_values[0] =
        choose_token(*index, range.equalities[0], values.equal_values[0], execution);
  }
  std::optional<storage::KeyRange> keys;
  const auto apply_bounds = [&] {
    storage::KeyRange bounded = transaction::make_key_range(table, values);
    keys = keys ? storage::KeyRange{std::max(keys->begin, bounded.begin),
                                    std::min(keys->end, bounded.end)}
                : std::move(bounded);
  };
  for (const KeyCondition& bound : range.bounds) {
    const Value value = bound.value ? evaluate_expression(*bound.value, execution) : Value();
    if (bound.value != nullptr && value.is_null()) {
      return std::nullopt;
    }
    ValueRange limits =
        make_value_range(bound, value, execution.get_session().get_format_options());
    // Most ranges have at most one bound on each side, and are encoded once.
    if ((limits.lower_bound && values.lower_bound) || (limits.upper_bound && values.upper_bound)) {
      apply_bounds();
    }
    if (limits.lower_bound) {
      values.lower_bound = std::move(limits.lower_bound);
    }
    if (limits.upper_bound) {
      values.upper_bound = std::move(limits.upper_bound);
    }
  }
  apply_bounds();
  return keys->begin < keys->end ? std::move(keys) : std::nullopt;
}

RowStream open_range_stream(const catalog::Table& table, const catalog::Index* index,
                            const AccessPath& path, storage::KeyRange& keys, Execution& execution) {
  Sorter sorter(execution);
  sort_key_ranges(table, index, path, sorter, execution);
  bool has_range = false;
  types::Row bounds;
  while (const std::optional<PackedRow> row = sorter.read_row()) {
    runtime::yield_if_due();
    row->unpack_values(bounds);
    const std::string_view begin = bounds[0].get_bytes();
    const std::string_view end = bounds[1].get_bytes();
    const bool overlaps = has_range && begin < keys.end && keys.begin < end;
    if (std::exchange(has_range, true) && !overlaps) {
      co_yield RowReady{};
    }
    if (!overlaps || begin < keys.begin) {
      keys.begin = begin;
    }
    if (!overlaps || end > keys.end) {
      keys.end = end;
    }
  }
  if (has_range) {
    co_yield RowReady{};
  }
}

RowStream CandidateScan::open_stream(Execution& execution) const {
  return open_candidate_stream(*any_test, execution);
}

}  // namespace walshift::sql
