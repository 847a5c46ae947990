#include "sql/planner/index_matcher.h"

#include <absl/algorithm/container.h>

#include "sql/functions/function.h"
#include "transaction/inverted_index.h"
#include "types/key_decoder.h"

namespace walshift::sql {
namespace {

bool has_driver(const RangeMatch& match, const Restriction& restriction) {
  return restriction.driver == nullptr || absl::c_linear_search(match.drivers, restriction.driver);
}

// Returns the equality that multiplies the number of ranges least, or null.
const Restriction* choose_equality(const std::vector<const Restriction*>& restrictions,
                                   const RangeMatch& match, size_t max_driver_count) {
  const Restriction* best = nullptr;
  double best_count = 0;
  for (const Restriction* restriction : restrictions) {
    const bool adds_driver = !has_driver(match, *restriction);
    const double count = adds_driver ? restriction->driver->rows.estimate.row_count : -1;
    if (restriction->condition.is_equality() && (best == nullptr || count < best_count) &&
        (!adds_driver || match.drivers.size() < max_driver_count)) {
      best = restriction;
      best_count = count;
    }
  }
  return best;
}

bool has_single_value(const Restriction* restriction) {
  return restriction->condition.is_equality() && restriction->driver == nullptr;
}

}  // namespace

IndexMatcher::IndexMatcher(const FromItem& item, const catalog::Index& index)
    : item_(item), index_(index) {
  if (const auto bound = std::ranges::find(item.indexes, &index, &BoundIndex::index);
      bound != item.indexes.end()) {
    bound_ = &*bound;
  }
  for (size_t i = 0; i < index.columns.size(); ++i) {
    keys_.push_back({index.columns[i], bound_ ? &bound_->keys[i] : nullptr, index.get_order(i)});
  }
  if (const auto& primary_key = item.table->primary_key; primary_key && !index.is_primary_key()) {
    for (size_t i = 0; i < primary_key->columns.size(); ++i) {
      keys_.push_back({primary_key->columns[i], nullptr, primary_key->get_order(i)});
    }
  }
}

bool IndexMatcher::is_key(const Expression& expression, const Key& key) const {
  return key.column != 0 ? is_variable_reference(expression, item_.variables.first + key.column - 1)
                         : key.expression != nullptr && is_same_key(expression, *key.expression);
}

std::vector<const Restriction*> IndexMatcher::list_restrictions(const Key& key,
                                                                const Restrictions& preferred,
                                                                const Restrictions& others) const {
  std::vector<const Restriction*> matches;
  for (const Restrictions* restrictions : {&preferred, &others}) {
    for (const Restriction& restriction : *restrictions) {
      if (is_key(*restriction.condition.operand, key)) {
        matches.push_back(&restriction);
      }
    }
  }
  return matches;
}

RangeMatch IndexMatcher::match_range(const Restrictions& preferred, const Restrictions& others,
                                     size_t max_driver_count) const {
  RangeMatch match;
  IndexRange& range = match.range;
  // A unique index stores the primary key in the value of most entries.
  const size_t key_count = index_.is_unique ? index_.columns.size() : keys_.size();
  for (const Key& key : std::span(keys_).first(key_count)) {
    const auto restrictions = list_restrictions(key, preferred, others);
    const Restriction* equality = choose_equality(restrictions, match, max_driver_count);
    if (equality == nullptr) {
      for (const Restriction* restriction : restrictions) {
        if (!restriction->condition.is_equality()) {
          range.bounds.push_back(restriction->condition);
          match.restrictions.push_back(restriction);
        }
      }
      break;
    }
    if (!has_driver(match, *equality)) {
      match.drivers.push_back(equality->driver);
      range.drivers.push_back(equality->driver->rows.root);
    }
    range.equalities.push_back(equality->condition);
    if (!absl::c_linear_search(match.restrictions, equality)) {
      match.restrictions.push_back(equality);
    }
  }
  match.is_unique =
      index_.is_unique && range.equalities.size() == key_count &&
      std::ranges::count(range.equalities, KeyTest::kIsNull, &KeyCondition::test) == 0;
  return match;
}

std::optional<KeyCondition> IndexMatcher::match_containment(const Expression& condition,
                                                            const VariableSet& variables) const {
  const std::string_view name =
      condition.kind == ExpressionKind::kCall ? condition.function->name : std::string_view();
  using enum catalog::IndexMethod;
  static constexpr std::tuple<catalog::IndexMethod, std::string_view, KeyTest> kOperators[] = {
      {kGin, "@>", KeyTest::kContains},
      {kGin, "<@", KeyTest::kContains},
      {kGin, "?", KeyTest::kHasKey},
      {kGinPaths, "@>", KeyTest::kContains},
      {kGinPaths, "<@", KeyTest::kContains},
      {kGinTrigrams, "~~", KeyTest::kMatches},
      {kGinTrigrams, "~~*", KeyTest::kMatchesIgnoringCase}};
  for (const auto& [method, symbol, test] : kOperators) {
    if (method == index_.method && symbol == name) {
      const Expression& operand = condition.arguments[name == "<@" ? 1 : 0];
      const Expression& value = condition.arguments[name == "<@" ? 0 : 1];
      for (size_t position = 0; position < index_.columns.size(); ++position) {
        if (transaction::has_tokens(*item_.table, index_, position) &&
            is_key(operand, keys_[position]) && !Usage(value).reads_any(variables)) {
          return KeyCondition{test, &operand, &value};
        }
      }
    }
  }
  return std::nullopt;
}

OrderMatch IndexMatcher::match_order(const Order& order,
                                     std::span<const Restriction* const> restrictions) const {
  const auto is_restricted = [&](const Key& key, const auto& is_relevant) {
    return std::ranges::any_of(restrictions, [&](const Restriction* restriction) {
      return is_relevant(restriction) && is_key(*restriction->condition.operand, key);
    });
  };
  const auto can_be_null = [&](const Key& key) {
    return (key.column == 0 || !item_.table->get_column(key.column).is_not_null) &&
           !is_restricted(key, [](auto* restriction) {
             return restriction->condition.test != KeyTest::kIsNull;
           });
  };
  // The keys before `next_key` are equal among the rows that the matched prefix does not order.
  auto next_key = keys_.begin();
  const auto is_next_key_constant = [&] {
    return is_restricted(*next_key, has_single_value) ||
           (next_key->column != 0 &&
            std::ranges::find(keys_, next_key->column, &Key::column) != next_key);
  };
  const auto is_constant = [&](const Expression& expression) {
    const bool is_row_determined = next_key == keys_.end() && item_.table->primary_key;
    return (is_row_determined && expression.kind == ExpressionKind::kVariable &&
            expression.index - item_.variables.first < item_.variables.count) ||
           std::any_of(keys_.begin(), next_key,
                       [&](auto& key) { return is_key(expression, key); }) ||
           std::ranges::any_of(restrictions, [&](const Restriction* restriction) {
             return has_single_value(restriction) &&
                    is_same_key(*restriction->condition.operand, expression);
           });
  };
  size_t key_count = 0;
  std::optional<bool> is_backward;
  for (const OrderKey& requested : order) {
    while (next_key != keys_.end() && is_next_key_constant()) {
      ++next_key;
    }
    if (!is_constant(*requested.expression)) {
      if (next_key == keys_.end() || !is_key(*requested.expression, *next_key)) {
        break;
      }
      const bool is_reversed = requested.is_descending != next_key->order.is_descending;
      if (is_backward.value_or(is_reversed) != is_reversed ||
          ((requested.nulls_first != next_key->order.are_nulls_first) != is_reversed &&
           can_be_null(*next_key))) {
        break;
      }
      is_backward = is_reversed;
      ++next_key;
    }
    ++key_count;
  }
  // A prefix of constants saves no sorting.
  return {is_backward || key_count == order.size() ? key_count : 0, is_backward.value_or(false)};
}

bool IndexMatcher::covers_variables(const VariableSet& read_variables) const {
  return std::ranges::all_of(item_.table->columns, [&](const catalog::Column& column) {
    return !read_variables.contains(item_.variables.first + column.number - 1) ||
           (std::ranges::count(keys_, column.number, &Key::column) > 0 &&
            types::can_decode_key(column.type.oid));
  });
}

}  // namespace walshift::sql
