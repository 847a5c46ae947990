#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/objects.h"
#include "storage/store.h"
#include "types/value.h"

namespace walshift::transaction {

// values[i] belongs to Table::columns[i] and has its type. A dropped column is null.
using RowValues = std::vector<types::Value>;

struct TableRow {
  std::string key;  // Identifies the row in the store.
  RowValues values;
};

struct ScanBound {
  types::Value value;
  bool is_inclusive = true;
};

// Selects the rows whose first columns in `index` equal `equal_values`, and whose next column is
// within the bounds, which do not depend on its order. Values have exactly the columns' types. A
// null in `equal_values` matches nulls; a bound is not null and excludes them. The default selects
// the whole table. In an index that is not unique, the primary key's columns follow its own.
struct ScanRange {
  const catalog::Index* index = nullptr;  // Null is the same as the primary key.
  std::vector<types::Value> equal_values;
  std::optional<ScanBound> lower_bound;
  std::optional<ScanBound> upper_bound;
  storage::Direction direction = storage::Direction::kForward;
  types::ColumnMask unused_columns = 0;   // Their values in the returned rows are unspecified.
  std::string first_key;                  // Also excludes the store keys below this one.
  bool excludes_nulls = false;            // From the column after `equal_values`.
  std::optional<storage::KeyRange> keys;  // Replaces the values and the bounds.
  // The index and the primary key have all used columns, which decode_key_columns can read.
  bool is_index_only = false;
  bool needs_row_keys = true;  // Otherwise the keys of the returned rows are unspecified.
};

// Returns rows in index order, as of the statement that opened it. The table must outlive it.
// After the transaction ends, or rolls back to an earlier savepoint, it may only be destroyed.
class Scan {
 public:
  virtual ~Scan() = default;

  // Overwrites `row`, reusing its memory. Returns false at the end. Calls yield_if_due.
  virtual bool read_row(TableRow& row) = 0;

  // Moves the upper half of the unread key range to a new scan, or returns null if it cannot be
  // divided. Requires a forward scan of a view without writes. Different threads may use the two.
  virtual std::unique_ptr<Scan> split_range() = 0;
};

// Evaluates the SQL expressions of indexes.
class IndexEvaluator {
 public:
  virtual ~IndexEvaluator() = default;

  // Returns a value for each column of `index`, or nullopt if its predicate excludes `row`.
  virtual std::optional<RowValues> evaluate_key(const catalog::Table& table,
                                                const catalog::Index& index,
                                                const RowValues& row) = 0;

  // Returns whether release 0.1.0 can have stored other keys in `index` than evaluate_key gives.
  virtual bool may_have_outdated_keys(const catalog::Table& table, const catalog::Index& index) = 0;

  // Returns an evaluator of `index` for another thread, or null if its functions forbid that.
  virtual std::unique_ptr<IndexEvaluator> create_worker_evaluator(const catalog::Table& /*table*/,
                                                                  const catalog::Index& /*index*/) {
    return nullptr;
  }
};

// Returns the key of the row whose primary key columns, in index order, are `key_values`.
std::string make_row_key(const catalog::Table& table, std::span<const types::Value> key_values);

}  // namespace walshift::transaction
