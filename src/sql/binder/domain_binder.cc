#include "sql/binder/domain_binder.h"

#include "sql/binder/binder.h"
#include "sql/binder/expression_binder.h"
#include "sql/parser/parser.h"

namespace walshift::sql {
namespace {

// The arguments are a value, whether it satisfies a constraint, and the names of the domain and of
// that constraint. NOT NULL has no name.
types::Value require_constraint(const FunctionCall& call) {
  if (call[1].is_null() || call[1].get_bool()) {
    return call[0];
  }
  throw make_domain_violation(call[2].get_text(), call[3].get_text());
}

// `type_name` must be valid. Returns nullptr unless it names a domain, an array of one, or a column
// of one.
const catalog::Domain* find_signature_domain(const Node& type_name,
                                             const BindEnvironment& environment) {
  const catalog::Catalog& catalog = environment.catalog;
  const std::vector<std::string> names = type_name["names"].get_strings();
  if (!type_name["pct_type"]) {
    return catalog.find_domain(types::get_scalar_type(catalog.resolve_user_type(
        names.size() > 1 ? names.end()[-2] : "", names.back(), environment.search_path)));
  }
  const catalog::RowType row_type = *catalog.find_row_type(
      resolve_row_type_name(std::span(names).first(names.size() - 1), environment).oid);
  return catalog.find_domain(
      std::ranges::find(row_type.columns, names.back(), &catalog::Column::name)->domain_oid);
}

}  // namespace

Error make_domain_violation(std::string_view domain_name, std::string_view check_name) {
  if (check_name.empty()) {
    return {sql_state::kNotNullViolation, "domain {} does not allow null values", domain_name};
  }
  return Error(sql_state::kCheckViolation, "value for domain {} violates check constraint \"{}\"",
               domain_name, check_name)
      .with_field(ErrorField::kConstraint, std::string(check_name));
}

const catalog::Domain* find_named_domain(const Node& type_name,
                                         const BindEnvironment& environment) {
  const catalog::Catalog& catalog = environment.catalog;
  if (catalog.get_domains().empty() || type_name["arrayBounds"] || type_name["typmods"] ||
      type_name["setof"] || type_name["names"].size() > 2) {
    return nullptr;
  }
  const std::vector<std::string> names = type_name["names"].get_strings();
  return catalog.find_domain(catalog.resolve_user_type(names.size() == 2 ? names[0] : "",
                                                       names.back(), environment.search_path));
}

types::Type get_alias_type(const catalog::Domain& domain, bool is_array) {
  if (domain.has_constraints()) {
    throw Error(
        sql_state::kFeatureNotSupported,
        "domain {} has constraints, and is supported only for a column or in a statement's cast",
        domain.name);
  }
  const types::Type type = domain.value.type;
  return {is_array ? types::get_array_type(type.oid) : type.oid, type.typmod};
}

Oid resolve_signature_type(const Node& type_name, const BindEnvironment& environment) {
  const types::Type type = type_name["pct_type"]
                               ? resolve_column_type(type_name["names"].get_strings(), environment)
                               : resolve_element_type_name(type_name, environment);
  if (const catalog::Domain* domain = find_signature_domain(type_name, environment);
      domain != nullptr && type.typmod != types::kNoTypmod) {
    throw Error(
        sql_state::kFeatureNotSupported,
        "domain {} has a length or precision, and is not supported for a parameter or result",
        domain->name)
        .with_hint("Use the base type, and cast the value to the domain.");
  }
  return type.oid;
}

Expression make_domain_cast(Expression value, const catalog::Domain& domain, Scope& scope) {
  static const Function function{
      .name = "require_constraint",
      .parameters = {types::kAnyElement, types::kBool, types::kText, types::kText},
      .result_type = types::kAnyElement,
      .is_strict = false,
      .evaluate = require_constraint};
  const types::Type type = domain.value.type;
  coerce_expression(value, type, scope, types::CastContext::kExplicit);
  SharedOperands shared(scope);
  const Expression operand = shared.add_operand(std::move(value));
  Expression result = operand;
  const auto add_constraint = [&](Expression condition, std::string_view name) {
    result = make_expression(ExpressionKind::kCall, type, std::move(result), std::move(condition),
                             make_constant(types::kText, types::Value::from_text(domain.name)),
                             make_constant(types::kText, types::Value::from_text(name)));
    result.function = &function;
  };
  if (domain.value.is_not_null) {
    add_constraint(make_not(make_is_null(operand)), "");
  }
  Scope value_scope(scope.state);
  value_scope.add_relation({.name = domain.name, .columns = {{operand, domain.value.name}}});
  const ScopedValue is_stored(scope.state.is_stored_expression, true);
  for (const catalog::CheckConstraint& check : domain.checks) {
    add_constraint(*bind_clause(*parse_expression(check.expression), {"CHECK"}, value_scope),
                   check.name);
  }
  return shared.wrap_body(std::move(result));
}

}  // namespace walshift::sql
