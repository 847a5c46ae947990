#include "sql/binder/index_binder.h"

#include <algorithm>

#include "sql/binder/expression_binder.h"
#include "sql/binder/implication.h"
#include "sql/functions/function.h"
#include "sql/parser/parser.h"
#include "types/text.h"
#include "types/zone_history.h"

namespace walshift::sql {
namespace {

constexpr Clause kIndexClause{.name = "index expressions", .allows_subqueries = false};

bool contains_kind(const Expression& expression, ExpressionKind kind) {
  return contains_node(expression, [&](const Expression& node) { return node.kind == kind; });
}

Expression bind_stored_expression(const std::string& text, types::Type type, Scope& scope) {
  const ScopedValue is_stored(scope.state.is_stored_expression, true);
  Expression expression = *bind_clause(*parse_expression(text), kIndexClause, scope, type);
  if (contains_kind(expression, ExpressionKind::kConstant)) {
    visit_nodes(expression, [&](const Expression& node) {
      if (node.kind == ExpressionKind::kVariable) {
        scope.state.index_constant_operands.push_back(node.index);
      }
    });
  }
  return expression;
}

Expression bind_column_name(const std::string& name, const Scope& scope) {
  if (const OutputColumn* column = scope.find_column(name)) {
    return column->expression;
  }
  throw Error(sql_state::kUndefinedColumn, "column \"{}\" does not exist", name);
}

BoundIndex bind_index(const catalog::Table& table, const catalog::Index& index, Scope& scope) {
  BoundIndex bound{&index};
  for (size_t i = 0; i < index.columns.size(); ++i) {
    bound.keys.push_back(
        index.columns[i] != 0
            ? bind_column_name(table.get_column(index.columns[i]).name, scope)
            : bind_stored_expression(index.elements[i].expression, types::kUnknown, scope));
  }
  if (!index.predicate.empty()) {
    bound.predicate = bind_stored_expression(index.predicate, types::kBool, scope);
  }
  return bound;
}

// True if the session's zone can give a zone argument in `expression` another meaning than it has
// in the stored keys.
bool has_overridden_abbreviation(const Expression& expression, BindState& state) {
  return contains_node(expression, [&](const Expression& node) {
    if (node.function == nullptr || !node.function->session_independent_variant ||
        !state.environment.time_zone) {
      return false;
    }
    const Expression& zone =
        node.function->name == "timezone" ? node.arguments.front() : node.arguments.back();
    const bool is_constant = zone.kind == ExpressionKind::kConstant && !zone.value.is_null();
    const std::string name = is_constant ? types::convert_to_lower(zone.value.get_text()) : "";
    if (is_constant && !types::find_zone_abbreviation(name)) {
      return false;
    }
    state.literal_zone = state.environment.time_zone;
    const std::vector<std::string> names = types::list_redefined_abbreviations(*state.literal_zone);
    return is_constant ? std::ranges::count(names, name) > 0 : !names.empty();
  });
}

// The stored keys result from a comparison with the lower bounds. See normalize_vector_operands.
bool compares_vectors(const Expression& expression) {
  return contains_node(expression, [](const Expression& node) {
    return node.kind == ExpressionKind::kSlice && node.type.oid == types::kOidVector;
  });
}

bool contains_all(const std::vector<Expression>& set, const std::vector<Expression>& subset) {
  return std::ranges::all_of(subset, [&](const Expression& element) {
    return std::ranges::any_of(
        set, [&](const Expression& other) { return are_expressions_equal(element, other); });
  });
}

}  // namespace

void append_bound_index(BoundIndexes& indexes, const catalog::Table& table,
                        const catalog::Index& index, const std::vector<OutputColumn>& columns,
                        BindState& state) {
  if (!index.has_expressions()) {
    return;
  }
  // The text of an index is no part of a view that reads the table.
  const ScopedValue expanding_views(state.expanding_views, {});
  const ScopedValue view_sources(state.view_sources, {});
  Scope scope(state);
  scope.add_relation({.name = table.name, .columns = columns});
  BoundIndex bound = bind_index(table, index, scope);
  const auto has_other_keys = [&](const Expression& expression) {
    // The migration verifies or rebuilds an index with such a cast.
    return (!index.has_verified_keys && has_cast_to_seconds(expression)) ||
           has_overridden_abbreviation(expression, state) || compares_vectors(expression);
  };
  if (std::ranges::none_of(bound.keys, has_other_keys) &&
      !(bound.predicate && has_other_keys(*bound.predicate))) {
    indexes.push_back(std::move(bound));
  }
}

BoundIndexes bind_indexes(const catalog::Table& table, const std::vector<OutputColumn>& columns,
                          BindState& state) {
  BoundIndexes indexes;
  for (const catalog::Index& index : table.indexes) {
    append_bound_index(indexes, table, index, columns, state);
  }
  return indexes;
}

bool has_parameter_for_index_constant(const Expression& condition, const BindState& state) {
  if (state.index_constant_operands.empty()) {
    return false;
  }
  if (condition.kind == ExpressionKind::kAnd) {
    return std::ranges::any_of(condition.arguments, [&](const Expression& operand) {
      return has_parameter_for_index_constant(operand, state);
    });
  }
  return contains_kind(condition, ExpressionKind::kParameter) &&
         contains_node(condition, [&](const Expression& node) {
           return node.kind == ExpressionKind::kVariable &&
                  std::ranges::count(state.index_constant_operands, node.index) > 0;
         });
}

std::vector<Oid> infer_arbiter_indexes(const Node& inference, const catalog::Table& table,
                                       Scope& scope) {
  if (const std::string& name = inference["conname"].get_string(); !name.empty()) {
    const catalog::Index* index = table.find_index(name);
    if (index == nullptr || index->constraint_oid == kInvalidOid) {
      throw Error(sql_state::kUndefinedObject,
                  "unique constraint \"{}\" for table \"{}\" does not exist", name, table.name);
    }
    return {index->oid};
  }
  std::vector<Expression> keys;
  for (const Node& element : inference["indexElems"]) {
    if (element["collation"] || element["opclass"]) {
      throw_unsupported("a collation or operator class in an ON CONFLICT target");
    }
    if (element["ordering"].get_string() != "SORTBY_DEFAULT" ||
        element["nulls_ordering"].get_string() != "SORTBY_NULLS_DEFAULT") {
      throw Error(sql_state::kInvalidColumnReference,
                  "a sort order is not allowed in ON CONFLICT clause");
    }
    keys.push_back(element["expr"]
                       ? *bind_clause(element["expr"], kIndexClause, scope, types::kUnknown)
                       : bind_column_name(element["name"].get_string(), scope));
  }
  const std::optional<Expression> condition =
      bind_clause(inference["whereClause"], kIndexClause, scope);
  const auto is_match = [&](const BoundIndex& index) {
    return contains_all(keys, index.keys) && contains_all(index.keys, keys) &&
           (!index.predicate ||
            (condition && is_implied(*index.predicate, std::array{&*condition})));
  };
  std::vector<Oid> oids;
  for (const catalog::Index* index : table.list_indexes()) {
    if (index->is_unique && (!inference || (index->is_valid && !index->is_exclusion &&
                                            is_match(bind_index(table, *index, scope))))) {
      oids.push_back(index->oid);
    }
  }
  if (oids.empty() && inference) {
    throw Error(
        sql_state::kInvalidColumnReference,
        "there is no unique or exclusion constraint matching the ON CONFLICT specification");
  }
  return oids;
}

}  // namespace walshift::sql
