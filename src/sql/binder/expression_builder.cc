#include "sql/binder/expression_builder.h"

#include "sql/binder/collation.h"
#include "types/compare.h"
#include "types/input_memory.h"
#include "types/text.h"
#include "types/typmod.h"

namespace walshift::sql {
namespace {

using types::CastContext;

std::string format_type_name(Oid type, const Scope& scope) {
  return scope.state.environment.catalog.format_type(type, scope.state.environment.search_path);
}

// Each occurrence of a parameter is untyped until the first conversion of any of them.
void infer_parameter_type(Expression& parameter, Oid type, CastContext context, Scope& scope) {
  types::Type& inferred = scope.state.parameter_types[parameter.index];
  if (inferred.oid == types::kUnknown) {
    inferred = type;
  } else if (!types::can_cast(inferred.oid, type, context)) {
    throw Error(sql_state::kAmbiguousParameter, "inconsistent types deduced for parameter ${}",
                parameter.index + 1)
        .with_detail(fmt::format("{} versus {}", format_type(inferred), types::format_type(type)));
  }
  // Each occurrence of a literal, as in 'x' BETWEEN a AND b, is instead read as its own type.
  scope.state.needs_literals |= inferred.oid != type;
  parameter.type = inferred;
  if (inferred.oid == types::kUnknown) {
    throw_indeterminate_parameter(parameter.index);
  }
}

// True if a word of `literal` can be an abbreviation that some zone defines in its own way.
bool may_have_abbreviation(std::string_view literal) {
  constexpr std::string_view kPlainWords[] = {"t", "z", "bc", "epoch", "infinity", "null"};
  for (types::Scanner scanner(literal); !scanner.is_at_end(); scanner.read_character()) {
    const std::string word = types::convert_to_lower(scanner.read_while(absl::ascii_isalpha));
    if (!word.empty() && std::ranges::count(kPlainWords, word) == 0) {
      return true;
    }
  }
  return false;
}

// True if `literal` has the same value in every time zone.
bool has_explicit_zone(std::string_view literal, Oid type, types::DatetimeStyle style) {
  static const types::TimeZone shifted_zone = *types::TimeZone::parse_setting("1");
  if (may_have_abbreviation(literal)) {
    return false;
  }
  try {
    return types::compare_values(
               types::parse_text(literal, type, {.datetime_style = style}),
               types::parse_text(literal, type,
                                 {.time_zone = shifted_zone, .datetime_style = style}),
               type) == 0;
  } catch (const Error& error) {
    if (error.get_state() != sql_state::kDatetimeFieldOverflow) {
      throw;
    }
    return false;
  }
}

// False if the cast of `constant` to `type` has the same result in every DatetimeStyle.
bool may_depend_on_style(const Expression& constant, Oid type) {
  const auto has_style = [](Oid oid) {
    oid = types::get_scalar_type(oid);
    return oid == types::kDate || oid == types::kTimestamp || oid == types::kTimestamptz ||
           oid == types::kInterval;
  };
  if (constant.value.is_null() || has_style(constant.type.oid) == has_style(type)) {
    return false;
  }
  if (constant.type.oid != types::kUnknown) {
    return true;
  }
  const std::string_view literal = constant.value.get_text();
  const bool starts_with_year = literal.find_first_not_of("0123456789") == 4;
  return type == types::kInterval ? literal.find('-') != literal.npos : !starts_with_year;
}

// A definition is stored as text, which every session reads in the default style.
void check_stored_constant(const Expression& constant, const types::Value& expected,
                           types::Type type, CastContext context) {
  try {
    if (types::cast_value(constant.value, constant.type.oid, type, context) == expected) {
      return;
    }
  } catch (const Error& error) {
    if (!error.get_state().starts_with("22")) {
      throw;
    }
  }
  throw Error(
      sql_state::kFeatureNotSupported,
      "a definition whose constant \"{}\" depends on DateStyle or IntervalStyle is not supported",
      types::format_text(constant.value, constant.type.oid))
      .with_hint("Write the constant in the format of ISO 8601.");
}

// Converts `constant` now if every execution must see the same value.
void fold_cast(Expression& constant, types::Type type, CastContext context, BindState& state) {
  const BindEnvironment& environment = state.environment;
  const Oid source = constant.type.oid;
  const bool is_literal = source == types::kUnknown;
  // A prepared statement, a view or a default can run in another style than it was bound in.
  if (!is_literal && environment.time_zone &&
      (types::is_string_type(source) || types::is_string_type(type.oid)) &&
      may_depend_on_style(constant, type.oid)) {
    return;
  }
  const bool uses_style = !state.is_stored_expression && state.expanding_views.empty() &&
                          may_depend_on_style(constant, type.oid);
  const types::DatetimeStyle style =
      uses_style ? environment.datetime_style : types::DatetimeStyle();
  // A plan lasts only as long as its catalog.
  const bool is_catalog_name =
      is_literal && (types::is_enum_type(types::get_scalar_type(type.oid)) ||
                     (environment.object_names != nullptr && types::is_oid_alias_type(type.oid)));
  if (!constant.value.is_null() && !types::is_immutable_cast(source, type.oid) &&
      !is_catalog_name) {
    if (!is_literal || !environment.time_zone ||
        types::get_scalar_type(type.oid) != types::kTimestamptz) {
      return;
    }
    if (!state.literal_zone && !has_explicit_zone(constant.value.get_text(), type.oid, style)) {
      state.literal_zone = environment.time_zone;
    }
  }
  // These types ignore an abbreviation, but reject one that the session does not know.
  if (const Oid target = types::get_scalar_type(type.oid);
      (target == types::kTimestamp || target == types::kDate || target == types::kTime) &&
      (is_literal || types::is_string_type(source)) && !constant.value.is_null() &&
      may_have_abbreviation(constant.value.get_text())) {
    state.literal_zone = environment.time_zone;
  }
  if (uses_style) {
    state.literal_style = style;
  }
  types::Value value;
  try {
    value = types::cast_value(
        constant.value, source, type, context,
        {.time_zone = environment.time_zone.value_or(types::TimeZone()),
         .object_names = environment.object_names,
         .enums = environment.enums != nullptr ? environment.enums : &environment.catalog,
         .datetime_style = style});
  } catch (const Error&) {
    // An invalid literal is always an error, a failing cast only if it is evaluated.
    if (is_literal) {
      throw;
    }
    return;
  }
  if (!environment.time_zone && style != types::DatetimeStyle()) {
    check_stored_constant(constant, value, type, context);
  }
  constant.value = std::move(value);
  constant.type = type;
  if (is_literal && type.oid == types::kRegclass && !constant.value.is_null() &&
      state.expanding_views.empty()) {
    const auto oid = static_cast<Oid>(constant.value.get_integer());
    if (environment.catalog.find_sequence(oid) != nullptr) {
      state.named_sequence_oids.push_back(oid);
    }
  }
}

// The operators of oidvector ignore the lower bound, which is 0 for a literal and 1 for ARRAY[...].
// A slice always starts at 1, and matches no stored key, which includes the bound.
void normalize_vector_operands(Expression& call) {
  const auto is_vector = [](const Expression& operand) {
    return operand.type.oid == types::kOidVector;
  };
  if (call.function->is_operator() && call.type.oid == types::kBool &&
      std::ranges::all_of(call.arguments, is_vector)) {
    for (Expression& operand : call.arguments) {
      operand = make_expression(ExpressionKind::kSlice, types::kOidVector, std::move(operand),
                                make_integer(INT32_MIN), make_integer(INT32_MAX));
    }
  }
}

}  // namespace

void throw_indeterminate_parameter(size_t index) {
  throw Error(sql_state::kIndeterminateDatatype, "could not determine data type of parameter ${}",
              index + 1);
}

Expression make_constant(types::Type type, types::Value value) {
  return {.kind = ExpressionKind::kConstant, .type = type, .value = std::move(value)};
}

Expression make_boolean(bool value) {
  return make_constant(types::kBool, types::Value::from_bool(value));
}

Expression make_integer(int32_t value) {
  return make_constant(types::kInt4, types::Value::from_integer(value));
}

Expression make_not(Expression operand) {
  return make_expression(ExpressionKind::kNot, types::kBool, std::move(operand));
}

Expression make_is_null(Expression operand) {
  return make_expression(ExpressionKind::kIsNull, types::kBool, std::move(operand));
}

Expression make_junction(ExpressionKind kind, std::vector<Expression> operands) {
  if (operands.empty()) {
    return make_boolean(kind == ExpressionKind::kAnd);
  }
  if (operands.size() == 1) {
    return std::move(operands.front());
  }
  return {kind, types::kBool, std::move(operands)};
}

Expression allocate_variable_for(const Expression& expression, Scope& scope) {
  return make_variable_for(expression, scope.allocate_variable(expression.type));
}

Expression make_variable_for(const Expression& expression, VariableIndex index) {
  Expression variable{.kind = ExpressionKind::kVariable,
                      .type = expression.type,
                      .index = index,
                      .record_fields = expression.record_fields};
  inherit_collation(variable, expression);
  return variable;
}

Expression make_common_column(std::span<Expression* const> values, std::string_view construct,
                              Scope& scope) {
  Expression column = make_constant(coerce_to_common_type(values, construct, scope));
  for (const Expression* value : values) {
    inherit_collation(column, *value);
  }
  return column;
}

std::vector<types::Type> list_types(std::span<const Expression> expressions) {
  std::vector<types::Type> result;
  for (const Expression& expression : expressions) {
    result.push_back(expression.type);
  }
  return result;
}

Expression make_call(const ResolvedFunction& resolved, std::vector<Expression> arguments,
                     Scope& scope) {
  Expression call{
      .kind = ExpressionKind::kCall, .type = resolved.result_type, .function = resolved.function};
  for (size_t index = 0; index < resolved.argument_types.size(); ++index) {
    const types::Type type = resolved.argument_types[index];
    const int source = resolved.argument_sources[index];
    if (source == ResolvedFunction::kDefaultArgument) {
      call.arguments.push_back(
          make_constant(type, *call.function->parameters[index].default_value));
    } else {
      coerce_expression(call.arguments.emplace_back(std::move(arguments[source])), type, scope);
    }
  }
  if (call.function->ascii_variant) {
    const types::Collation collation = require_collation(call.arguments);
    if (collation == types::Collation::kC || !scope.state.uses_unicode_rules) {
      call.function = call.function->ascii_variant.get();
    }
  }
  if (scope.state.is_session_independent && call.function->session_independent_variant) {
    call.function = call.function->session_independent_variant.get();
  }
  // Indexes, checks and row filters keep the results of release 0.2.0.
  if (!scope.state.is_session_independent) {
    normalize_vector_operands(call);
  }
  if (!call.function->output_columns.empty()) {
    auto fields = std::make_shared<std::vector<RecordField>>();
    for (const FunctionColumn& column : resolved.result_columns) {
      fields->push_back({column.name, column.type});
    }
    call.record_fields = std::move(fields);
  }
  return call;
}

Expression make_operator(std::string_view name, std::vector<Expression> operands, Scope& scope) {
  const auto operand_types = list_types(operands);
  const ResolvedFunction resolved =
      scope.state.environment.functions.resolve_operator(name, operand_types);
  Expression call = make_call(resolved, std::move(operands), scope);
  for (size_t i = 0; i < operand_types.size() && call.type.oid == types::kBool; ++i) {
    if (Expression& operand = call.arguments[i]; operand_types[i].oid == types::kDate) {
      operand.is_saturating =
          operand.kind == ExpressionKind::kCast && operand.type.oid != types::kDate;
    }
  }
  return call;
}

void coerce_expression(Expression& expression, types::Type type, Scope& scope,
                       CastContext context) {
  if (expression.kind == ExpressionKind::kParameter && expression.type.oid == types::kUnknown) {
    infer_parameter_type(expression, type.oid, context, scope);
    // Only a literal takes its default unit from the type.
    scope.state.needs_literals |= types::find_interval_field(type).has_value();
  }
  const Oid source = expression.type.oid;
  const bool is_explicit = context == CastContext::kExplicit;
  if (expression.type == type ||
      (source == type.oid && type.typmod == types::kNoTypmod && !is_explicit)) {
    return;
  }
  if (!types::can_cast(source, type.oid, context)) {
    throw Error(sql_state::kCannotCoerce, "cannot cast type {} to {}",
                format_type_name(source, scope), format_type_name(type.oid, scope));
  }
  if (scope.state.implicit_casts != nullptr && !is_explicit) {
    scope.state.implicit_casts->emplace(expression.source, type.oid);
  }
  if (expression.kind == ExpressionKind::kConstant) {
    inherit_collation(expression, expression);  // Keeps the collation that the type `name` implies.
    const size_t old_size = types::get_expanded_size(expression.value);
    fold_cast(expression, type, context, scope.state);
    scope.charge_growth(std::max(types::get_expanded_size(expression.value), old_size) - old_size);
  }
  if (expression.type != type) {
    expression = make_expression(ExpressionKind::kCast, type, std::move(expression));
    expression.is_explicit = is_explicit;
  }
}

void coerce_argument(Expression& expression, types::Type type, std::string_view construct,
                     Scope& scope) {
  if (!types::can_cast(expression.type.oid, type.oid, CastContext::kAssignment)) {
    throw Error(sql_state::kDatatypeMismatch, "argument of {} must be type {}, not type {}",
                construct, format_type(type), types::format_type(expression.type.oid));
  }
  coerce_expression(expression, type, scope, CastContext::kAssignment);
}

void coerce_to_column(Expression& expression, const catalog::Column& column, Scope& scope) {
  if (!types::can_cast(expression.type.oid, column.type.oid, CastContext::kAssignment)) {
    throw Error(sql_state::kDatatypeMismatch,
                "column \"{}\" is of type {} but expression is of type {}", column.name,
                format_type_name(column.type.oid, scope),
                format_type_name(expression.type.oid, scope))
        .with_hint("You will need to rewrite or cast the expression.");
  }
  coerce_expression(expression, column.type, scope, CastContext::kAssignment);
}

void coerce_unknown_to_text(Expression& expression, Scope& scope) {
  if (expression.kind == ExpressionKind::kParameter) {
    expression.type = scope.state.parameter_types[expression.index];
  }
  if (expression.type.oid == types::kUnknown) {
    coerce_expression(expression, types::kText, scope);
  }
}

types::Type coerce_to_common_type(std::span<Expression* const> expressions,
                                  std::string_view construct, Scope& scope) {
  std::vector<types::Type> input_types;
  for (const Expression* expression : expressions) {
    input_types.push_back(expression->type);
  }
  const types::Type type = types::select_common_type(input_types, construct);
  for (Expression* expression : expressions) {
    coerce_expression(*expression, type, scope);
  }
  return type;
}

types::Type coerce_to_common_type(std::span<Expression> expressions, std::string_view construct,
                                  Scope& scope) {
  std::vector<Expression*> pointers;
  for (Expression& expression : expressions) {
    pointers.push_back(&expression);
  }
  return coerce_to_common_type(pointers, construct, scope);
}

Expression SharedOperands::add_operand(Expression operand) {
  if (operand.kind == ExpressionKind::kConstant || operand.kind == ExpressionKind::kParameter ||
      operand.kind == ExpressionKind::kVariable) {
    return operand;
  }
  Expression variable = allocate_variable_for(operand, scope_);
  variable.source = operand.source;
  copy_collation(variable, operand);
  operands_.emplace_back(variable.index, std::move(operand));
  return variable;
}

Expression SharedOperands::wrap_body(Expression body) {
  for (; !operands_.empty(); operands_.pop_back()) {
    auto& [variable, operand] = operands_.back();
    const types::Type type = body.type;
    body = make_expression(ExpressionKind::kLet, type, std::move(operand), std::move(body));
    body.index = variable;
  }
  return body;
}

}  // namespace walshift::sql
