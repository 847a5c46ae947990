#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "types/format.h"

// PostgreSQL's conversions between types. Thread-safe.
namespace walshift::types {

// Each context also allows the casts of the preceding ones.
enum class CastContext { kImplicit, kAssignment, kExplicit };

// kUnknown can be cast to every type.
bool can_cast(Oid source, Oid target, CastContext context);

// Returns true if cast_value returns every value unchanged, as for int4 to int8 or varchar to text.
bool is_identity_cast(Type source, Type target);

// Returns true if rows and keys store a value of either type as they would for the other.
bool have_same_encoding(Oid left, Oid right);
// Returns false if the result depends on FormatOptions.
bool is_immutable_cast(Oid source, Oid target);

// Converts `value`, which may be NULL, and enforces the typmod of `target`. Requires can_cast.
Value cast_value(const Value& value, Oid source, Type target, CastContext context,
                 const FormatOptions& options = {});

// Rounds, pads or checks `value` for the typmod of `type`. Only kExplicit truncates a string.
Value apply_typmod(Value value, Type type, CastContext context);

// Returns `value`. Throws 22003 if it is out of range for the integer type `type`.
int64_t check_integer_range(__int128 value, Oid type);

// Returns `value` rounded to the precision of the float type `type`. Throws 22003 if the rounding
// overflows or underflows.
double round_to_float_type(double value, Oid type);

// Returns the type to which all `input_types` are implicitly cast in CASE, UNION, VALUES and
// similar constructs; text if all are kUnknown.
std::optional<Type> find_common_type(std::span<const Type> input_types);

// Like find_common_type, but throws 42804, naming `construct`.
Type select_common_type(std::span<const Type> input_types, std::string_view construct);

}  // namespace walshift::types
