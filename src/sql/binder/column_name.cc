#include "sql/binder/column_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "sql/parser/parser.h"

namespace walshift::sql {
namespace {

std::string find_last_string(const Node& list) {
  std::string name;
  for (const Node& element : list) {
    if (element.has_type("String")) {
      name = element.get_string();
    }
  }
  return name;
}

std::string derive_subquery_name(const Node& node) {
  const std::string& kind = node["subLinkType"].get_string();
  if (kind != "EXPR_SUBLINK") {
    return kind == "EXISTS_SUBLINK" ? "exists" : kind == "ARRAY_SUBLINK" ? "array" : "";
  }
  const Node* select = &node["subselect"];
  while ((*select)["larg"]) {
    select = &(*select)["larg"];
  }
  if ((*select)["valuesLists"]) {
    return "column1";
  }
  const Node& target = (*select)["targetList"].at(0);
  return target["name"] ? target["name"].get_string() : derive_column_name(target["val"]);
}

// Returns a name that also passes through an enclosing cast or CASE, or "" if there is none.
std::string find_inherited_name(const Node& node) {
  const std::string_view type = node.get_type();
  if (type == "ColumnRef" || type == "FuncCall") {
    return find_last_string(node[type == "FuncCall" ? "funcname" : "fields"]);
  }
  if (type == "A_Indirection" || type == "TypeCast" || type == "CollateClause") {
    const std::string field_name = find_last_string(node["indirection"]);
    return field_name.empty() ? find_inherited_name(node["arg"]) : field_name;
  }
  if (type == "CaseExpr") {
    return find_inherited_name(node["defresult"]);
  }
  if (type == "SubLink") {
    return derive_subquery_name(node);
  }
  if (type == "SQLValueFunction") {
    return get_value_function_name(node);
  }
  if (type == "MinMaxExpr") {
    return node["op"].get_string() == "IS_GREATEST" ? "greatest" : "least";
  }
  if (type == "A_Expr") {
    return node["kind"].get_string() == "AEXPR_NULLIF" ? "nullif" : "";
  }
  return type == "A_ArrayExpr"    ? "array"
         : type == "RowExpr"      ? "row"
         : type == "CoalesceExpr" ? "coalesce"
                                  : "";
}

}  // namespace

std::string derive_column_name(const Node& expression) {
  if (std::string name = find_inherited_name(expression); !name.empty()) {
    return name;
  }
  if (expression.has_type("A_Indirection") || expression.has_type("CollateClause")) {
    return derive_column_name(expression["arg"]);
  }
  if (expression.has_type("TypeCast")) {
    return find_last_string(expression["typeName"]["names"]);
  }
  return expression.has_type("CaseExpr") ? "case" : "?column?";
}

std::string get_value_function_name(const Node& node) {
  return absl::AsciiStrToLower(
      absl::StripSuffix(absl::StripPrefix(node["op"].get_string(), "SVFOP_"), "_N"));
}

bool is_system_column_name(std::string_view name) {
  return name == "ctid" || name == "xmin" || name == "xmax" || name == "cmin" || name == "cmax" ||
         name == "tableoid";
}

std::vector<std::string> list_index_column_names(const catalog::Table& table,
                                                 const catalog::Index& index) {
  std::vector<std::string> names;
  const auto add_name = [&](const std::string& base_name) {
    std::string name = base_name;
    for (int suffix = 1; std::ranges::count(names, name) > 0; ++suffix) {
      name = base_name + std::to_string(suffix);
    }
    names.push_back(std::move(name));
  };
  for (size_t i = 0; i < index.columns.size(); ++i) {
    const std::string name =
        index.columns[i] != 0 ? table.get_column(index.columns[i]).name
                              : derive_column_name(*parse_expression(index.elements[i].expression));
    add_name(name == "?column?" ? "expr" : name);
  }
  std::ranges::for_each(table.get_column_names(index.included_columns), add_name);
  return names;
}

}  // namespace walshift::sql
