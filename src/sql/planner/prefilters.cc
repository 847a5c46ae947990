#include "sql/planner/prefilters.h"

#include "sql/binder/expression_builder.h"
#include "sql/planner/query_level.h"

namespace walshift::sql {
namespace {

constexpr size_t kMaxCopiedNodeCount = 256;

bool has_joined_function(const FromItem& item) {
  return std::ranges::any_of(item.children,
                             [](const FromItem& child) {
                               return child.kind == FromKind::kFunction ||
                                      has_joined_function(child);
                             }) ||
         std::ranges::any_of(list_item_queries(item), [](const Query* query) {
           return query->from && has_joined_function(*query->from);
         });
}

bool can_copy(const Expression& expression) {
  size_t node_count = 0;
  return !contains_node(expression,
                        [&](const Expression& node) {
                          return ++node_count > kMaxCopiedNodeCount || node.query;
                        }) &&
         !is_volatile(expression) && !calls_routine(expression);
}

// True if `query` has no FROM clause, and at most WHERE separates its outputs from its result.
bool is_projection(const Query& query) {
  return !query.from && query.common_tables.empty() && !query.is_grouped && query.windows.empty() &&
         query.row_functions.empty() && query.order_by.empty() && !query.offset && !query.limit &&
         query.distinct_outputs.empty();
}

// A view computes its columns after its joins, in a subquery without FROM. Replaces the references
// of `condition` to such columns of `item` with their expressions.
void inline_computed_columns(Expression& condition, const FromItem& item) {
  for (size_t i = item.children.size(); i-- > 0;) {
    if (!item.is_nullable_child(i)) {
      inline_computed_columns(condition, item.children[i]);
    }
  }
  if (item.kind != FromKind::kSubquery || !is_projection(*item.query) || !can_copy(condition)) {
    return;
  }
  visit_all_nodes(condition, [&](Expression& node) {
    const uint32_t index = node.index - item.variables.first;
    if (node.kind == ExpressionKind::kVariable && index < item.variables.count &&
        can_copy(item.query->outputs[index].expression)) {
      node = item.query->outputs[index].expression;
    }
  });
}

// `rewrite` receives a copy of `condition`, and returns false if that is of no use.
void add_copy(Conjuncts& conjuncts, const Expression& condition, const FromItem& from,
              Planner& planner, const auto& rewrite) {
  const auto derive = [&]() -> std::optional<Expression> {
    if (!can_copy(condition)) {
      return std::nullopt;
    }
    Expression prefilter =
        make_expression(ExpressionKind::kTrueOnError, types::kBool, Expression(condition));
    return rewrite(prefilter.arguments[0]) ? std::optional(std::move(prefilter)) : std::nullopt;
  };
  if (const Expression* prefilter = planner.derive_condition(&condition, &from, derive)) {
    conjuncts.emplace_back(make_conjunct(*prefilter)).is_redundant = true;
  }
}

}  // namespace

void add_prefilter(Conjuncts& conjuncts, const Expression& condition, const FromItem& from,
                   Planner& planner) {
  if (has_joined_function(from)) {
    add_copy(conjuncts, condition, from, planner, [](const Expression&) { return true; });
  }
}

void add_computed_column_prefilters(Conjuncts& conjuncts, const FromItem& join, Planner& planner) {
  if (!has_joined_function(join)) {
    return;
  }
  for (const Expression* condition : list_expressions(conjuncts)) {
    add_copy(conjuncts, *condition, join, planner, [&](Expression& copy) {
      inline_computed_columns(copy, join);
      return !are_expressions_equal(copy, *condition);
    });
  }
}

}  // namespace walshift::sql
