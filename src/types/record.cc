#include "types/record.h"

#include <absl/strings/ascii.h>

#include "common/error.h"
#include "types/text.h"

namespace walshift::types {
namespace {

// Consumes one field of `text` up to its delimiter. Returns nullopt for NULL.
std::optional<std::string> read_field(std::string_view& text) {
  std::optional<std::string> field;
  for (bool is_quoted = false; !text.empty() && (is_quoted || (text[0] != ',' && text[0] != ')'));
       text.remove_prefix(1)) {
    if (!field) {
      field.emplace();
    }
    if (text.size() > 1 && (text[0] == '\\' || (is_quoted && text.starts_with("\"\"")))) {
      text.remove_prefix(1);
      *field += text[0];
    } else if (text[0] == '"') {
      is_quoted = !is_quoted;
    } else {
      *field += text[0];
    }
  }
  return field;
}

}  // namespace

Value RowFields::make_record(std::vector<Value> fields) const {
  Record record{.fields = std::move(fields), .field_names = names};
  record.field_types.reserve(types.size());
  for (const Type& type : types) {
    record.field_types.push_back(type.oid);
  }
  return Value::from_record(std::move(record));
}

RowFields resolve_row_type(Oid type, const FormatOptions& options) {
  if (options.enums == nullptr) {
    throw_unsupported("a value of a row type in this context");
  }
  return options.enums->resolve_row_type(type);
}

RowFields describe_record(const Record& record) {
  return {{record.field_types.begin(), record.field_types.end()}, record.field_names};
}

Value parse_record(std::string_view text, const RowFields& fields, const FormatOptions& options) {
  std::string_view unread_text = trim_spaces(text);
  const auto require_delimiter = [&](char delimiter) {
    if (!unread_text.starts_with(delimiter) || (delimiter == ')' && unread_text.size() > 1)) {
      throw Error(sql_state::kInvalidTextRepresentation, "malformed record literal: \"{}\"", text)
          .with_detail(fmt::format("Expected {} fields in parentheses.", fields.types.size()));
    }
    unread_text.remove_prefix(1);
  };
  require_delimiter('(');
  std::vector<Value> values;
  for (const Type& type : fields.types) {
    if (!values.empty()) {
      require_delimiter(',');
    }
    const std::optional<std::string> field = read_field(unread_text);
    values.push_back(field ? parse_text(*field, type, options) : Value());
  }
  require_delimiter(')');
  return fields.make_record(std::move(values));
}

Value cast_record(const Record& record, const RowFields& fields, CastContext context,
                  const FormatOptions& options) {
  if (record.fields.size() != fields.types.size()) {
    throw Error(sql_state::kCannotCoerce, "cannot cast a record of {} fields to a type with {}",
                record.fields.size(), fields.types.size());
  }
  std::vector<Value> values;
  values.reserve(fields.types.size());
  for (const Type& type : fields.types) {
    const Oid source = record.field_types[values.size()];
    // ROW() has made its untyped literals text.
    if (source != kText && !can_cast(source, type.oid, context)) {
      throw Error(sql_state::kCannotCoerce, "cannot cast type {} to {} in field {} of a record",
                  format_type(source), format_type(type), values.size() + 1);
    }
    values.push_back(cast_value(record.fields[values.size()], source, type, context, options));
  }
  return fields.make_record(std::move(values));
}

}  // namespace walshift::types
