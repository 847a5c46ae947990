#pragma once

#include <string_view>

#include "types/cast.h"
#include "types/format.h"

// Conversions to row types. Thread-safe.
namespace walshift::types {

// Throws 0A000 if `options` has no resolver.
RowFields resolve_row_type(Oid type, const FormatOptions& options);

// Returns the names and types that `record` carries.
RowFields describe_record(const Record& record);

// Reads text such as `(1,"a b",)`. Throws 22P02.
Value parse_record(std::string_view text, const RowFields& fields, const FormatOptions& options);

// Converts the fields by position. Throws 42846 if their number or a type does not fit.
Value cast_record(const Record& record, const RowFields& fields, CastContext context,
                  const FormatOptions& options);

}  // namespace walshift::types
