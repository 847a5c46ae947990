#pragma once

#include "types/value.h"

// Roots, powers and logarithms of numeric values, rounded to the result scales of PostgreSQL 18.
// They throw 0A000 for NaN or infinity, and for an argument or result of more than 100 digits.
// Thread-safe.
namespace walshift::types {

Value compute_numeric_square_root(const Value& value);
Value compute_numeric_square_root(const Value& value, int64_t scale);
Value compute_numeric_exponential(const Value& exponent);
Value compute_numeric_natural_logarithm(const Value& value);
Value compute_numeric_logarithm(const Value& base, const Value& value);
Value compute_numeric_power(const Value& base, const Value& exponent);

}  // namespace walshift::types
