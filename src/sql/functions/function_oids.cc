#include "sql/functions/function_oids.h"

#include <algorithm>

#include "common/error.h"
#include "types/identifier.h"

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
    {kRegclass, 2218, "regclassin"},
    {kRegtype, 2220, "regtypein"},
    {kRecord, 2290, "record_in"},
    {kAny, 2294, "any_in"},
    {kAnyArray, 2296, "anyarray_in"},
    {kVoid, 2298, "void_in"},
    {kAnyElement, 2312, "anyelement_in"},
    {kAnyNonArray, 2777, "anynonarray_in"},
    {kAnyEnum, 3504, "anyenum_in"},
    {kUuid, 2952, "uuid_in"},
    {kPgLsn, 3229, "pg_lsn_in"},
    {kJsonb, 3806, "jsonb_in"},
    {kRegnamespace, 4084, "regnamespacein"},
    {kXid8, 5070, "xid8in"},
    {kAnyCompatible, 5086, "anycompatible_in"},
    {kAnyCompatibleArray, 5088, "anycompatiblearray_in"},
    {kInvalidOid, kArrayInputOid, "array_in"},
    {kInvalidOid, kEnumInputOid, "enum_in"},
});

}  // namespace

Oid get_input_function_oid(const TypeInfo& type) {
  const auto* function = std::ranges::find(kInputFunctions, type.oid, &InputFunction::type);
  if (function != kInputFunctions.end()) {
    return function->oid;
  }
  return is_enum_type(type.oid) ? kEnumInputOid : kArrayInputOid;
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

}  // namespace walshift::sql
