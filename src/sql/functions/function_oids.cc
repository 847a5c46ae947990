#include "sql/functions/function_oids.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/error.h"
#include "types/format.h"
#include "types/identifier.h"
#include "types/text.h"

namespace walshift::sql {
namespace {

using namespace types;

struct InputFunction {
  Oid type;
  Oid oid;
  std::string_view name;
};

constexpr Oid kArrayInputOid = 750;
constexpr Oid kEnumInputOid = 3506;
constexpr auto kInputFunctions = std::to_array<InputFunction>({
    {kBool, 1242, "boolin"},
    {kBytea, 1244, "byteain"},
    {kChar, 1245, "charin"},
    {kName, 34, "namein"},
    {kInt8, 460, "int8in"},
    {kInt2, 38, "int2in"},
    {kInt2Vector, 40, "int2vectorin"},
    {kInt4, 42, "int4in"},
    {kRegproc, 44, "regprocin"},
    {kText, 46, "textin"},
    {kOid, 1798, "oidin"},
    {kTid, 48, "tidin"},
    {kXid, 50, "xidin"},
    {kOidVector, 54, "oidvectorin"},
    {kJson, 321, "json_in"},
    {kPgNodeTree, 195, "pg_node_tree_in"},
    {kFloat4, 200, "float4in"},
    {kFloat8, 214, "float8in"},
    {kUnknown, 109, "unknownin"},
    {kBpchar, 1044, "bpcharin"},
    {kVarchar, 1046, "varcharin"},
    {kDate, 1084, "date_in"},
    {kTime, 1143, "time_in"},
    {kTimestamp, 1312, "timestamp_in"},
    {kTimestamptz, 1150, "timestamptz_in"},
    {kInterval, 1160, "interval_in"},
    {kNumeric, 1701, "numeric_in"},
    {kRegprocedure, 2212, "regprocedurein"},
    {kRegclass, 2218, "regclassin"},
    {kRegtype, 2220, "regtypein"},
    {kRecord, 2290, "record_in"},
    {kAny, 2294, "any_in"},
    {kAnyArray, 2296, "anyarray_in"},
    {kVoid, 2298, "void_in"},
    {kTrigger, 2300, "trigger_in"},
    {kAnyElement, 2312, "anyelement_in"},
    {kAnyNonArray, 2777, "anynonarray_in"},
    {kAnyEnum, 3504, "anyenum_in"},
    {kUuid, 2952, "uuid_in"},
    {kPgLsn, 3229, "pg_lsn_in"},
    {kJsonb, 3806, "jsonb_in"},
    {kRegnamespace, 4084, "regnamespacein"},
    {kPgSnapshot, 5055, "pg_snapshot_in"},
    {kXid8, 5070, "xid8in"},
    {kBit, 1564, "bit_in"},
    {kVarbit, 1579, "varbit_in"},
    {kInet, 910, "inet_in"},
    {kCidr, 1267, "cidr_in"},
    {kAnyCompatible, 5086, "anycompatible_in"},
    {kAnyCompatibleArray, 5088, "anycompatiblearray_in"},
    {kInvalidOid, kArrayInputOid, "array_in"},
    {kInvalidOid, kEnumInputOid, "enum_in"},
});

// Indexed by FormatFunction. Each replaces the "in" of an input function's name.
constexpr auto kFormatSuffixes = std::to_array<std::string_view>({"out", "recv", "send"});
constexpr Oid kFirstFormatFunctionOid =
    kFirstFunctionOid - kInputFunctions.size() * kFormatSuffixes.size();

std::vector<std::string> list_parameter_type_names(const InputFunction& function) {
  constexpr Oid kTypesWithModifier[] = {kBpchar,    kInterval,    kNumeric, kRecord, kTime,
                                        kTimestamp, kTimestamptz, kVarchar, kBit,    kVarbit};
  std::vector<std::string> names{"cstring", "oid", "integer"};
  if (function.oid != kArrayInputOid &&
      std::ranges::count(kTypesWithModifier, function.type) == 0) {
    names.resize(function.oid == kEnumInputOid ? 2 : 1);
  }
  return names;
}

std::vector<std::string> list_parameter_type_names(const Function& function) {
  std::vector<std::string> names;
  for (const FunctionParameter& parameter : function.parameters) {
    names.push_back(format_type(parameter.type));
  }
  return names;
}

std::string format_signature(const auto& function) {
  return fmt::format("{}({})", quote_identifier(function.name),
                     fmt::join(list_parameter_type_names(function), ","));
}

}  // namespace

Oid get_input_function_oid(const TypeInfo& type) {
  const auto* function = std::ranges::find(
      kInputFunctions, is_row_type(type.oid) ? kRecord : type.oid, &InputFunction::type);
  if (function != kInputFunctions.end()) {
    return function->oid;
  }
  return is_enum_type(type.oid) ? kEnumInputOid : kArrayInputOid;
}

Oid get_format_function_oid(const TypeInfo& type, FormatFunction kind) {
  const size_t index =
      std::ranges::find(kInputFunctions, get_input_function_oid(type), &InputFunction::oid) -
      kInputFunctions.begin();
  return static_cast<Oid>(kFirstFormatFunctionOid + index * kFormatSuffixes.size()) +
         static_cast<Oid>(kind);
}

const Function* find_function_by_oid(const FunctionRegistry& registry, Oid oid) {
  const std::vector<const Function*> functions = registry.list_functions();
  const size_t index = oid - kFirstFunctionOid;
  return index < functions.size() && !functions[index]->is_operator() ? functions[index] : nullptr;
}

std::optional<std::string> find_function_name(const FunctionRegistry& registry, Oid oid) {
  if (const auto* input = std::ranges::find(kInputFunctions, oid, &InputFunction::oid);
      input != kInputFunctions.end()) {
    return std::string(input->name);
  }
  if (oid >= kFirstFormatFunctionOid && oid < kFirstFunctionOid) {
    const size_t number = oid - kFirstFormatFunctionOid;
    const std::string_view name = kInputFunctions[number / kFormatSuffixes.size()].name;
    return fmt::format("{}{}", name.substr(0, name.size() - 2),
                       kFormatSuffixes[number % kFormatSuffixes.size()]);
  }
  const Function* function = find_function_by_oid(registry, oid);
  if (function == nullptr) {
    return std::nullopt;
  }
  const bool is_overloaded =
      std::ranges::count(registry.list_functions(), function->name, &Function::name) > 1;
  return (is_overloaded ? "pg_catalog." : "") + quote_identifier(function->name);
}

Oid resolve_function_name(const FunctionRegistry& registry, std::string_view name) {
  if (const auto* input = std::ranges::find(kInputFunctions, name, &InputFunction::name);
      input != kInputFunctions.end()) {
    return input->oid;
  }
  const std::vector<const Function*> functions = registry.list_functions();
  const auto matches = std::ranges::equal_range(functions, name, {}, &Function::name);
  if (matches.empty() || matches[0]->is_operator()) {
    throw Error(sql_state::kUndefinedFunction, "function \"{}\" does not exist", name);
  }
  if (matches.size() > 1) {
    throw Error(sql_state::kAmbiguousFunction, "more than one function named \"{}\"", name);
  }
  return kFirstFunctionOid + (matches.begin() - functions.begin());
}

std::optional<std::string> find_function_signature(const FunctionRegistry& registry, Oid oid) {
  if (const auto* input = std::ranges::find(kInputFunctions, oid, &InputFunction::oid);
      input != kInputFunctions.end()) {
    return format_signature(*input);
  }
  const Function* function = find_function_by_oid(registry, oid);
  return function != nullptr ? std::optional(format_signature(*function)) : std::nullopt;
}

Oid resolve_function_signature(const FunctionRegistry& registry, std::string_view signature) {
  signature = trim_spaces(signature);
  const size_t start = signature.find('(');
  if (start == signature.npos || !signature.ends_with(')')) {
    throw Error(sql_state::kInvalidTextRepresentation,
                "expected argument types in parentheses in \"{}\"", signature);
  }
  const std::vector<std::string> names = split_identifiers(signature.substr(0, start));
  std::vector<std::string> type_names =
      absl::StrSplit(std::string(signature.substr(start + 1, signature.size() - start - 2)), ',',
                     absl::SkipWhitespace());
  for (std::string& name : type_names) {
    name = convert_to_lower(trim_spaces(name)) == "cstring"
               ? "cstring"
               : format_type(static_cast<Oid>(parse_text(name, kRegtype).get_integer()));
  }
  const auto is_match = [&](const auto& function) {
    return (names.size() == 1 || names[0] == "pg_catalog") && function.name == names.back() &&
           list_parameter_type_names(function) == type_names;
  };
  if (const auto* input = std::ranges::find_if(kInputFunctions, is_match);
      input != kInputFunctions.end()) {
    return input->oid;
  }
  for (Oid oid = kFirstFunctionOid; const Function* function : registry.list_functions()) {
    if (is_match(*function)) {
      return oid;
    }
    ++oid;
  }
  throw Error(sql_state::kUndefinedFunction, "function \"{}\" does not exist", signature);
}

}  // namespace walshift::sql
