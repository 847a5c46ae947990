#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/functions/registry.h"

// The OIDs and names of functions, for pg_proc and regproc. Thread-safe.
namespace walshift::sql {

// Functions are numbered in the registry's order, in a range that PostgreSQL does not use.
inline constexpr Oid kFirstFunctionOid = 7000;

// Returns PostgreSQL's pg_type.typinput, by which drivers recognize arrays. It cannot be called.
Oid get_input_function_oid(const types::TypeInfo& type);

// Returns nullptr unless pg_proc has `oid`.
const Function* find_function_by_oid(const FunctionRegistry& registry, Oid oid);

std::optional<std::string> find_function_name(const FunctionRegistry& registry, Oid oid);

// Throws 42883, or 42725 for an overloaded name.
Oid resolve_function_name(const FunctionRegistry& registry, std::string_view name);

}  // namespace walshift::sql
