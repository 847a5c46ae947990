#include "protocol/backend_messages.h"

namespace walshift::protocol {
namespace {

void write_report(std::string& output, BackendType type, std::string_view severity,
                  const Error& error) {
  MessageWriter writer(output, type);
  const auto write_field = [&writer](char code, std::string_view value) {
    writer.write_fixed(code);
    writer.write_c_string(value);
  };
  write_field('S', severity);
  write_field('V', severity);
  write_field('C', error.get_state());
  write_field('M', error.get_message());
  for (const auto& [field, value] : error.get_fields()) {
    write_field(static_cast<char>(field), value);
  }
  writer.write_fixed('\0');
}

// For a message whose body has a known size, and whose fields cannot fail.
[[gnu::always_inline]] inline void write_sized_message(std::string& output, BackendType type,
                                                       size_t body_size, const auto& write_body) {
  const size_t length = sizeof(uint32_t) + body_size;
  append_bounded(output, sizeof(type) + length, [&](BufferWriter& writer) {
    writer.write_fixed(type);
    writer.write_big_endian(static_cast<uint32_t>(length));
    write_body(writer);
  });
}

}  // namespace

void write_empty_message(std::string& output, BackendType type) {
  write_sized_message(output, type, 0, [](BufferWriter& /*writer*/) {});
}

void write_row_description(std::string& output, std::span<const FieldDescription> fields) {
  constexpr size_t kFieldSizeWithoutName = 19;
  size_t size = sizeof(int16_t);
  for (const FieldDescription& field : fields) {
    size += field.name.size() + kFieldSizeWithoutName;
  }
  write_sized_message(output, BackendType::kRowDescription, size, [&](BufferWriter& writer) {
    writer.write_big_endian(static_cast<int16_t>(fields.size()));
    for (const FieldDescription& field : fields) {
      writer.write_bytes(field.name);
      writer.write_fixed('\0');
      writer.write_big_endian(field.table_oid);
      writer.write_big_endian(field.column_number);
      writer.write_big_endian(field.type_oid);
      writer.write_big_endian(field.type_size);
      writer.write_big_endian(field.type_modifier);
      writer.write_big_endian(static_cast<int16_t>(field.format));
    }
  });
}

void write_text_row(std::string& output, std::span<const std::optional<std::string>> values) {
  MessageWriter writer(output, BackendType::kDataRow);
  writer.write_big_endian(static_cast<int16_t>(values.size()));
  for (const std::optional<std::string>& value : values) {
    if (value) {
      writer.write_field([&value](std::string& field) { field += *value; });
    } else {
      writer.write_null_field();
    }
  }
}

void write_command_complete(std::string& output, std::string_view command_tag) {
  write_sized_message(output, BackendType::kCommandComplete, command_tag.size() + 1,
                      [&](BufferWriter& writer) {
                        writer.write_bytes(command_tag);
                        writer.write_fixed('\0');
                      });
}

void write_ready_for_query(std::string& output, TransactionStatus status) {
  write_sized_message(output, BackendType::kReadyForQuery, sizeof(status),
                      [&](BufferWriter& writer) { writer.write_fixed(status); });
}

void write_parameter_status(std::string& output, std::string_view name, std::string_view value) {
  MessageWriter writer(output, BackendType::kParameterStatus);
  writer.write_c_string(name);
  writer.write_c_string(value);
}

void write_copy_response(std::string& output, BackendType type, Format format,
                         size_t column_count) {
  MessageWriter writer(output, type);
  writer.write_fixed(static_cast<int8_t>(format));
  writer.write_big_endian(static_cast<int16_t>(column_count));
  for (size_t index = 0; index < column_count; ++index) {
    writer.write_big_endian(static_cast<int16_t>(format));
  }
}

void write_error(std::string& output, const Error& error) {
  write_report(output, BackendType::kErrorResponse, error.is_fatal() ? "FATAL" : "ERROR", error);
}

void write_notice(std::string& output, std::string_view severity, const Error& notice) {
  write_report(output, BackendType::kNoticeResponse, severity, notice);
}

}  // namespace walshift::protocol
