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

// The same for typoutput, typreceive and typsend, by whose names drivers choose a codec.
enum class FormatFunction { kOutput, kReceive, kSend };
Oid get_format_function_oid(const types::TypeInfo& type, FormatFunction kind);

// Returns nullptr unless pg_proc has `oid`.
const Function* find_function_by_oid(const FunctionRegistry& registry, Oid oid);

std::optional<std::string> find_function_name(const FunctionRegistry& registry, Oid oid);

// Throws 42883, or 42725 for an overloaded name.
Oid resolve_function_name(const FunctionRegistry& registry, std::string_view name);

// The text of a regprocedure, such as "lower(text)". The second function throws 22P02 or 42883.
std::optional<std::string> find_function_signature(const FunctionRegistry& registry, Oid oid);
Oid resolve_function_signature(const FunctionRegistry& registry, std::string_view signature);

}  // namespace walshift::sql
