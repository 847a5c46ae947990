#pragma once

#include <optional>
#include <span>
#include <string>

#include "types/interval.h"
#include "types/type.h"

// The encoding of type modifiers. apply_typmod (types/cast.h) enforces them.
namespace walshift::types {

// Throws 22023 or 42601 if `modifiers` is invalid for `type`.
int32_t make_typmod(Oid type, std::span<const int32_t> modifiers);

// The parts of the typmod of numeric(precision, scale).
int get_numeric_precision(int32_t typmod);
int get_numeric_scale(int32_t typmod);

// Returns the field of a type such as interval day, and nullopt for any other type.
std::optional<TimeUnit> find_interval_field(Type type);

// Returns the modifiers as they follow the type name, such as "(10,2)". Requires a typmod.
std::string format_typmod(Type type);

}  // namespace walshift::types
