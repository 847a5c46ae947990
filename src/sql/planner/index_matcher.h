#pragma once

#include "sql/planner/restrictions.h"

namespace walshift::sql {

struct RangeMatch {
  IndexRange range;
  std::vector<const Restriction*> restrictions;  // Those that the range satisfies.
  std::vector<const MembershipTest*> drivers;    // Parallel to range.drivers.
  bool is_unique = false;  // Each combination of the drivers' rows selects at most one row.
};

struct OrderMatch {
  size_t key_count = 0;  // Of the requested order's prefix that the scan provides.
  bool is_backward = false;
};

// Compares conditions and orders with the keys of one index, which the primary key follows. The
// arguments of the constructor must outlive it.
class IndexMatcher {
 public:
  IndexMatcher(const FromItem& item, const catalog::Index& index);

  const catalog::Index& get_index() const { return index_; }
  // False if the binder has omitted the index's expressions, so that this statement may not use it.
  bool is_bound() const { return bound_ != nullptr || !index_.has_expressions(); }
  // Returns null unless the index is partial.
  const Expression* get_predicate() const {
    return bound_ != nullptr && bound_->predicate ? &*bound_->predicate : nullptr;
  }

  // Uses `preferred` before `others`. The result points into both.
  RangeMatch match_range(const Restrictions& preferred, const Restrictions& others,
                         size_t max_driver_count) const;

  // For an inverted index. `variables` are those of the table.
  std::optional<KeyCondition> match_containment(const Expression& condition,
                                                const VariableSet& variables) const;

  // Each row of the scan satisfies all of `restrictions`.
  OrderMatch match_order(const Order& order,
                         std::span<const Restriction* const> restrictions) const;

  // True if an entry has all columns of the table that are among `read_variables`.
  bool covers_variables(const VariableSet& read_variables) const;

 private:
  struct Key {
    catalog::AttributeNumber column;  // 0 for an expression.
    const Expression* expression;
    types::KeyOrder order;
  };

  bool is_key(const Expression& expression, const Key& key) const;
  std::vector<const Restriction*> list_restrictions(const Key& key, const Restrictions& preferred,
                                                    const Restrictions& others) const;

  const FromItem& item_;
  const catalog::Index& index_;
  const BoundIndex* bound_ = nullptr;  // Null for an index without expressions.
  std::vector<Key> keys_;
};

}  // namespace walshift::sql
