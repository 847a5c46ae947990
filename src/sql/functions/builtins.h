#pragma once

#include "sql/functions/registry.h"
#include "types/time_zone.h"

// The groups of built-in functions and operators that FunctionRegistry's constructor adds.
namespace walshift::sql {

void add_aggregate_functions(FunctionRegistry& registry);
void add_array_functions(FunctionRegistry& registry);
void add_bit_functions(FunctionRegistry& registry);
void add_bytea_functions(FunctionRegistry& registry);
void add_case_functions(FunctionRegistry& registry, CharacterRules rules);
void add_comparison_operators(FunctionRegistry& registry);
void add_datetime_constructors(FunctionRegistry& registry);
void add_datetime_field_functions(FunctionRegistry& registry);
void add_datetime_formatting(FunctionRegistry& registry);
void add_datetime_functions(FunctionRegistry& registry);
void add_digest_functions(FunctionRegistry& registry);
void add_enum_functions(FunctionRegistry& registry);
void add_hash_functions(FunctionRegistry& registry);
void add_json_constructors(FunctionRegistry& registry);
void add_json_functions(FunctionRegistry& registry);
void add_json_record_functions(FunctionRegistry& registry);
void add_math_functions(FunctionRegistry& registry);
void add_network_functions(FunctionRegistry& registry);
void add_notification_functions(FunctionRegistry& registry);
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

// A time zone, or an abbreviation whose offset that zone's history determines.
struct NamedZone {
  types::TimeZone zone;
  std::string abbreviation;

  int64_t convert_to_local(WallTime time) const;
  WallTime convert_to_utc(int64_t local_time) const;
};

// Throws 22023 if `name` is not a time zone or an abbreviation. Without a `session`, only those
// with a usual fixed offset are known.
NamedZone resolve_zone(std::string_view name, const SessionContext* session);

// Adds an immutable function that calls resolve_zone, with its session_independent_variant.
void add_zone_function(FunctionRegistry& registry, Function function,
                       types::Value (*evaluate)(const FunctionCall&, const SessionContext*));

// Returns the Monday on or before `day`.
absl::CivilDay get_week_start(absl::CivilDay day);

}  // namespace walshift::sql
