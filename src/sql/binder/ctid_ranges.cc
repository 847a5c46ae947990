#include "sql/binder/ctid_ranges.h"

#include "sql/binder/expression_binder.h"

namespace walshift::sql {
namespace {

// Returns the sign of the difference between any row's ctid and the argument.
types::Value compare_with_bound(const FunctionCall& call) {
  const int64_t bound = call[0].get_integer();
  if (bound > 0 && bound < UINT16_MAX) {
    throw_unsupported(fmt::format("the ctid bound {}, which splits a block,",
                                  types::format_text(call[0], types::kTid)));
  }
  return types::Value::from_integer(bound == 0 ? 1 : -1);
}

Expression bind_comparison(std::string_view operator_name, const Node& bound, Scope& scope) {
  static const Function function{.name = "compare_ctid",
                                 .parameters = {types::kTid},
                                 .result_type = types::kInt4,
                                 .evaluate = compare_with_bound};
  Expression sign = make_call({&function, {types::kTid}, {0}, types::kInt4},
                              make_list(bind_expression(bound, scope)), scope);
  return make_operator(operator_name, make_list(std::move(sign), make_integer(0)), scope);
}

}  // namespace

bool is_ctid_range(const Node& node, const Scope& scope) {
  const Node& fields = node["lexpr"]["fields"];
  // A definition, whose environment has no time zone, must not depend on the mapping.
  if (fields.size() == 0 || fields.at(fields.size() - 1).get_string() != "ctid" ||
      scope.relations.size() != 1 || !scope.state.environment.time_zone) {
    return false;
  }
  const ScopeRelation& relation = scope.relations[0];
  const std::vector<std::string> names = fields.get_strings();
  const std::string& kind = node["kind"].get_string();
  const std::string name = node["name"].get_strings().back();
  return relation.is_catalog_relation && !relation.is_view &&
         relation.find_column("ctid") == nullptr &&
         (names.size() == 1 ||
          scope.find_relation(std::span(names).first(names.size() - 1)) == &relation) &&
         (kind == "AEXPR_BETWEEN" ||
          (kind == "AEXPR_OP" && (name == "<" || name == "<=" || name == ">" || name == ">=")));
}

Expression bind_ctid_range(const Node& node, Scope& scope) {
  const Node& bounds = node["rexpr"];
  if (node["kind"].get_string() == "AEXPR_OP") {
    return bind_comparison(node["name"].get_strings().back(), bounds, scope);
  }
  std::vector<Expression> terms = make_list(bind_comparison(">=", bounds.at(0), scope));
  terms.push_back(bind_comparison("<=", bounds.at(1), scope));
  return make_junction(ExpressionKind::kAnd, std::move(terms));
}

}  // namespace walshift::sql
