#pragma once

#include <optional>
#include <span>
#include <vector>

#include "sql/executor/operator.h"
#include "transaction/scan.h"

namespace walshift::types {
struct FormatOptions;
}

// The parts of an index that a scan reads, and their conversion to key ranges.
namespace walshift::sql {

enum class KeyTest : uint8_t {
  kEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
  kIsNull,
  kIsNotNull,
  kLike,
  kStartsWith,
  // For an inverted index, as the only equality of its range.
  kContains,
  kHasKey,
  kMatches,
  kMatchesIgnoringCase,
};

// A test of `operand`, which reads one table, against `value`, which does not.
struct KeyCondition {
  KeyTest test;
  const Expression* operand;
  const Expression* value = nullptr;  // Null for kIsNull and kIsNotNull.
  // The statement casts `operand`, a date or a timestamp, to the wider type of `value`.
  bool needs_conversion = false;

  // False if the range of the condition also has values that fail it.
  bool is_exact() const {
    return !needs_conversion && test != KeyTest::kLike && test < KeyTest::kContains;
  }
  bool is_equality() const {
    return test == KeyTest::kIsNull || (test == KeyTest::kEqual && !needs_conversion);
  }
};
using KeyConditions = std::vector<KeyCondition>;

// Values of one type, without NULL.
struct ValueRange {
  std::optional<transaction::ScanBound> lower_bound;
  std::optional<transaction::ScanBound> upper_bound;
};

// Returns the operands that can satisfy `condition`, which is not kIsNull. `value` is the result of
// condition.value, and not NULL if that exists.
ValueRange make_value_range(const KeyCondition& condition, const types::Value& value,
                            const types::FormatOptions& options);

struct IndexRange {
  // The range is read once for each combination of the rows of these operators, which set variables
  // that `equalities` read.
  std::vector<Operator> drivers;
  KeyConditions equalities;  // For the first key columns. See transaction::ScanRange.
  KeyConditions bounds;      // For the next one.
};

struct AccessPath {
  const catalog::Index* index = nullptr;  // Null for the whole table.
  std::vector<IndexRange> ranges = {{}};  // They can overlap.
  bool is_backward = false;
  bool has_whole_primary_key = false;  // In each range.
  bool is_index_only = false;          // The entries of a secondary index have all used columns.

  bool has_single_range() const { return ranges.size() == 1 && ranges[0].drivers.empty(); }
};

// Calls `visit` for each combination of the rows of `drivers`.
void visit_driver_rows(std::span<const Operator> drivers, Execution& execution, const auto& visit) {
  if (drivers.empty()) {
    return visit();
  }
  for (RowStream rows = drivers[0].open_stream(execution); rows.advance();) {
    visit_driver_rows(drivers.subspan(1), execution, visit);
  }
}

// Sets one element of `values` per equality. Returns false if that compares with NULL.
bool evaluate_equalities(const IndexRange& range, Execution& execution,
                         std::span<types::Value> values);

// Returns nullopt if no key can be in the range. The drivers must have set their variables.
std::optional<storage::KeyRange> evaluate_range(const catalog::Table& table,
                                                const catalog::Index* index,
                                                const IndexRange& range, Execution& execution);

// Stores in `keys` each of the disjoint key ranges of `path`, in scan order. With
// has_whole_primary_key, each begins with the key of its only row.
RowStream open_range_stream(const catalog::Table& table, const catalog::Index* index,
                            const AccessPath& path, storage::KeyRange& keys, Execution& execution);

// The driver for a kAnyElement or kAnyRow: stores each element or row in the test's variables.
struct CandidateScan {
  const Expression* any_test;

  RowStream open_stream(Execution& execution) const;
  void describe_step(Explainer& explainer, PlanNode& node) const;
};

}  // namespace walshift::sql
