#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "types/value.h"

// The stored format of rows and patches, which needs no schema.
//
// Both are fields in ascending attribute number. A field is a varint (attribute number * 8 +
// encoding) and its payload. NULL is explicit: a column is absent from a row only if it was added
// after the row was written, and from a patch if it is unchanged. Malformed input throws XX001.
//
// In a span of values, index i holds attribute number i + 1. A dropped column keeps its index.
namespace walshift::types {

// A column's 1-based number (attnum), which never changes and is never reused.
using AttributeNumber = int16_t;

// Bit i stands for the column with index i. Only the first 64 columns can be members.
using ColumnMask = uint64_t;
inline constexpr size_t kColumnMaskSize = 64;

// A table stores the large values of a larger row externally (types/external_value.h).
inline constexpr size_t kMaxInlineRowSize = 2000;

// Appends one field. Calls must be in ascending `attribute_number`. These three functions write the
// contents of an external value, not its reference.
void append_field(std::string& output, AttributeNumber attribute_number, const Value& value);

// A row can refer to one value many times, and its encoding has a copy for each. Throws the errors
// of check_new_value_size for those further copies, so a stored row passes with any memory budget.
// Loads no external value. append_row and encode_row call it.
void check_repeated_values(std::span<const Value> values);

void append_row(std::string& output, std::span<const Value> values);
std::string encode_row(std::span<const Value> values);

// Assigns the fields of a row or patch to `values`, ignoring those beyond its size. An absent
// column is not assigned, so the caller first sets added columns to their missing values.
// Returns true if it has assigned an external value, whose source the caller must set.
bool decode_row(std::string_view row, std::span<Value> values, ColumnMask skipped_columns = 0);

// True if a field of `row` is a reference to an external value.
bool has_value_references(std::string_view row);

// Returns one column of `row`, or `missing_value` if it is absent.
Value decode_field(std::string_view row, AttributeNumber attribute_number,
                   const Value& missing_value = {});

// Appends the patch that has the fields of `new_row` that differ from those of `old_row`.
void append_patch(std::string& output, std::string_view old_row, std::string_view new_row);

// Appends `row` with the fields of `patch` replaced or added. If `row` is an earlier patch, the
// result is the combined patch. The inputs must not point into `output`.
void append_patched_row(std::string& output, std::string_view row, std::string_view patch);

}  // namespace walshift::types
