#include "sql/planner/prefilters.h"

#include "sql/binder/expression_builder.h"
#include "sql/planner/query_level.h"

namespace walshift::sql {
namespace {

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

}  // namespace

void add_prefilter(Conjuncts& conjuncts, const Expression& condition, const FromItem& from,
                   Planner& planner) {
  const auto derive = [&]() -> std::optional<Expression> {
    const Usage usage(condition);
    if (usage.is_volatile || !usage.subqueries.empty() || !has_joined_function(from)) {
      return std::nullopt;
    }
    return make_expression(ExpressionKind::kTrueOnError, types::kBool, Expression(condition));
  };
  if (const Expression* prefilter = planner.derive_condition(&condition, &from, derive)) {
    conjuncts.emplace_back(make_conjunct(*prefilter)).is_redundant = true;
  }
}

}  // namespace walshift::sql
