#include "sql/binder/equality.h"

#include <tuple>

#include "sql/stack_guard.h"

namespace walshift::sql {
namespace {

// Each of these lists the members that determine a part's result. A member that defines variables
// precedes those that read them.
auto list_members(const SortKey& key) {
  return std::tie(key.is_descending, key.nulls_first, key.expression);
}

auto list_members(const OutputSortKey& key) {
  return std::tie(key.output_index, key.is_descending, key.nulls_first);
}

auto list_members(const OutputColumn& output) { return std::tie(output.expression); }
auto list_members(const FrameBound& bound) { return std::tie(bound.kind, bound.offset); }
auto list_members(const RowFunction& function) {
  return std::tie(function.call, function.variables, function.expands_record);
}
auto list_members(const GroupKey& key) { return std::tie(key.expression); }

auto list_members(const AggregateCall& call) {
  return std::tie(call.is_distinct, call.call, call.order_by, call.filter);
}

auto list_members(const WindowCall& call) {
  return std::tie(call.function, call.is_rows_mode, call.call, call.filter, call.partition_by,
                  call.order_by, call.frame_start, call.frame_end);
}

auto list_members(const CommonTable& table) {
  return std::tie(table.is_distinct, table.is_materialized, table.query, table.recursive_query);
}

auto list_members(const FromItem& item) {
  return std::tie(item.kind, item.variables, item.table, item.partitions.catalog_instance_id,
                  item.locks_rows, item.wait_policy, item.lock_mode, item.virtual_table,
                  item.functions, item.has_ordinality, item.rows, item.query, item.right_queries,
                  item.set_operator, item.keeps_duplicates, item.common_table, item.children,
                  item.join_kind, item.condition);
}

auto list_members(const Query& query) {
  return std::tie(query.common_tables, query.from, query.where, query.late_filter, query.is_grouped,
                  query.group_keys, query.aggregates, query.having, query.windows,
                  query.row_functions, query.outputs, query.visible_count, query.order_by,
                  query.distinct_outputs, query.offset, query.limit);
}

// Two bindings of one text define different variables and WITH queries. This pairs them as it goes.
class Comparer {
 public:
  bool compare(const Expression& left, const Expression& right) {
    if (left.kind != right.kind || left.type != right.type || left.function != right.function ||
        left.value != right.value ||
        (left.is_explicit != right.is_explicit && left.type.typmod != types::kNoTypmod) ||
        !compare(left.query, right.query)) {
      return false;
    }
    if (left.kind == ExpressionKind::kLet || left.kind == ExpressionKind::kAnyElement ||
        left.kind == ExpressionKind::kAnyRow) {
      const auto count = static_cast<uint32_t>(left.query ? left.query->visible_count : 1);
      variables_.emplace_back(VariableRange{left.index, count}, right.index);
    } else if (left.index != right.index) {
      return left.kind == ExpressionKind::kVariable && are_paired(left.index, right.index);
    }
    return compare(left.arguments, right.arguments);
  }

  template <typename Part>
  bool compare(const Part& left, const Part& right) {
    if constexpr (std::is_scalar_v<Part>) {
      return left == right;
    } else {
      stack_guard_.check_depth();
      if constexpr (requires { left.variable; }) {
        variables_.emplace_back(VariableRange{left.variable, 1}, right.variable);
      } else if constexpr (std::is_same_v<Part, CommonTable>) {
        common_tables_.emplace_back(&left, &right);
      }
      return compare_members(list_members(left), list_members(right));
    }
  }

  template <typename Part>
  bool compare(const std::vector<Part>& left, const std::vector<Part>& right) {
    return std::ranges::equal(
        left, right, [&](const Part& first, const Part& second) { return compare(first, second); });
  }

 private:
  template <typename Part>
  bool compare(const std::optional<Part>& left, const std::optional<Part>& right) {
    return left && right ? compare(*left, *right) : !left && !right;
  }

  template <typename Part>
  bool compare(const std::shared_ptr<const Part>& left, const std::shared_ptr<const Part>& right) {
    if constexpr (std::is_same_v<Part, catalog::Table>) {
      return left == right || (left && right && left->oid == right->oid);
    } else {
      return left == right || (left && right && compare(*left, *right));
    }
  }

  bool compare(const CommonTable* left, const CommonTable* right) {
    return left == right || std::ranges::count(common_tables_, std::pair(left, right)) > 0;
  }

  bool compare(const VariableRange& left, const VariableRange& right) {
    variables_.emplace_back(left, right.first);
    return left.count == right.count;
  }

  template <size_t kIndex = 0, typename Members>
  bool compare_members(const Members& left, const Members& right) {
    if constexpr (kIndex == std::tuple_size_v<Members>) {
      return true;
    } else {
      return compare(std::get<kIndex>(left), std::get<kIndex>(right)) &&
             compare_members<kIndex + 1>(left, right);
    }
  }

  bool are_paired(VariableIndex left, VariableIndex right) const {
    return std::ranges::any_of(variables_, [&](const auto& pair) {
      const uint32_t offset = left - pair.first.first;
      return offset < pair.first.count && right == pair.second + offset;
    });
  }

  // A range of the left part, and the first variable of the same range in the right part.
  std::vector<std::pair<VariableRange, VariableIndex>> variables_;
  std::vector<std::pair<const CommonTable*, const CommonTable*>> common_tables_;
  StackGuard stack_guard_;
};

}  // namespace

bool are_expressions_equal(const Expression& left, const Expression& right) {
  return Comparer().compare(left, right);
}

bool are_calls_equal(const AggregateCall& left, const AggregateCall& right) {
  return Comparer().compare(left, right);
}

bool are_calls_equal(const WindowCall& left, const WindowCall& right) {
  return Comparer().compare(left, right);
}

bool have_equal_keys(const WindowCall& left, const WindowCall& right) {
  Comparer comparer;
  return comparer.compare(left.partition_by, right.partition_by) &&
         comparer.compare(left.order_by, right.order_by);
}

}  // namespace walshift::sql
