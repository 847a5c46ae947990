#include "sql/ddl/stored_constants.h"

#include <algorithm>

#include "sql/parser/parser.h"
#include "types/cast.h"
#include "types/compare.h"
#include "types/format.h"

namespace walshift::sql::ddl {
namespace {

struct Constant {
  Oid type;
  types::Value value;
};

// Omits NULL, which has the same meaning in every type.
std::vector<Constant> list_constants(const std::string& text, const catalog::Table& table,
                                     Context& context) {
  const StandaloneExpression bound =
      bind_table_expression(*parse_expression(text), table, types::kUnknown, "stored expressions",
                            context.make_bind_environment());
  const auto is_untyped_string = [](const Expression& node) {
    return node.type.oid == types::kUnknown && !node.value.is_null();
  };
  std::vector<Constant> constants;
  visit_nodes(bound.expression, [&](const Expression& node) {
    if (node.kind == ExpressionKind::kCast && is_untyped_string(node.arguments[0])) {
      constants.push_back(
          {node.type.oid, types::parse_text(node.arguments[0].value.get_text(), node.type.oid,
                                            context.get_session().get_format_options())});
    } else if (!node.value.is_null() && !is_untyped_string(node)) {
      constants.push_back({node.type.oid, node.value});
    }
  });
  return constants;
}

// Compares in the type to which one of them converts implicitly.
bool are_constants_equal(Constant left, Constant right, const types::FormatOptions& options) {
  constexpr auto kImplicit = types::CastContext::kImplicit;
  if (left.type == right.type) {
    return left.value == right.value;
  }
  if (!types::can_cast(left.type, right.type, kImplicit)) {
    std::swap(left, right);
  }
  return types::can_cast(left.type, right.type, kImplicit) &&
         types::compare_values(
             types::cast_value(left.value, left.type, right.type, kImplicit, options), right.value,
             right.type) == 0;
}

}  // namespace

void check_stored_constants(const catalog::Table& original, const catalog::Table& altered,
                            Context& context) {
  if (std::ranges::all_of(original.columns, [&](const catalog::Column& column) {
        return column.type == altered.get_column(column.number).type;
      })) {
    return;
  }
  const auto are_equal = [&](const Constant& left, const Constant& right) {
    return are_constants_equal(left, right, context.get_session().get_format_options());
  };
  const auto check_expression = [&](const std::string& text, std::string_view object_name) {
    if (!text.empty() && !std::ranges::equal(list_constants(text, original, context),
                                             list_constants(text, altered, context), are_equal)) {
      throw Error(sql_state::kFeatureNotSupported,
                  "the new column type would change the value of a constant in \"{}\": {}",
                  object_name, text)
          .with_hint("Drop the constraint or index, and create it again for the new type.");
    }
  };
  for (const catalog::CheckConstraint& check : original.checks) {
    if (std::ranges::count(altered.checks, check.oid, &catalog::CheckConstraint::oid) != 0) {
      check_expression(check.expression, check.name);
    }
  }
  for (const catalog::Index& index : original.indexes) {
    if (altered.find_index(index.oid) != nullptr) {
      check_expression(index.predicate, index.name);
      for (const catalog::IndexElement& element : index.elements) {
        check_expression(element.expression, index.name);
      }
    }
  }
}

}  // namespace walshift::sql::ddl
