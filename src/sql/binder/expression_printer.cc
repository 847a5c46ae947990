#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>

#include "sql/binder/column_name.h"
#include "sql/binder/deparse.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/printer.h"
#include "sql/binder/routine_binder.h"
#include "sql/binder/view_binder.h"
#include "sql/functions/extensions.h"
#include "sql/functions/signature.h"
#include "types/identifier.h"

namespace walshift::sql {
namespace {

// Stands for a line break, which removes the spaces before it. No SQL text contains it.
constexpr char kLineBreak = '\0';
constexpr int kCaseIndentation = 4;

// BETWEEN and IN repeat their operand, so nesting them makes the text grow exponentially.
void check_text_size(std::string_view text) {
  constexpr size_t kMaxTextSize = 256 << 10;
  if (text.size() > kMaxTextSize) {
    throw_unsupported("an expression of this size");
  }
}

std::vector<types::Type> list_fragment_types(const Fragments& fragments) {
  std::vector<types::Type> result;
  std::ranges::transform(fragments, std::back_inserter(result), &Fragment::type);
  return result;
}

std::string join_fragments(const Fragments& fragments) {
  std::vector<std::string> texts;
  std::ranges::transform(fragments, std::back_inserter(texts), &Fragment::text);
  return join_texts(texts);
}

Fragment make_array(const Fragments& elements, types::Type element_type) {
  return {"ARRAY[" + join_fragments(elements) + "]",
          {types::get_array_type(element_type.oid), element_type.typmod},
          Form::kEnclosed};
}

// Omits the schema if the search path finds the same relation.
std::string shorten_relation_name(std::string_view text, const BindEnvironment& environment) {
  const std::vector<std::string> names = types::split_identifiers(text);
  const auto resolve_name = [&](std::string_view schema_name) {
    const auto [table, index, sequence] =
        environment.catalog.resolve_relation(schema_name, names.back(), environment.search_path);
    return std::tuple(table, index, sequence);
  };
  return names.size() == 2 && resolve_name(names[0]) == resolve_name("")
             ? types::quote_identifier(names[1])
             : std::string(text);
}

// True if PostgreSQL has operators between the two types, so that neither operand is cast.
bool are_in_one_family(Oid left, Oid right) {
  const auto is_instant = [](Oid type) {
    return type == types::kDate || type == types::kTimestamp || type == types::kTimestamptz;
  };
  return (types::is_integer_type(left) && types::is_integer_type(right)) ||
         (types::is_float_type(left) && types::is_float_type(right)) ||
         (is_instant(left) && is_instant(right));
}

// True if PostgreSQL's version of `function` takes `type` as the argument at `index`.
bool accepts_without_cast(const Function& function, size_t index, Oid type) {
  return function.parameters[std::min(index, function.parameters.size() - 1)].type == types::kAny ||
         (type == types::kBpchar && function.name.ends_with("length") &&
          function.name != "bit_length");
}

// False for the casts that PostgreSQL does through text, or by changing only the type.
bool has_cast_function(Oid source, Oid target) {
  return source == types::kBool || source == types::kBpchar || source == types::kName ||
         target == types::kName ||
         !(types::is_string_type(source) || types::is_string_type(target) ||
           types::is_array_type(source));
}

}  // namespace

bool has_column_reference(const Node& node) {
  return node.has_type("ColumnRef") || std::ranges::any_of(node, has_column_reference);
}

std::string Printer::finish_text(std::string_view text) {
  std::string result;
  for (const char character : text) {
    if (character == kLineBreak) {
      result.erase(result.find_last_not_of(' ') + 1);
    }
    result += character == kLineBreak ? '\n' : character;
  }
  return result;
}

std::string Printer::break_line(int extra_indentation) const {
  return kLineBreak + std::string(indentation_ + extra_indentation, ' ');
}

std::string Printer::enclose_unless_pretty(const std::string& text) const {
  return options_.is_pretty ? text : '(' + text + ')';
}

std::string Printer::enclose_operand(const Fragment& operand, Form parent, bool is_first) const {
  using enum Form;
  const Form form = operand.form;
  bool is_unambiguous = form <= kEnclosed;
  if (form == kSum || form == kProduct || form == kOperator) {
    is_unambiguous = parent == kAnd || parent == kOr || parent == kNot ||
                     (form == kProduct && parent == kSum) ||
                     (form != kOperator && form == parent && is_first);
  } else if (form == kAnd || form == kOr || form == kNot) {
    is_unambiguous = parent == kOr || (parent == kAnd && form != kOr);
  }
  return options_.is_pretty && !is_unambiguous ? '(' + operand.text + ')' : operand.text;
}

Fragment Printer::make_constant_fragment(const types::Value& value, types::Type type) const {
  std::string text = "NULL";
  bool needs_label = type.oid != types::kUnknown;
  if (!value.is_null()) {
    text = type.oid == types::kBool ? fmt::to_string(value.get_bool())
                                    : types::format_text(value, type.oid, options_.format_options);
    const bool is_number = type.oid == types::kInt4 ||
                           (type.oid == types::kNumeric && text.find('.') != std::string::npos);
    if (type.oid == types::kBool || (is_number && !text.starts_with('-'))) {
      needs_label = false;
    } else {
      text = '\'' + absl::StrReplaceAll(text, {{"'", "''"}}) + '\'';
    }
  }
  const BindEnvironment& environment = options_.environment;
  return {needs_label
              ? text + "::" + environment.catalog.format_exact_type(type, environment.search_path)
              : text,
          type, Form::kConstant, text, value};
}

Fragment Printer::type_literal(Fragment fragment, types::Type type) const {
  if (fragment.type.oid != types::kUnknown || type.oid == types::kUnknown) {
    return fragment;
  }
  // The session's own catalog, in which regclass input looks, can be newer than the definition.
  if (type.oid == types::kRegclass && !fragment.literal.is_null()) {
    const std::string name =
        shorten_relation_name(fragment.literal.get_text(), options_.environment);
    fragment = make_constant_fragment(types::Value::from_text(name), types::kUnknown);
    fragment.text += "::regclass";
    fragment.type = type;
    return fragment;
  }
  type.typmod = type.oid == types::kInterval ? type.typmod : types::kNoTypmod;
  types::FormatOptions stored_format = options_.format_options;
  stored_format.datetime_style = {};
  return make_constant_fragment(types::cast_value(fragment.literal, types::kUnknown, type,
                                                  types::CastContext::kImplicit, stored_format),
                                type);
}

Fragment Printer::make_cast(Fragment operand, types::Type type) const {
  operand = type_literal(std::move(operand), type);
  if (operand.type == type) {
    return operand;
  }
  // A cast without a function needs parentheses if its operand does. A modifier adds a second cast.
  const bool has_modifier = type.typmod != types::kNoTypmod;
  const bool has_function = has_cast_function(operand.type.oid, type.oid);
  if (has_modifier && !has_function && operand.type.oid != type.oid) {
    operand.text = enclose_operand(operand, Form::kCall);
  }
  const std::string text = operand.form == Form::kConstant && operand.type == types::Type(type.oid)
                               ? operand.unlabeled_text
                               : enclose_unless_pretty(enclose_operand(operand, Form::kCall));
  const bool calls_function = has_modifier || has_function;
  const BindEnvironment& environment = options_.environment;
  return {
      .text = text + "::" + environment.catalog.format_exact_type(type, environment.search_path),
      .type = type,
      .form = calls_function || operand.form <= Form::kEnclosed ? Form::kEnclosed : Form::kOpen,
      .calls_function = calls_function};
}

Fragment Printer::coerce_fragment(Fragment fragment, Oid type) const {
  return fragment.type.oid == type ? std::move(fragment) : make_cast(std::move(fragment), type);
}

types::Type Printer::coerce_to_common_type(Fragments& fragments) const {
  const types::Type type = types::select_common_type(list_fragment_types(fragments), "");
  for (Fragment& fragment : fragments) {
    fragment = coerce_fragment(std::move(fragment), type.oid);
  }
  return type;
}

// Returns the result type.
types::Type Printer::coerce_operands(const std::string& name, Fragments& operands) const {
  const ResolvedFunction resolved =
      options_.environment.functions.resolve_operator(name, list_fragment_types(operands));
  if (!are_in_one_family(operands.front().type.oid, operands.back().type.oid) ||
      name.find_first_of("%^&|#") != std::string::npos || name == "<<" || name == ">>" ||
      resolved.result_type.oid == types::kInterval) {
    for (size_t i = 0; i < operands.size(); ++i) {
      operands[i] = coerce_fragment(std::move(operands[i]), resolved.argument_types[i].oid);
    }
  }
  return resolved.result_type.oid;
}

Fragment Printer::make_operation(const std::string& name, Fragments operands) const {
  const types::Type type = coerce_operands(name, operands);
  Form form = Form::kOperator;
  std::string left;
  if (operands.size() == 2) {
    form = name == "+" || name == "-"                  ? Form::kSum
           : name == "*" || name == "/" || name == "%" ? Form::kProduct
                                                       : form;
    left = enclose_operand(operands[0], form, /*is_first=*/true) + ' ';
  }
  return {enclose_unless_pretty(left + name + ' ' + enclose_operand(operands.back(), form)), type,
          form};
}

Fragment Printer::make_array_comparison(const std::string& name, std::string_view quantifier,
                                        Fragment operand, Fragment array) const {
  const Oid array_type = array.type.oid;
  Fragments operands{
      std::move(operand),
      {.type = array_type == types::kUnknown ? array_type : types::get_element_type(array_type)}};
  coerce_operands(name, operands);
  array = coerce_fragment(std::move(array), types::get_array_type(operands[1].type.oid));
  std::string array_text = enclose_operand(array, Form::kOpen);
  // Without a cast, a scalar subquery would be read as the rows of ANY (SELECT ...).
  if (array.text.starts_with("( ") && array.text.ends_with(')')) {
    const BindEnvironment& environment = options_.environment;
    array_text +=
        "::" + environment.catalog.format_exact_type(array.type.oid, environment.search_path);
  }
  return {
      enclose_unless_pretty(fmt::format("{} {} {} ({})", enclose_operand(operands[0], Form::kOpen),
                                        name, quantifier, array_text)),
      types::kBool, Form::kOpen};
}

Fragment Printer::make_boolean_operation(Form form, const Fragments& operands) const {
  std::vector<std::string> texts;
  for (const Fragment& operand : operands) {
    texts.push_back(enclose_operand(type_literal(operand, types::kBool), form));
  }
  return {enclose_unless_pretty(form == Form::kNot
                                    ? "NOT " + texts[0]
                                    : join_texts(texts, form == Form::kAnd ? " AND " : " OR ")),
          types::kBool, form};
}

void Printer::qualify_columns() {
  qualifies_columns_ = true;
  for (const ScopeRelation& relation : scope_->relations) {
    for (const OutputColumn& column : relation.columns) {
      labels_[column.expression.index] = {relation.name, column.name};
    }
  }
}

Fragment Printer::make_column(const OutputColumn& column) const {
  std::string text = types::quote_identifier(column.name);
  if (const auto label = labels_.find(column.expression.index);
      column.expression.kind == ExpressionKind::kVariable && label != labels_.end()) {
    text = qualifies_columns_ ? types::quote_identifier(label->second.relation_name) + '.' : "";
    text += types::quote_identifier(label->second.column_name);
  }
  return {text, column.expression.type, Form::kColumn};
}

Fragment Printer::print_node(const Node& node) {
  static const std::map<std::string_view, Fragment (Printer::*)(const Node&)> kPrinters{
      {"A_ArrayExpr", &Printer::print_array},
      {"A_Const", &Printer::print_constant},
      {"A_Expr", &Printer::print_operator},
      {"A_Indirection", &Printer::print_indirection},
      {"BoolExpr", &Printer::print_boolean_operator},
      {"BooleanTest", &Printer::print_test},
      {"CaseExpr", &Printer::print_case},
      {"CoalesceExpr", &Printer::print_keyword_call},
      {"CollateClause", &Printer::print_collation},
      {"ColumnRef", &Printer::print_column},
      {"FuncCall", &Printer::print_function_call},
      {"MinMaxExpr", &Printer::print_keyword_call},
      {"NullTest", &Printer::print_test},
      {"RowExpr", &Printer::print_keyword_call},
      {"SQLValueFunction", &Printer::print_value_function},
      {"SubLink", &Printer::print_subquery},
      {"TypeCast", &Printer::print_cast},
  };
  scope_->check_stack_depth();
  const auto entry = kPrinters.find(node.get_type());
  if (entry == kPrinters.end()) {
    throw_unsupported(node.get_type());
  }
  Fragment fragment = (this->*entry->second)(node);
  check_text_size(fragment.text);
  return fragment;
}

Fragments Printer::print_nodes(const Node& list) {
  Fragments fragments;
  for (const Node& node : list) {
    fragments.push_back(print_node(node.has_type("NamedArgExpr") ? node["arg"] : node));
  }
  return fragments;
}

Fragment Printer::print_typed(const Node& node, types::Type literal_type) {
  return type_literal(print_node(node), literal_type);
}

Fragment Printer::print_constant(const Node& node) {
  const Expression constant = bind_expression(node, *scope_);
  return make_constant_fragment(constant.value, constant.type);
}

Fragment Printer::print_column(const Node& node) {
  const std::vector<OutputColumn> columns = bind_columns(node, *scope_);
  if (is_star_expansion(node) || columns[0].expression.type.oid == types::kRecord) {
    throw_unsupported("a whole-row reference");
  }
  return make_column(columns[0]);
}

Fragment Printer::print_cast(const Node& node) {
  const types::Type type = bind_type_name(node["typeName"], scope_->state);
  if (!node["arg"].has_type("A_ArrayExpr") || !types::is_array_type(type.oid)) {
    return make_cast(print_node(node["arg"]), type);
  }
  const types::Type element_type(types::get_element_type(type.oid), type.typmod);
  Fragments elements = print_nodes(node["arg"]["elements"]);
  for (Fragment& element : elements) {
    element = make_cast(std::move(element), element_type);
  }
  Fragment array = make_array(elements, element_type);
  if (elements.empty()) {
    const BindEnvironment& environment = options_.environment;
    array.text += "::" + environment.catalog.format_exact_type(type.oid, environment.search_path);
  }
  return array;
}

Fragment Printer::print_operator(const Node& node) {
  const std::string& kind = node["kind"].get_string();
  const std::string name = node["name"].get_strings().back();
  if (node["lexpr"].has_type("RowExpr")) {
    throw_unsupported("a row comparison");
  }
  if (node["rexpr"].has_type("List")) {
    return kind == "AEXPR_IN" ? print_in_list(node) : print_between(node);
  }
  Fragments operands;
  for (const std::string_view side : {"lexpr", "rexpr"}) {
    if (node[side]) {
      operands.push_back(print_node(node[side]));
    }
  }
  if (kind == "AEXPR_OP_ANY" || kind == "AEXPR_OP_ALL") {
    return make_array_comparison(name, kind.substr(kind.size() - 3), operands[0], operands[1]);
  }
  if (kind == "AEXPR_NULLIF") {
    coerce_operands(name, operands);
    return {"NULLIF(" + join_fragments(operands) + ')', operands[0].type};
  }
  if (!kind.ends_with("DISTINCT")) {
    return make_operation(name, std::move(operands));
  }
  const bool is_negated = kind == "AEXPR_NOT_DISTINCT";
  if (node["lexpr"]["isnull"] || node["rexpr"]["isnull"]) {
    const Fragment& operand = operands[node["rexpr"]["isnull"] ? 0 : 1];
    return {enclose_unless_pretty(enclose_operand(operand, Form::kOperator) +
                                  (is_negated ? " IS NULL" : " IS NOT NULL")),
            types::kBool, Form::kOperator};
  }
  coerce_operands(name, operands);
  const Fragment test{
      enclose_unless_pretty(enclose_operand(operands[0], Form::kOperator) + " IS DISTINCT FROM " +
                            enclose_operand(operands[1], Form::kOperator)),
      types::kBool, Form::kOperator};
  return is_negated ? make_boolean_operation(Form::kNot, {test}) : test;
}

// Two or more items without a column become one array.
Fragment Printer::print_in_list(const Node& node) {
  const std::string name = node["name"].get_strings().back();
  const Fragment operand = print_node(node["lexpr"]);
  Fragments items = print_nodes(node["rexpr"]);
  Fragments constants;
  Fragments variables;
  for (size_t i = 0; i < items.size(); ++i) {
    (has_column_reference(node["rexpr"].at(i)) ? variables : constants).push_back(items[i]);
  }
  std::vector<types::Type> input_types = list_fragment_types(constants);
  input_types.insert(input_types.begin(), operand.type);
  std::optional<Fragment> result;
  if (const auto type = types::find_common_type(input_types);
      constants.size() > 1 && type && !types::is_array_type(type->oid)) {
    for (Fragment& constant : constants) {
      constant = coerce_fragment(std::move(constant), type->oid);
    }
    result = make_array_comparison(name, name == "=" ? "ANY" : "ALL", operand,
                                   make_array(constants, type->oid));
    items = std::move(variables);
  }
  for (const Fragment& item : items) {
    const Fragment test = make_operation(name, {operand, item});
    result = result ? make_boolean_operation(name == "=" ? Form::kOr : Form::kAnd, {*result, test})
                    : test;
    check_text_size(result->text);
  }
  return *result;
}

Fragment Printer::print_between(const Node& node) {
  const bool is_negated = node["kind"].get_string().starts_with("AEXPR_NOT");
  const Fragment operand = print_node(node["lexpr"]);
  const Fragments bounds = print_nodes(node["rexpr"]);
  const auto make_test = [&](const Fragment& lower, const Fragment& upper) {
    return make_boolean_operation(is_negated ? Form::kOr : Form::kAnd,
                                  {make_operation(is_negated ? "<" : ">=", {operand, lower}),
                                   make_operation(is_negated ? ">" : "<=", {operand, upper})});
  };
  const Fragment test = make_test(bounds[0], bounds[1]);
  return node["kind"].get_string().ends_with("_SYM")
             ? make_boolean_operation(is_negated ? Form::kAnd : Form::kOr,
                                      {test, make_test(bounds[1], bounds[0])})
             : test;
}

Fragment Printer::print_boolean_operator(const Node& node) {
  const std::string& operation = node["boolop"].get_string();
  return make_boolean_operation(operation == "AND_EXPR"  ? Form::kAnd
                                : operation == "OR_EXPR" ? Form::kOr
                                                         : Form::kNot,
                                print_nodes(node["args"]));
}

Fragment Printer::print_test(const Node& node) {
  const bool tests_null = node.has_type("NullTest");
  const Fragment operand = print_typed(node["arg"], tests_null ? types::kUnknown : types::kBool);
  const std::string& test = node[tests_null ? "nulltesttype" : "booltesttype"].get_string();
  return {enclose_unless_pretty(enclose_operand(operand, Form::kOperator) + ' ' +
                                absl::StrReplaceAll(test, {{"_", " "}})),
          types::kBool, Form::kOperator};
}

Fragment Printer::print_case(const Node& node) {
  std::string text = break_line() + "CASE";
  const std::string end = break_line() + "END";
  const ScopedValue indentation(indentation_, indentation_ + kCaseIndentation);
  std::optional<Fragment> operand;
  if (node["arg"]) {
    text += ' ' + operand.emplace(print_typed(node["arg"])).text;
  }
  // The ELSE result comes first, because it has priority in choosing the type.
  Fragments results{node["defresult"] ? print_node(node["defresult"])
                                      : make_constant_fragment({}, types::kUnknown)};
  for (const Node& branch : node["args"]) {
    results.push_back(print_node(branch["result"]));
  }
  const types::Type type = coerce_to_common_type(results);
  for (size_t index = 0; const Node& branch : node["args"]) {
    Fragment condition = print_typed(branch["expr"], operand ? types::kUnknown : types::kBool);
    if (condition.type.oid == types::kUnknown) {
      Fragments operands{*operand, condition};
      coerce_operands("=", operands);
      condition = operands[1];
    }
    text += fmt::format("{}WHEN {} THEN {}", break_line(), condition.text, results[++index].text);
  }
  return {text + break_line() + "ELSE " + results[0].text + end, type, Form::kEnclosed};
}

Fragment Printer::print_keyword_call(const Node& node) {
  Fragments arguments = print_nodes(node["args"]);
  const types::Type type =
      node.has_type("RowExpr") ? types::kRecord : coerce_to_common_type(arguments);
  return {fmt::format("{}({})", absl::AsciiStrToUpper(derive_column_name(node)),
                      join_fragments(arguments)),
          type};
}

Fragment Printer::print_array(const Node& node) {
  Fragments elements = print_nodes(node["elements"]);
  const types::Type type = coerce_to_common_type(elements);
  return make_array(elements, type);
}

Fragment Printer::print_indirection(const Node& node) {
  const Fragment container = print_node(node["arg"]);
  const bool is_jsonb = container.type.oid == types::kJsonb;
  Fragment result{container.form == Form::kColumn ? container.text : '(' + container.text + ')',
                  container.type, Form::kEnclosed};
  const auto print_index = [&](const Node& index) {
    return index ? print_typed(index, is_jsonb ? types::kText : types::kInt4).text : "";
  };
  for (const Node& step : node["indirection"]) {
    if (!step.has_type("A_Indices")) {
      throw_unsupported("a field selection");
    }
    result.text += fmt::format("[{}{}{}]", print_index(step["lidx"]), step["is_slice"] ? ":" : "",
                               print_index(step["uidx"]));
    if (!is_jsonb && !step["is_slice"]) {
      result.type.oid = types::get_element_type(result.type.oid);
    }
  }
  return result;
}

Fragment Printer::print_collation(const Node& node) {
  const Fragment operand = print_typed(node["arg"]);
  return {enclose_unless_pretty(enclose_operand(operand, Form::kOpen) + " COLLATE " +
                                types::quote_identifier(node["collname"].get_strings().back())),
          operand.type, Form::kOpen};
}

Fragment Printer::print_value_function(const Node& node) {
  return {deparse_expression(node, options_.environment), bind_expression(node, *scope_).type};
}

// The grammar turns EXTRACT, TRIM and the like into calls with a qualified name.
std::optional<std::string> Printer::print_sql_syntax(const Node& node,
                                                     const Fragments& arguments) const {
  static const std::map<std::pair<std::string_view, size_t>, std::string_view> kFormats = {
      {{"btrim", 1}, "TRIM(BOTH FROM {0})"},
      {{"btrim", 2}, "TRIM(BOTH {1} FROM {0})"},
      {{"extract", 2}, "EXTRACT({0} FROM {1})"},
      {{"ltrim", 1}, "TRIM(LEADING FROM {0})"},
      {{"ltrim", 2}, "TRIM(LEADING {1} FROM {0})"},
      {{"overlay", 3}, "OVERLAY({0} PLACING {1} FROM {2})"},
      {{"overlay", 4}, "OVERLAY({0} PLACING {1} FROM {2} FOR {3})"},
      {{"position", 2}, "POSITION(({1}) IN ({0}))"},
      {{"rtrim", 1}, "TRIM(TRAILING FROM {0})"},
      {{"rtrim", 2}, "TRIM(TRAILING {1} FROM {0})"},
      {{"substring", 2}, "SUBSTRING({0} FROM {1})"},
      {{"substring", 3}, "SUBSTRING({0} FROM {1} FOR {2})"},
      {{"timezone", 2}, "({1} AT TIME ZONE {0})"}};
  const std::string& name = node["funcname"].at(1).get_string();
  const auto format = kFormats.find({name, arguments.size()});
  if (format == kFormats.end()) {
    return std::nullopt;
  }
  std::array<std::string, 4> texts;
  for (size_t i = 0; i < arguments.size(); ++i) {
    texts[i] = name == "timezone" ? enclose_operand(arguments[i], Form::kCall) : arguments[i].text;
  }
  if (name == "extract") {
    texts[0] = node["args"].at(0)["sval"]["sval"].get_string();
    if (texts[0].empty() || !std::ranges::all_of(texts[0], absl::ascii_isalpha)) {
      return std::nullopt;
    }
  }
  return fmt::format(fmt::runtime(format->second), texts[0], texts[1], texts[2], texts[3]);
}

Fragment Printer::print_function_call(const Node& node) {
  const std::string name = node["funcname"].get_strings().back();
  Fragments arguments = print_nodes(node["args"]);
  const UserOverloads user_overloads = find_user_overloads(node, *scope_);
  const catalog::Routine* routine = nullptr;
  if (const types::TypeInfo* type = types::find_type_by_name(name);
      type != nullptr && arguments.size() == 1 && user_overloads.functions.empty()) {
    return make_cast(arguments[0], type->oid);
  }
  std::vector<std::string> names;
  for (const Node& argument : node["args"]) {
    names.push_back(argument.has_type("NamedArgExpr") ? argument["name"].get_string() : "");
  }
  types::Type result_type;
  std::vector<types::Type> argument_types = list_fragment_types(arguments);
  if (is_window_function(name) && user_overloads.functions.empty()) {
    std::vector<Expression> placeholders;
    for (const Fragment& argument : arguments) {
      placeholders.push_back(make_constant(argument.type));
    }
    const Expression call = resolve_window_function(name, std::move(placeholders), *scope_).call;
    result_type = call.type.oid;
    argument_types = list_types(call.arguments);
  } else {
    const ResolvedFunction resolved = options_.environment.functions.resolve_function(
        name, list_fragment_types(arguments),
        names.empty() || names.back().empty() ? std::span<std::string>() : names,
        node["func_variadic"].get_boolean(), user_overloads);
    routine = resolved.function->routine;
    result_type = resolved.result_type.oid;
    for (size_t i = 0; i < resolved.argument_sources.size(); ++i) {
      if (const int source = resolved.argument_sources[i];
          source != ResolvedFunction::kDefaultArgument &&
          !accepts_without_cast(*resolved.function, i, arguments[source].type.oid)) {
        argument_types[source] = resolved.argument_types[i];
      }
    }
  }
  std::vector<std::string> texts;
  for (size_t i = 0; i < arguments.size(); ++i) {
    arguments[i] = type_literal(std::move(arguments[i]), argument_types[i]);
    texts.push_back((node["func_variadic"] && i + 1 == arguments.size() ? "VARIADIC " : "") +
                    (names[i].empty() ? "" : types::quote_identifier(names[i]) + " => ") +
                    coerce_fragment(arguments[i], argument_types[i].oid).text);
  }
  if (routine != nullptr) {
    return {.text = fmt::format(
                "{}({})",
                format_call_name(*routine, options_.environment.catalog,
                                 options_.environment.functions, options_.environment.search_path),
                join_texts(texts)),
            .type = result_type,
            .calls_function = true};
  }
  if (std::optional<std::string> text = print_sql_syntax(node, arguments)) {
    return {.text = *std::move(text), .type = result_type, .calls_function = true};
  }
  // A sort key that repeats an argument shares its cast.
  const auto print_key = [&](const Node& key_node) {
    const Fragment key = print_typed(key_node);
    const size_t index =
        std::ranges::find(arguments, key.text, &Fragment::text) - arguments.begin();
    return format_key(index < arguments.size() ? coerce_fragment(key, argument_types[index].oid)
                                               : key);
  };
  std::string text = fmt::format(
      "{}({}{}{}{})", types::quote_identifier(name), node["agg_distinct"] ? "DISTINCT " : "",
      node["agg_star"] ? "*" : join_texts(texts), node["agg_order"] ? " ORDER BY " : "",
      print_sort_keys(node["agg_order"], print_key));
  if (const catalog::Schema* schema = find_function_schema(options_.environment.catalog, name);
      schema != nullptr &&
      std::ranges::count(options_.environment.search_path, schema->name) == 0) {
    text.insert(0, types::quote_identifier(schema->name) + '.');
  }
  if (node["agg_filter"]) {
    text += " FILTER (WHERE " + print_typed(node["agg_filter"], types::kBool).text + ')';
  }
  if (const Node& window = node["over"]) {
    text += " OVER " + (window["name"] ? types::quote_identifier(window["name"].get_string())
                                       : print_window(window));
  }
  return {.text = text, .type = result_type, .calls_function = true};
}

}  // namespace walshift::sql
