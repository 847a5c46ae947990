#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/error.h"
#include "common/identifiers.h"
#include "protocol/message.h"

// Each function appends one backend message to `output`.
namespace walshift::protocol {

enum class Format : int16_t { kText = 0, kBinary = 1 };

enum class TransactionStatus : char { kIdle = 'I', kInBlock = 'T', kFailed = 'E' };

struct FieldDescription {
  std::string_view name;
  Oid type_oid;
  int16_t type_size = -1;
  int32_t type_modifier = -1;
  Oid table_oid = kInvalidOid;
  int16_t column_number = 0;
  Format format = Format::kText;
};

// For the types without a body, such as CopyDone.
void write_empty_message(std::string& output, BackendType type);

void write_row_description(std::string& output, std::span<const FieldDescription> fields);

// A DataRow of values that are already in text format; nullopt is NULL.
void write_text_row(std::string& output, std::span<const std::optional<std::string>> values);

void write_command_complete(std::string& output, std::string_view command_tag);
void write_ready_for_query(std::string& output, TransactionStatus status);
void write_parameter_status(std::string& output, std::string_view name, std::string_view value);

// `type` is kCopyInResponse, kCopyOutResponse or kCopyBothResponse.
void write_copy_response(std::string& output, BackendType type, Format format, size_t column_count);

// The severity is FATAL or ERROR, according to `error`.
void write_error(std::string& output, const Error& error);

// `severity` is "NOTICE" or "WARNING".
void write_notice(std::string& output, std::string_view severity, const Error& notice);

}  // namespace walshift::protocol
