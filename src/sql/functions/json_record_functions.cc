// The functions that convert JSON objects to records.
#include "runtime/task.h"
#include "sql/functions/builtins.h"
#include "sql/functions/domain_fields.h"
#include "sql/session_context.h"
#include "transaction/transaction.h"
#include "types/input_memory.h"
#include "types/json.h"
#include "types/record.h"

namespace walshift::sql {
namespace {

using namespace types;

// Fills copies of one record from the members of JSON objects.
class RecordBuilder {
 public:
  // `base` is a record or NULL, and supplies the fields that an object lacks.
  RecordBuilder(const Value& base, Oid type, const FunctionCall& call)
      : session_(call.session), type_(type), options_(call.session.get_format_options()) {
    if (is_row_type(type)) {
      fields_ = session_.get_transaction().get_catalog()->resolve_row_type(type);
    } else if (type == kRecord && !base.is_null()) {
      fields_ = describe_record(base.get_record());
    } else {
      throw Error(type == kRecord ? sql_state::kFeatureNotSupported : sql_state::kDatatypeMismatch,
                  "the first argument must have a row type");
    }
    base_values_.resize(fields_.types.size());
    if (!base.is_null()) {
      const Value converted =
          cast_record(base.get_record(), fields_, CastContext::kAssignment, options_);
      base_values_ = converted.get_record().fields;
    }
    for (const Value& name : fields_.names.get_array().elements) {
      indexes_.emplace(name.get_text(), indexes_.size());
    }
  }

  Value convert_object(std::string_view json) const {
    if (get_json_kind(json) != JsonKind::kObject) {
      throw Error(sql_state::kInvalidParameterValue,
                  "cannot populate a record from a JSON value that is not an object");
    }
    // The last of several members with one key counts.
    std::vector<std::string_view> members(base_values_.size());
    for (JsonMemberReader reader(json); const auto member = reader.read_member();) {
      if (const auto entry = indexes_.find(member->key); entry != indexes_.end()) {
        members[entry->second] = member->json;
      }
    }
    Row values = base_values_;
    for (size_t index = 0; index < values.size(); ++index) {
      if (!members[index].empty()) {
        values[index] = convert_member(members[index], fields_.types[index]);
      }
    }
    Value row = fields_.make_record(std::move(values));
    check_domain_fields(type_, row, session_);
    return row;
  }

 private:
  Value convert_array(std::string_view json, Type element_type) const {
    if (get_json_kind(json) != JsonKind::kArray) {
      throw Error(sql_state::kInvalidTextRepresentation, "expected JSON array");
    }
    std::vector<Value> elements;
    size_t size = 0;
    for (JsonMemberReader reader(json); const auto member = reader.read_member();) {
      if (get_json_kind(member->json) == JsonKind::kArray) {
        throw_unsupported("a multidimensional array");
      }
      elements.push_back(convert_member(member->json, element_type));
      continue_building_value(size += sizeof(Value) + elements.back().get_shared_size());
    }
    return Value::from_array(std::move(elements));
  }

  Value convert_member(std::string_view json, Type type) const {
    const JsonKind kind = get_json_kind(json);
    if (kind == JsonKind::kNull) {
      return {};
    }
    if (kind == JsonKind::kString && !is_json_type(type.oid)) {
      return parse_text(decode_json_string(json), type, options_);
    }
    if (is_array_type(type.oid)) {
      return convert_array(json, {get_element_type(type.oid), type.typmod});
    }
    if (is_record_type(type.oid)) {
      throw_unsupported("populating a nested record from JSON");
    }
    return parse_text(json, type, options_);
  }

  SessionContext& session_;
  Oid type_;
  const FormatOptions& options_;
  RowFields fields_;
  Row base_values_;
  std::map<std::string, size_t, std::less<>> indexes_;
};

RowGenerator generate_records(RecordBuilder builder, const Value& document) {
  if (document.is_null()) {
    return make_row_generator({});
  }
  // The reader points into the value, which therefore must not move.
  const auto owner = std::make_shared<const Value>(document);
  if (get_json_kind(owner->get_text()) != JsonKind::kArray) {
    throw Error(sql_state::kInvalidParameterValue,
                "cannot populate records from a JSON value that is not an array");
  }
  return [builder = std::move(builder), owner,
          reader = JsonMemberReader(owner->get_text())](Row& row) mutable {
    const std::optional<JsonMember> member = reader.read_member();
    if (member) {
      row = {builder.convert_object(member->json)};
    }
    return member.has_value();
  };
}

RecordBuilder make_column_builder(const FunctionCall& call) {
  if (call.arguments.size() < 2) {
    throw Error(sql_state::kFeatureNotSupported, "could not determine the row type of the result")
        .with_hint("Call the function in FROM with a column definition list.");
  }
  return {call[1], kRecord, call};
}

}  // namespace

void add_json_record_functions(FunctionRegistry& registry) {
  for (const Oid type : {kJson, kJsonb}) {
    const std::string prefix = get_type_info(type).name;
    registry.add_function({.name = prefix + "_populate_record",
                           .parameters = {kAnyElement, type},
                           .result_type = kAnyElement,
                           .volatility = Volatility::kStable,
                           .is_strict = false,
                           .evaluate = [](const FunctionCall& call) {
                             const RecordBuilder builder(call[0], call.result_type.oid, call);
                             return call[1].is_null() ? call[0]
                                                      : builder.convert_object(call[1].get_text());
                           }});
    registry.add_function({.name = prefix + "_populate_recordset",
                           .parameters = {kAnyElement, type},
                           .result_type = kAnyElement,
                           .volatility = Volatility::kStable,
                           .is_strict = false,
                           .generate = [](const FunctionCall& call) {
                             return generate_records({call[0], call.result_type.oid, call},
                                                     call[1]);
                           }});
    registry.add_function({.name = prefix + "_to_record",
                           .parameters = {type},
                           .volatility = Volatility::kStable,
                           .evaluate =
                               [](const FunctionCall& call) {
                                 return make_column_builder(call).convert_object(
                                     call[0].get_text());
                               },
                           .takes_result_columns = true});
    registry.add_function({.name = prefix + "_to_recordset",
                           .parameters = {type},
                           .volatility = Volatility::kStable,
                           .generate =
                               [](const FunctionCall& call) {
                                 return generate_records(make_column_builder(call), call[0]);
                               },
                           .takes_result_columns = true});
  }
}

}  // namespace walshift::sql
