#include <set>

#include "sql/binder/collation.h"
#include "sql/binder/column_name.h"
#include "sql/binder/deparse.h"
#include "sql/binder/expression_binder.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/time_literals.h"
#include "sql/ddl/vector_types.h"
#include "sql/functions/extensions.h"
#include "sql/parser/parser.h"
#include "transaction/inverted_index.h"

namespace walshift::sql::ddl {
namespace {

// Since strings sort by bytes, these are the same as the default operator classes.
void check_operator_class(const Node& element, types::Type type) {
  reject_fields(element, {{"opclassopts", "an operator class option"}});
  if (!element["opclass"]) {
    return;
  }
  const std::string name = element["opclass"].get_strings().back();
  const bool is_default = type.oid == types::kBpchar
                              ? name == "bpchar_pattern_ops"
                              : types::is_string_type(type.oid) &&
                                    (name == "text_pattern_ops" || name == "varchar_pattern_ops");
  if (!is_default) {
    throw_unsupported(fmt::format("operator class \"{}\" for type {}", name, format_type(type)));
  }
}

catalog::IndexMethod read_gin_operator_class(const Node& element, types::Type type) {
  const std::string name = element["opclass"] ? element["opclass"].get_strings().back() : "";
  if (type.oid == types::kJsonb && name == "jsonb_path_ops") {
    return catalog::IndexMethod::kGinPaths;
  }
  if (name == "gin_trgm_ops") {
    return catalog::IndexMethod::kGinTrigrams;
  }
  if (!name.empty() && name != (type.oid == types::kJsonb ? "jsonb_ops" : "array_ops")) {
    throw_unsupported(fmt::format("operator class \"{}\" for type {}", name, format_type(type)));
  }
  return catalog::IndexMethod::kGin;
}

Error make_gin_type_error(const catalog::Index& index, Oid type) {
  if (index.method == catalog::IndexMethod::kGinTrigrams) {
    return {sql_state::kDatatypeMismatch,
            "operator class \"gin_trgm_ops\" does not accept data type {}",
            types::format_type(type)};
  }
  return {sql_state::kUndefinedObject,
          "data type {} has no default operator class for access method \"gin\"",
          types::format_type(type)};
}

// The keys without tokens are scalars that name no operator class.
void read_gin_operator_classes(std::span<const Node* const> elements, const catalog::Table& table,
                               catalog::Index& index) {
  std::set<catalog::IndexMethod> methods;
  std::vector<size_t> scalar_positions;
  for (size_t position = 0; position < elements.size(); ++position) {
    const types::Type type = table.get_key_type(index, position);
    if (!(*elements[position])["opclass"] && type.oid != types::kJsonb &&
        !types::is_array_type(type.oid)) {
      scalar_positions.push_back(position);
      continue;
    }
    index.method = read_gin_operator_class(*elements[position], type);
    methods.insert(index.method);
    if (!transaction::has_tokens(table, index, position)) {
      throw make_gin_type_error(index, type.oid);
    }
  }
  if (methods.size() > 1 || std::ranges::any_of(scalar_positions, [&](size_t position) {
        return transaction::has_tokens(table, index, position);
      })) {
    throw_unsupported("this combination of operator classes in one GIN index");
  }
}

void check_method_features(const catalog::Index& index) {
  const auto has_order = [](const catalog::IndexElement& element) {
    return element.order.is_descending || element.order.are_nulls_first;
  };
  if (index.method != catalog::IndexMethod::kBtree &&
      (index.is_unique_key() || !index.included_columns.empty() ||
       std::ranges::any_of(index.elements, has_order))) {
    throw_unsupported("a hash or GIN index with UNIQUE, INCLUDE or a sort order");
  }
  if (index.method == catalog::IndexMethod::kHash && index.columns.size() > 1) {
    throw_unsupported("a hash index with several columns");
  }
}

}  // namespace

void TableEditor::bind_index_expressions(catalog::Index& index) {
  std::set<catalog::AttributeNumber> columns;
  const auto bind_text = [&](std::string& text, types::Type type, std::string_view clause_name) {
    const StandaloneExpression bound = bind_table_expression(
        *parse_expression(text), table_, type, clause_name, context_.make_bind_environment());
    if (!is_immutable(bound.expression)) {
      throw Error(sql_state::kInvalidObjectDefinition, "functions in {} must be marked IMMUTABLE",
                  clause_name);
    }
    if (calls_routine(bound.expression)) {
      throw_unsupported(fmt::format("a user-defined function in an {}", clause_name));
    }
    reject_oidvector(bound.expression, fmt::format("an {}", clause_name));
    reject_variable_abbreviations(bound.expression, fmt::format("an {}", clause_name));
    text = resolve_time_literals(text, bound.expression, context_.get_session());
    columns.insert(bound.columns.begin(), bound.columns.end());
    return bound.expression.type;
  };
  for (catalog::IndexElement& element : index.elements) {
    if (!element.expression.empty()) {
      element.type = bind_text(element.expression, types::kUnknown, "index expression");
      check_column_type(element.expression, element.type);
    }
  }
  if (!index.predicate.empty()) {
    bind_text(index.predicate, types::kBool, "index predicate");
  }
  index.expression_columns.assign(columns.begin(), columns.end());
}

void TableEditor::read_index_keys(catalog::Index& index, std::span<const Node* const> elements,
                                  const Node& predicate) {
  // Binds first, for the errors of the expression as it was written.
  const auto make_stored_text = [&](const Node& expression) {
    const BindEnvironment environment = context_.make_bind_environment();
    bind_table_expression(expression, table_, types::kUnknown, "index expressions", environment);
    return deparse_definition(expression, table_, environment);
  };
  for (const Node* pointer : elements) {
    const Node& element = *pointer;
    const Node& expression = element["expr"];
    const types::KeyOrder order = read_key_order(element["ordering"].get_string() == "SORTBY_DESC",
                                                 element["nulls_ordering"]);
    if (expression && !expression.has_type("ColumnRef")) {
      index.columns.push_back(0);
      index.elements.push_back({.expression = make_stored_text(expression), .order = order});
    } else {
      index.columns.push_back(require_column(table_, expression ? derive_column_name(expression)
                                                                : element["name"].get_string())
                                  .number);
      index.elements.push_back({.order = order});
    }
  }
  if (predicate) {
    index.predicate = make_stored_text(predicate);
  }
  bind_index_expressions(index);
  for (size_t position = 0; const Node* element : elements) {
    const types::Type type = table_.get_key_type(index, position++);
    resolve_collation((*element)["collation"], type.oid, context_.make_bind_environment());
    if (!index.is_inverted()) {
      check_operator_class(*element, type);
    }
  }
  if (index.is_inverted()) {
    read_gin_operator_classes(elements, table_, index);
  }
}

void TableEditor::check_gin_types(const catalog::Index& index) const {
  const bool permits_scalars =
      find_installed_extension(context_.get_catalog(), "btree_gin").extension != nullptr;
  bool has_any_tokens = false;
  for (size_t position = 0; position < index.columns.size(); ++position) {
    const Oid type = table_.get_key_type(index, position).oid;
    if (transaction::has_tokens(table_, index, position)) {
      has_any_tokens = true;
    } else if (!permits_scalars || type == types::kJsonb || types::is_array_type(type)) {
      // With several keys, this one is a scalar that named no operator class.
      throw make_gin_type_error(index.columns.size() == 1 ? index : catalog::Index(), type);
    }
  }
  if (!has_any_tokens) {
    throw_unsupported("a GIN index on scalars alone");
  }
}

void TableEditor::set_index_method(catalog::Index& index, const std::string& method) {
  if (method == "btree") {
    return;
  }
  if (method != "hash" && (method != "gin" || index.is_exclusion)) {
    throw_unsupported(fmt::format("index access method \"{}\"", method));
  }
  context_.require_cluster_version_4(fmt::format("a {} index", method));
  index.method = method == "hash" ? catalog::IndexMethod::kHash : catalog::IndexMethod::kGin;
}

catalog::Index TableEditor::read_index(const Node& statement) {
  catalog::Index index{.name = statement["idxname"].get_string(),
                       .is_unique = statement["unique"].get_boolean(),
                       .are_nulls_distinct = !statement["nulls_not_distinct"]};
  index.is_valid = !statement["concurrent"].get_boolean();
  std::vector<const Node*> elements;
  for (const Node& element : statement["indexParams"]) {
    elements.push_back(&element);
  }
  set_index_method(index, statement["accessMethod"].get_string());
  read_index_keys(index, elements, statement["whereClause"]);
  for (const Node& element : statement["indexIncludingParams"]) {
    reject_fields(element, {{"expr", "an expression in INCLUDE"}});
    if (element["collation"] || element["opclass"] ||
        element["ordering"].get_string() != "SORTBY_DEFAULT" ||
        element["nulls_ordering"].get_string() != "SORTBY_NULLS_DEFAULT") {
      throw Error(sql_state::kInvalidObjectDefinition,
                  "included column \"{}\" cannot have a collation, operator class or sort order",
                  element["name"].get_string());
    }
    index.included_columns.push_back(require_column(table_, element["name"].get_string()).number);
  }
  check_method_features(index);
  return index;
}

void TableEditor::add_index(const Node& statement) {
  catalog::Index index = read_index(statement);
  assign_index_identifiers(index, "idx");
  table_.indexes.push_back(std::move(index));
}

// Two rows that are equal in all elements are a duplicate in a unique index.
void TableEditor::add_exclusion(const Node& constraint) {
  context_.require_cluster_version_4("EXCLUDE");
  catalog::Index index{
      .name = constraint["conname"].get_string(),
      .is_unique = true,
      .included_columns = resolve_columns(table_, constraint["including"].get_strings()),
      .is_exclusion = true};
  set_index_method(index, constraint["access_method"].get_string());
  std::vector<const Node*> elements;
  for (const Node& pair : constraint["exclusions"]) {
    elements.push_back(&pair.at(0));
    if (const std::string& name = get_builtin_name(pair.at(1), sql_state::kUndefinedFunction);
        name != "=") {
      throw_unsupported(fmt::format("EXCLUDE with the operator {}", name));
    }
  }
  read_index_keys(index, elements, constraint["where_clause"]);
  check_method_features(index);
  assign_index_identifiers(index, "excl");
  check_constraint_name(table_, index.name);
  index.constraint_oid = context_.allocate_oid();
  table_.indexes.push_back(std::move(index));
}

void TableEditor::check_index_columns(const Node& statement) {
  try {
    read_index(statement);
  } catch (const Error& error) {
    // Any other error of a definition can come from a feature that only PostgreSQL has.
    const std::string_view state = error.get_state();
    if (state == sql_state::kUndefinedColumn ||
        !(state.starts_with("0A") || state.starts_with("42"))) {
      throw;
    }
  }
}

}  // namespace walshift::sql::ddl
