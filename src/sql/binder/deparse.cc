#include "sql/binder/deparse.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <map>

#include "common/error.h"
#include "sql/binder/column_name.h"
#include "sql/binder/routine_binder.h"
#include "sql/stack_guard.h"
#include "types/bit_string.h"
#include "types/identifier.h"

namespace walshift::sql {
namespace {

std::string format_qualified_name(const Node& names) {
  std::vector<std::string> parts;
  for (const Node& name : names) {
    parts.push_back(types::quote_identifier(name.get_string()));
  }
  return fmt::to_string(fmt::join(parts, "."));
}

// Writes parentheses around every operator, so that precedence never matters.
class Deparser {
 public:
  Deparser(const BindEnvironment& environment, const Renaming& renaming,
           const catalog::Table* table)
      : environment_(environment), renaming_(renaming), table_(table) {}

  std::string format_node(const Node& node) const {
    using Self = Deparser;
    static const std::map<std::string_view, std::string (Self::*)(const Node&) const> kFormatters{
        {"A_ArrayExpr", &Self::format_array},
        {"A_Const", &Self::format_constant},
        {"A_Expr", &Self::format_operator},
        {"A_Indirection", &Self::format_indirection},
        {"BoolExpr", &Self::format_boolean_operator},
        {"BooleanTest", &Self::format_test},
        {"CaseExpr", &Self::format_case},
        {"CoalesceExpr", &Self::format_keyword_call},
        {"CollateClause", &Self::format_collation},
        {"ColumnRef", &Self::format_column},
        {"FuncCall", &Self::format_function_call},
        {"MinMaxExpr", &Self::format_keyword_call},
        {"NamedArgExpr", &Self::format_named_argument},
        {"NullTest", &Self::format_test},
        {"RowExpr", &Self::format_keyword_call},
        {"SQLValueFunction", &Self::format_value_function},
        {"TypeCast", &Self::format_cast},
    };
    if (!node) {
      return {};
    }
    stack_guard_.check_depth();
    const auto entry = kFormatters.find(node.get_type());
    if (entry == kFormatters.end()) {
      throw_unsupported(fmt::format("{} in a stored expression",
                                    node.has_type("SubLink") ? "a subquery" : node.get_type()));
    }
    std::string text = add_cast(node, (this->*entry->second)(node));
    return std::ranges::count(renaming_.c_collated_nodes, &node) > 0
               ? "((" + text + ") COLLATE \"C\")"
               : text;
  }

 private:
  std::string add_cast(const Node& node, std::string text) const {
    if (renaming_.added_casts == nullptr || !renaming_.added_casts->contains(&node)) {
      return text;
    }
    const auto [first, last] = renaming_.added_casts->equal_range(&node);
    if (std::count(first, last, *first) != std::distance(first, last)) {
      throw_unsupported(
          fmt::format("a type change under an expression that uses {} as two types", text));
    }
    return (node["sval"] ? text : "(" + text + ")") +
           "::" + environment_.catalog.format_exact_type(first->second);
  }

  std::vector<std::string> format_elements(const Node& list) const {
    std::vector<std::string> elements;
    for (const Node& node : list) {
      elements.push_back(format_node(node));
    }
    return elements;
  }

  std::string format_list(const Node& list, std::string_view separator = ", ") const {
    return fmt::to_string(fmt::join(format_elements(list), separator));
  }

  std::string format_array(const Node& node) const {
    return "ARRAY[" + format_list(node["elements"]) + "]";
  }

  std::string format_constant(const Node& node) const {
    if (node["bsval"]) {
      return fmt::format("'{}'::\"bit\"", types::parse_bits(node["bsval"]["bsval"].get_string()));
    }
    return node["ival"]      ? std::to_string(node["ival"]["ival"].get_integer())
           : node["fval"]    ? node["fval"]["fval"].get_string()
           : node["sval"]    ? types::quote_literal(node["sval"]["sval"].get_string())
           : node["boolval"] ? fmt::format("{}", node["boolval"]["boolval"].get_boolean())
                             : "NULL";
  }

  std::string format_column(const Node& node) const {
    const Node& field = node["fields"].at(node["fields"].size() - 1);
    const std::string qualifier =
        renaming_.keeps_qualifiers && node["fields"].size() == 2
            ? types::quote_identifier(node["fields"].at(0).get_string()) + '.'
            : "";
    if (!field.has_type("String")) {
      if (qualifier.empty()) {
        throw_unsupported("* in a stored expression");
      }
      return qualifier + '*';
    }
    const std::string_view name = field.get_string();
    return qualifier + types::quote_identifier(
                           name == renaming_.old_column_name ? renaming_.new_column_name : name);
  }

  std::string format_operator(const Node& node) const {
    const std::string& kind = node["kind"].get_string();
    std::string name = node["name"].get_strings().back();
    const std::string left = format_node(node["lexpr"]);
    std::string right = kind == "AEXPR_IN"               ? "(" + format_list(node["rexpr"]) + ")"
                        : node["rexpr"].has_type("List") ? format_list(node["rexpr"], " AND ")
                                                         : format_node(node["rexpr"]);
    if (kind == "AEXPR_NULLIF") {
      return fmt::format("NULLIF({}, {})", left, right);
    }
    if (kind == "AEXPR_OP_ANY" || kind == "AEXPR_OP_ALL") {
      right = fmt::format("{} ({})", kind.substr(kind.size() - 3), right);
    } else if (kind == "AEXPR_IN") {
      name = name == "=" ? "IN" : "NOT IN";
    } else if (kind.ends_with("DISTINCT")) {
      name = kind == "AEXPR_DISTINCT" ? "IS DISTINCT FROM" : "IS NOT DISTINCT FROM";
    }
    return fmt::format("({}{}{} {})", left, left.empty() ? "" : " ", name, right);
  }

  std::string format_indirection(const Node& node) const {
    std::string text = "(" + format_node(node["arg"]) + ")";
    for (const Node& step : node["indirection"]) {
      if (step.has_type("A_Indices")) {
        text += fmt::format("[{}{}{}]", format_node(step["lidx"]), step["is_slice"] ? ":" : "",
                            format_node(step["uidx"]));
      } else {
        text += step.has_type("A_Star") ? ".*" : "." + types::quote_identifier(step.get_string());
      }
    }
    return text;
  }

  std::string format_boolean_operator(const Node& node) const {
    const std::string& operation = node["boolop"].get_string();
    return fmt::format("({}{})", operation == "NOT_EXPR" ? "NOT " : "",
                       format_list(node["args"], operation == "AND_EXPR" ? " AND " : " OR "));
  }

  std::string format_test(const Node& node) const {
    const std::string& test =
        node[node.has_type("NullTest") ? "nulltesttype" : "booltesttype"].get_string();
    return fmt::format("({} {})", format_node(node["arg"]),
                       absl::StrReplaceAll(test, {{"_", " "}}));
  }

  std::string format_case(const Node& node) const {
    std::string text = node["arg"] ? "CASE " + format_node(node["arg"]) : "CASE";
    for (const Node& branch : node["args"]) {
      text += fmt::format(" WHEN {} THEN {}", format_node(branch["expr"]),
                          format_node(branch["result"]));
    }
    return text + (node["defresult"] ? " ELSE " + format_node(node["defresult"]) : "") + " END";
  }

  std::string format_keyword_call(const Node& node) const {
    return fmt::format("{}({})", absl::AsciiStrToUpper(derive_column_name(node)),
                       format_list(node["args"]));
  }

  std::string format_collation(const Node& node) const {
    return fmt::format("({} COLLATE {})", format_node(node["arg"]),
                       format_qualified_name(node["collname"]));
  }

  std::string format_function_call(const Node& node) const {
    if (node["agg_star"] || node["agg_distinct"] || node["agg_order"] || node["agg_filter"] ||
        node["over"]) {
      throw Error(sql_state::kGroupingError,
                  "aggregate and window functions are not allowed in a stored expression");
    }
    std::vector<std::string> arguments = format_elements(node["args"]);
    if (const Oid type = find_called_enum(node, environment_)) {
      return fmt::format("({})::{}", arguments[0], environment_.catalog.format_exact_type(type));
    }
    if (node["func_variadic"]) {
      arguments.back() = "VARIADIC " + arguments.back();
    }
    const Node& names = node["funcname"];
    const catalog::Schema* schema =
        names.size() == 1 ? find_called_schema(node, table_, environment_) : nullptr;
    const std::string name = format_qualified_name(names);
    return fmt::format("{}{}({})",
                       schema != nullptr ? types::quote_identifier(schema->name) + '.' : "",
                       name == renaming_.old_function_name ? renaming_.new_function_name : name,
                       fmt::join(arguments, ", "));
  }

  std::string format_named_argument(const Node& node) const {
    return types::quote_identifier(node["name"].get_string()) + " => " + format_node(node["arg"]);
  }

  std::string format_value_function(const Node& node) const {
    const std::string name = absl::AsciiStrToUpper(get_value_function_name(node));
    const int64_t precision = node["typmod"].get_integer();
    return precision < 0 ? name : fmt::format("{}({})", name, precision);
  }

  std::string format_cast(const Node& node) const {
    const types::Type type = resolve_type_name(node["typeName"], environment_);
    if (types::is_row_type(types::get_scalar_type(type.oid))) {
      throw_unsupported("a cast to a row type in a stored expression");
    }
    const std::string operand = format_node(node["arg"]);
    const catalog::Catalog& catalog =
        renaming_.new_catalog != nullptr ? *renaming_.new_catalog : environment_.catalog;
    return (node["arg"]["sval"] ? operand : "(" + operand + ")") +
           "::" + catalog.format_exact_type(type);
  }

  const BindEnvironment& environment_;
  const Renaming renaming_;
  const catalog::Table* const table_;
  StackGuard stack_guard_;
};

}  // namespace

std::string deparse_expression(const Node& expression, const BindEnvironment& environment,
                               const Renaming& renaming) {
  return Deparser(environment, renaming, nullptr).format_node(expression);
}

std::string deparse_definition(const Node& expression, const catalog::Table& table,
                               const BindEnvironment& environment, const Renaming& renaming) {
  return Deparser(environment, renaming, &table).format_node(expression);
}

std::string deparse_order(types::KeyOrder order) {
  const std::string direction = order.is_descending ? " DESC" : "";
  if (order.are_nulls_first == order.is_descending) {
    return direction;
  }
  return direction + (order.are_nulls_first ? " NULLS FIRST" : " NULLS LAST");
}

}  // namespace walshift::sql
