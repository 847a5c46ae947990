#pragma once

#include "sql/functions/registry.h"
#include "types/time_zone.h"

// The groups of built-in functions and operators that FunctionRegistry's constructor adds.
namespace walshift::sql {

void add_aggregate_functions(FunctionRegistry& registry);
void add_array_functions(FunctionRegistry& registry);
void add_bytea_functions(FunctionRegistry& registry);
void add_case_functions(FunctionRegistry& registry, CharacterRules rules);
void add_comparison_operators(FunctionRegistry& registry);
void add_datetime_constructors(FunctionRegistry& registry);
void add_datetime_field_functions(FunctionRegistry& registry);
void add_datetime_formatting(FunctionRegistry& registry);
void add_datetime_functions(FunctionRegistry& registry);
void add_enum_functions(FunctionRegistry& registry);
void add_hash_functions(FunctionRegistry& registry);
void add_json_constructors(FunctionRegistry& registry);
void add_json_functions(FunctionRegistry& registry);
void add_math_functions(FunctionRegistry& registry);
void add_number_formatting(FunctionRegistry& registry);
void add_pattern_operators(FunctionRegistry& registry);
void add_regexp_functions(FunctionRegistry& registry, CharacterRules rules);
void add_sequence_functions(FunctionRegistry& registry);
void add_series_functions(FunctionRegistry& registry);
void add_string_functions(FunctionRegistry& registry);
void add_system_functions(FunctionRegistry& registry);

// Addition for the type `type`, which throws 22003 on overflow. The + operator and sum share it.
types::Value add_values(const types::Value& left, const types::Value& right, Oid type);

// Returns the session's time zone if `type` is timestamptz, and otherwise UTC.
types::TimeZone get_zone(const FunctionCall& call, Oid type);

// Returns the volatility of a function that calls get_zone with `type`.
Volatility get_volatility(Oid type);

// Throws 22023 if `name` is not a time zone or an abbreviation.
types::TimeZone resolve_zone(std::string_view name);

// Returns the Monday on or before `day`.
absl::CivilDay get_week_start(absl::CivilDay day);

}  // namespace walshift::sql
