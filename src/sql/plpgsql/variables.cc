#include "sql/plpgsql/variables.h"

#include <fmt/ranges.h>

#include "sql/binder/binder.h"
#include "sql/functions/domain_fields.h"
#include "sql/functions/registry.h"
#include "sql/nested/result.h"
#include "types/input_memory.h"
#include "types/record.h"

namespace walshift::sql::plpgsql {

using types::Value;

Variables::Variables(const Program& program, Invocation& invocation)
    : program_(program),
      invocation_(invocation),
      values_(invocation.get_variables()),
      declared_types_(program.variables.size()) {
  values_.resize(program.variables.size());
}

void Variables::define_variable(Slot slot, TypedValue value, bool is_record) {
  check_value_depth(value.value, value.type.oid);
  declared_types_[slot] = is_record ? types::kRecord : value.type;
  values_[slot] = std::move(value);
}

types::Type Variables::resolve_type(const TypeReference& reference) const {
  if (reference.built_in_type) {
    return *reference.built_in_type;
  }
  const SessionContext& session = invocation_.get_session();
  const BindEnvironment environment{invocation_.get_catalog(), session.get_functions(),
                                    &session.get_virtual_tables(), session.get_search_path()};
  if (reference.type_name) {
    return resolve_type_name(*reference.type_name, environment);
  }
  types::Type type = reference.variable ? declared_types_[*reference.variable]
                     : reference.relation_name.empty()
                         ? resolve_column_type(reference.column_name, environment)
                         : resolve_row_type_name(reference.relation_name, environment);
  if (reference.is_array && !types::is_array_type(type.oid)) {
    type.oid = types::get_array_type(type.oid);
  }
  return type;
}

void Variables::reset_variable(Slot slot) {
  const Variable& variable = program_.variables[slot];
  // A statement can mention a cursor's name as that of a column or a table.
  const types::Type type = variable.is_cursor ? types::kVoid : resolve_type(variable.type);
  if (variable.type.built_in_type && type.oid != types::kRecord && type.oid != types::kUnknown &&
      types::get_type_info(type.oid).category == types::Category::kPseudo) {
    throw Error(sql_state::kFeatureNotSupported, "variable \"{}\" has pseudo-type {}",
                variable.name, types::format_type(type));
  }
  declared_types_[slot] = type;
  values_[slot] = {{}, type};
}

Value Variables::convert_fields(const types::Record& record, Oid row_type) const {
  const types::RowFields fields = invocation_.get_catalog().resolve_row_type(row_type);
  types::Row row(fields.types.size());
  for (size_t i = 0; i < std::min(row.size(), record.fields.size()); ++i) {
    row[i] = convert_value({record.fields[i], record.field_types[i]}, fields.types[i]);
  }
  return fields.make_record(std::move(row));
}

Value Variables::convert_value(const TypedValue& value, types::Type type) const {
  const Oid source = value.type.oid;
  if (value.value.is_null() || (source == type.oid && type.typmod == types::kNoTypmod)) {
    return value.value;
  }
  const types::FormatOptions& options = invocation_.get_session().get_format_options();
  if (types::is_record_type(source) && types::is_row_type(type.oid)) {
    Value result = convert_fields(value.value.get_record(), type.oid);
    check_domain_fields(type.oid, result, invocation_.get_session());
    return result;
  }
  constexpr auto kContext = types::CastContext::kAssignment;
  return types::can_cast(source, type.oid, kContext)
             ? types::cast_value(value.value, source, type, kContext, options)
             : types::parse_text(types::format_text(value.value, source, options), type, options);
}

void Variables::assign_variable(Slot slot, const TypedValue& value) {
  const types::Type type = declared_types_[slot];
  if (value.value.is_null() && program_.variables[slot].is_not_null) {
    throw Error(sql_state::kNullValueNotAllowed,
                "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                program_.variables[slot].name);
  }
  check_value_depth(value.value, value.type.oid);
  if (type.oid == types::kUnknown ||
      (type.oid == types::kRecord && types::is_record_type(value.type.oid))) {
    values_[slot] = value;
  } else {
    values_[slot] = {convert_value(value, type), type};
  }
  charge_variable(slot);
}

// Charges the largest array that the variable has held. Large strings count by themselves.
void Variables::charge_variable(Slot slot) {
  const Value& value = values_[slot].value;
  const size_t size = value.get_kind() == Value::Kind::kArray ? value.get_shared_size() : 0;
  if (size < MemoryReservation::kGranularity || value.is_external()) [[likely]] {
    return;
  }
  charged_sizes_.resize(values_.size());
  if (size_t& charged_size = charged_sizes_[slot]; size > charged_size) {
    memory_.add_bytes(size - charged_size, "the variables of a function");
    charged_size = size;
  }
}

// Returns what replaces `old_value`, the variable or field that `target` names.
Value Variables::convert_part(const Target& target, const TypedValue& old_value,
                              const TypedValue& value) {
  if (!target.subscript) {
    return convert_value(value, old_value.type);
  }
  const types::Type element_type(types::get_element_type(old_value.type.oid),
                                 old_value.type.typmod);
  if (old_value.type.oid == types::kJsonb) {
    throw_unsupported("assignment to a subscript of jsonb");
  }
  if (element_type.oid == kInvalidOid) {
    throw Error(sql_state::kDatatypeMismatch,
                "cannot subscript type {} because it does not support subscripting",
                types::format_type(old_value.type));
  }
  const Value arguments[] = {
      old_value.value,
      convert_value(invocation_.evaluate_fragment(*target.subscript), types::kInt4),
      convert_value(value, element_type)};
  const types::Type argument_types[] = {old_value.type, types::kInt4, element_type};
  SessionContext& session = invocation_.get_session();
  return session.get_functions()
      .resolve_function("array_set_element", argument_types)
      .function->evaluate({session, arguments, argument_types, old_value.type});
}

void Variables::assign_field(const Target& target, const TypedValue& value) {
  const TypedValue variable = values_[target.slot];
  const std::string& name = program_.variables[target.slot].name;
  if (!types::is_record_type(variable.type.oid)) {
    throw Error(sql_state::kSyntaxError, "\"{}.{}\" is not a known variable", name,
                target.field_name);
  }
  if (variable.type.oid == types::kRecord && variable.value.is_null()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState, "record \"{}\" is not assigned yet",
                name);
  }
  types::Record record;
  if (variable.value.is_null()) {
    const types::RowFields fields = invocation_.get_catalog().resolve_row_type(variable.type.oid);
    const Value empty_row = fields.make_record(types::Row(fields.types.size()));
    record = empty_row.get_record();
  } else {
    record = variable.value.get_record();
  }
  const std::vector<Value>& names = record.field_names.get_array().elements;
  const size_t index =
      std::ranges::find(names, target.field_name, &Value::get_text) - names.begin();
  if (index == names.size()) {
    throw Error(sql_state::kUndefinedColumn, R"(record "{}" has no field "{}")", name,
                target.field_name);
  }
  // Only the catalog has the field's modifier and domain.
  catalog::Column field{.type = record.field_types[index]};
  if (const auto row_type = invocation_.get_catalog().find_row_type(variable.type.oid)) {
    const auto column =
        std::ranges::find(row_type->columns, target.field_name, &catalog::Column::name);
    if (column != row_type->columns.end() && column->type.oid == field.type.oid) {
      field.type = column->type;
      field.domain_oid = column->domain_oid;
    }
  }
  record.fields[index] = convert_part(target, {record.fields[index], field.type}, value);
  check_domain_field(field, record.fields[index], invocation_.get_session());
  Value result = Value::from_record(std::move(record));
  check_value_depth(result, variable.type.oid);
  types::check_computed_value(result);
  values_[target.slot].value = std::move(result);
}

void Variables::assign_value(const Target& target, const TypedValue& value) {
  if (!target.field_name.empty()) {
    assign_field(target, value);
  } else if (target.subscript) {
    const TypedValue array = values_[target.slot];
    values_[target.slot].value = convert_part(target, array, value);
    charge_variable(target.slot);
  } else {
    assign_variable(target.slot, value);
  }
}

void Variables::assign_row(const Targets& targets, const types::RowFields& fields,
                           std::span<const Value> row, std::span<const ResultColumn> sources) {
  if (targets.size() == 1 && targets[0].field_name.empty() &&
      types::is_record_type(declared_types_[targets[0].slot].oid)) {
    types::Row values(row.begin(), row.end());
    values.resize(fields.types.size());
    TypedValue record{fields.make_record(std::move(values)), types::kRecord};
    if (const Oid type = declared_types_[targets[0].slot].oid; types::is_row_type(type)) {
      record = {convert_fields(record.value.get_record(), type), type};
      if (!row.empty()) {
        check_domain_fields(type, record.value, invocation_.get_session(), sources);
      }
    }
    return assign_variable(targets[0].slot, record);
  }
  for (size_t index = 0; index < targets.size(); ++index) {
    assign_value(targets[index], index < row.size() ? TypedValue{row[index], fields.types[index]}
                                                    : TypedValue{{}, types::kText});
  }
}

}  // namespace walshift::sql::plpgsql
