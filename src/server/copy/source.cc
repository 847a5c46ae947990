#include "server/copy/source.h"

#include "types/datetime.h"

namespace walshift::server {
namespace {

// A file can come from a locale that writes the day first, which DateStyle MDY would misread.
void check_unambiguous_date(std::string_view text) {
  types::Scanner scanner(types::trim_spaces(text));
  const auto read_month = [&scanner]() -> int64_t {
    const std::string_view digits = scanner.read_digits();
    const bool has_separator = scanner.consume('/') || scanner.consume('.') || scanner.consume('-');
    const int64_t number = has_separator && digits.size() <= 2 ? types::parse_digits(digits) : 0;
    return number <= 12 ? number : 0;
  };
  const int64_t first = read_month();
  const int64_t second = first != 0 ? read_month() : 0;
  if (second != 0 && second != first) {
    throw Error(sql_state::kInvalidDatetimeFormat,
                "the order of day and month is ambiguous in \"{}\"", text)
        .with_hint("Write dates as YYYY-MM-DD, or run SET DateStyle = MDY or DMY.");
  }
}

void convert_fields(const CopySource::Conversion& conversion, const std::vector<CopyField>& fields,
                    std::span<types::Value> row, size_t& column_index) {
  for (column_index = 0; column_index < fields.size(); ++column_index) {
    const CopyField& field = fields[column_index];
    const types::Type type = conversion.columns[column_index].type;
    if (field.is_null) {
      row[column_index] = {};
    } else if (conversion.options.format == CopyFormat::kBinary) {
      row[column_index] = types::parse_binary(field.bytes, type, conversion.format_options);
    } else {
      if (!conversion.has_date_order &&
          (type.oid == types::kDate || type.oid == types::kTimestamp ||
           type.oid == types::kTimestamptz)) {
        check_unambiguous_date(field.bytes);
      }
      row[column_index] = types::parse_text(field.bytes, type, conversion.format_options);
    }
  }
}

}  // namespace

std::optional<std::string_view> CopySource::read_record() {
  const std::optional<std::string_view> record = reader_.read_record();
  if (record) {
    progress_.add_row();
  }
  return record;
}

void CopySource::parse_record(std::string_view record, std::span<types::Value> parameters) {
  reader_.split_record(record);
  convert_fields(conversion_, reader_.get_fields(), parameters, column_index_);
}

sql::RecordSource::Parser CopySource::create_worker_parser() const {
  Conversion conversion = conversion_;
  conversion.format_options.object_names = nullptr;
  conversion.format_options.enums = conversion.worker_enums;
  return [conversion, reader = CopyReader(conversion_.options, nullptr)](
             std::string_view record, std::span<types::Value> parameters) mutable {
    reader.split_record(record);
    size_t column_index = 0;
    convert_fields(conversion, reader.get_fields(), parameters, column_index);
  };
}

std::string CopySource::describe_position() const {
  const auto& columns = conversion_.columns;
  return fmt::format(
      "line {}{}", error_line_number_.value_or(get_line_number()),
      column_index_ < columns.size() ? ", column " + columns[column_index_].name : "");
}

}  // namespace walshift::server
