#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "types/datetime_style.h"
#include "types/time_zone.h"
#include "types/type.h"
#include "types/value.h"

// PostgreSQL's text and binary formats (bytea_output hex). A `value` must not be NULL. Thread-safe.
namespace walshift::types {

// Maps the values of regclass, regnamespace, regproc and regtype (`alias_type`) to and from names.
class ObjectNameResolver {
 public:
  virtual ~ObjectNameResolver() = default;

  // `name` may be quoted and qualified. Throws if there is no such object.
  virtual Oid resolve_object_name(Oid alias_type, std::string_view name) const = 0;
  // For regtype. Returns kInvalidOid unless `name` is that of a user-defined type.
  virtual Oid find_user_type(std::string_view name) const = 0;
  virtual std::optional<std::string> find_object_name(Oid alias_type, Oid oid) const = 0;
};

// The fields of a record or row type.
struct RowFields {
  std::vector<Type> types;
  Value names;  // A text array.

  // `fields` has one value per type.
  Value make_record(std::vector<Value> fields) const;
};

// Looks up the labels of enum types and the fields of row types.
class EnumResolver {
 public:
  virtual ~EnumResolver() = default;

  // Throws 22P02 if the enum `type` has no such label.
  virtual Value resolve_enum_label(Oid type, std::string_view label) const = 0;
  // Throws 42704 if there is no such type.
  virtual RowFields resolve_row_type(Oid type) const = 0;
};

// The session state that text formats and casts depend on.
struct FormatOptions {
  TimeZone time_zone;
  int extra_float_digits = 1;
  // Not owned. If null, objects are written and read only as numbers.
  const ObjectNameResolver* object_names = nullptr;
  // Not owned. If null, no value of a user-defined type can be read.
  const EnumResolver* enums = nullptr;
  DatetimeStyle datetime_style;
};

void append_text(std::string& output, const Value& value, Oid type,
                 const FormatOptions& options = {});
std::string format_text(const Value& value, Oid type, const FormatOptions& options = {});
void append_binary(std::string& output, const Value& value, Oid type);

// Validate the input, including its UTF-8 encoding, and enforce the typmod as an assignment does.
Value parse_text(std::string_view text, Type type, const FormatOptions& options = {});
Value parse_binary(std::string_view bytes, Type type, const FormatOptions& options = {});

// Accepts the spellings of PostgreSQL's boolean input.
std::optional<bool> parse_bool(std::string_view text);

}  // namespace walshift::types
