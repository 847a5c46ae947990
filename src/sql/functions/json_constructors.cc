#include "common/error.h"
#include "sql/functions/builtins.h"
#include "sql/session_context.h"
#include "types/json.h"

// Functions and aggregates that convert SQL values to JSON, with PostgreSQL's spacing.
namespace walshift::sql {
namespace {

using namespace types;

void append_argument(std::string& output, const FunctionCall& call, size_t index) {
  append_as_json(output, call[index], call.argument_types[index].oid,
                 call.session.get_format_options());
}

bool is_composite(const Value& value) {
  return value.get_kind() == Value::Kind::kArray || value.get_kind() == Value::Kind::kRecord;
}

// Appends the arguments `index` and `index` + 1 as an object member.
void append_pair(std::string& output, const FunctionCall& call, size_t index) {
  if (call[index].is_null()) {
    throw Error(call.result_type.oid == kJsonb ? sql_state::kInvalidParameterValue
                                               : sql_state::kNullValueNotAllowed,
                "null value not allowed for object key");
  }
  if (is_composite(call[index]) || is_json_type(call.argument_types[index].oid)) {
    throw Error(sql_state::kInvalidParameterValue,
                "key value must be scalar, not array, composite, or json");
  }
  std::string key;
  append_argument(key, call, index);
  output += key.starts_with('"') ? key : '"' + key + '"';
  output += " : ";
  append_argument(output, call, index + 1);
}

Value convert_to_json(const FunctionCall& call) {
  std::string text;
  append_argument(text, call, 0);
  return parse_text(text, call.result_type);
}

Value build_array(const FunctionCall& call) {
  std::string text = "[";
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    append_argument(text.append(index == 0 ? "" : ", "), call, index);
  }
  return parse_text(text + "]", call.result_type);
}

Value build_object(const FunctionCall& call) {
  if (call.arguments.size() % 2 != 0) {
    throw Error(sql_state::kInvalidParameterValue,
                "argument list must have even number of elements");
  }
  std::string text = "{";
  for (size_t index = 0; index < call.arguments.size(); index += 2) {
    append_pair(text.append(index == 0 ? "" : ", "), call, index);
  }
  return parse_text(text + "}", call.result_type);
}

class JsonAccumulator : public Accumulator {
 public:
  JsonAccumulator(Oid result_type, bool is_object)
      : result_type_(result_type), is_object_(is_object) {}

  bool retains_rows() const override { return true; }

  void add_row(const FunctionCall& call) override {
    members_ += members_.empty() ? "" : is_composite(call[0]) ? ", \n " : ", ";
    (is_object_ ? append_pair : append_argument)(members_, call, 0);
  }

  Value get_result() const override {
    return members_.empty() ? Value()
                            : parse_text(is_object_ ? "{ " + members_ + " }" : "[" + members_ + "]",
                                         result_type_);
  }

 private:
  Oid result_type_;
  bool is_object_;
  std::string members_;
};

}  // namespace

void add_json_constructors(FunctionRegistry& registry) {
  constexpr Volatility kVolatility = Volatility::kStable;  // Output depends on the time zone.
  registry.add_scalar("row_to_json", {kRecord}, kJson, convert_to_json, kVolatility);
  registry.add_scalar("array_to_json", {kAnyArray}, kJson, convert_to_json, kVolatility);
  for (const Oid type : {kJson, kJsonb}) {
    const std::string prefix = format_type(type);
    registry.add_scalar("to_" + prefix, {kAnyElement}, type, convert_to_json, kVolatility);
    for (const bool is_object : {false, true}) {
      registry.add_function({.name = prefix + (is_object ? "_build_object" : "_build_array"),
                             .parameters = {{kAny, "", Value()}},
                             .result_type = type,
                             .volatility = kVolatility,
                             .is_strict = false,
                             .is_variadic = true,
                             .evaluate = is_object ? build_object : build_array});
      registry.add_function(
          {.name = prefix + (is_object ? "_object_agg" : "_agg"),
           .parameters = std::vector<FunctionParameter>(is_object ? 2 : 1, {kAny}),
           .result_type = type,
           .volatility = kVolatility,
           .is_strict = false,
           .make_accumulator = [=] { return std::make_unique<JsonAccumulator>(type, is_object); }});
    }
  }
}

}  // namespace walshift::sql
