#include "sql/binder/collation.h"

#include "sql/binder/expression_binder.h"

namespace walshift::sql {
namespace {

using types::Collation;

constexpr SqlState kCollationMismatch = "42P21";
constexpr SqlState kIndeterminateCollation = "42P22";

bool is_collatable(Oid type) {
  return type == types::kUnknown || types::is_string_type(types::get_scalar_type(type));
}

struct Derivation {
  Collation collation = Collation::kDefault;
  bool is_explicit = false;
};

// A COLLATE clause overrides a column's collation, and that overrides the default.
Derivation combine_derivations(Derivation left, Derivation right) {
  if (left.is_explicit != right.is_explicit || left.collation == right.collation) {
    return left.is_explicit ? left : right;
  }
  if (left.is_explicit) {
    throw Error(kCollationMismatch, "collation mismatch between explicit collations");
  }
  if (left.collation == Collation::kDefault || right.collation == Collation::kDefault) {
    return {std::max(left.collation, right.collation)};
  }
  return {Collation::kIndeterminate};
}

Derivation derive_collation(const Expression& expression);

Derivation derive_common_collation(std::span<const Expression> operands) {
  Derivation result;
  for (const Expression& operand : operands) {
    result = combine_derivations(result, derive_collation(operand));
  }
  return result;
}

Derivation derive_collation(const Expression& expression) {
  if (!is_collatable(expression.type.oid)) {
    return {};
  }
  if (expression.has_collate_clause || expression.collation != Collation::kDefault) {
    return {expression.collation, expression.has_collate_clause};
  }
  if (expression.query) {
    return {derive_collation(expression.query->outputs[0].expression).collation};
  }
  if (expression.type.oid == types::kName && expression.arguments.empty()) {
    return {Collation::kC};
  }
  return derive_common_collation(
      std::span(expression.arguments).subspan(expression.kind == ExpressionKind::kLet ? 1 : 0));
}

}  // namespace

Collation resolve_collation(const Node& name, Oid type, const BindEnvironment& environment) {
  if (!name) {
    return Collation::kDefault;
  }
  const std::string& text = get_builtin_name(name, sql_state::kUndefinedObject);
  const auto* info = std::ranges::find(types::kCollations, text, &types::CollationInfo::name);
  if (info == std::end(types::kCollations)) {
    throw_unsupported(fmt::format("collation \"{}\"", text));
  }
  if (info->collation == Collation::kUnicode && !environment.catalog.has_unicode_rules()) {
    throw_unsupported(fmt::format("collation \"{}\" before the migration to Unicode rules", text));
  }
  if (!is_collatable(type)) {
    throw Error(sql_state::kDatatypeMismatch, "collations are not supported by type {}",
                types::format_type(type));
  }
  return info->collation;
}

void inherit_collation(Expression& column, const Expression& source) {
  column.collation =
      combine_derivations({column.collation}, {derive_collation(source).collation}).collation;
}

void copy_collation(Expression& variable, const Expression& source) {
  const Derivation derivation = derive_collation(source);
  variable.collation = derivation.collation;
  variable.has_collate_clause = derivation.is_explicit;
}

Collation require_collation(std::span<const Expression> operands) {
  const Collation collation = derive_common_collation(operands).collation;
  if (collation == Collation::kIndeterminate) {
    throw Error(kIndeterminateCollation, "could not determine which collation to use")
        .with_hint("Use the COLLATE clause to set the collation explicitly.");
  }
  return collation;
}

}  // namespace walshift::sql
