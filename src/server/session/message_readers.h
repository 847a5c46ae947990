#pragma once

#include "protocol/connection.h"
#include "server/session/portal.h"

// Parses the messages of the query protocol. Inline, because most run for each statement.
namespace walshift::server {

inline protocol::Format read_format(protocol::MessageReader& reader) {
  const auto format = static_cast<protocol::Format>(reader.read_big_endian<int16_t>());
  if (format != protocol::Format::kText && format != protocol::Format::kBinary) {
    throw Error(sql_state::kInvalidParameterValue, "unsupported format code: {}",
                static_cast<int>(format));
  }
  return format;
}

inline Formats read_formats(protocol::MessageReader& reader) {
  Formats formats;
  for (size_t count = reader.read_big_endian<uint16_t>(); count > 0; --count) {
    formats.push_back(read_format(reader));
  }
  return formats;
}

inline void check_format_count(const Formats& formats, size_t value_count, std::string_view noun) {
  if (formats.size() > 1 && formats.size() != value_count) {
    throw Error(sql_state::kProtocolViolation, "bind message has {} formats for {} {}",
                formats.size(), value_count, noun);
  }
}

// The operand of a Describe or Close message.
struct MessageTarget {
  bool is_portal;
  std::string_view name;
};

inline MessageTarget read_target(protocol::MessageReader& reader) {
  const char kind = reader.read_fixed<char>();
  if (kind != 'S' && kind != 'P') {
    throw Error(sql_state::kProtocolViolation, "invalid Describe or Close subtype {}", int{kind});
  }
  const MessageTarget target{kind == 'P', reader.read_c_string()};
  reader.expect_end();
  return target;
}

struct ParseMessage {
  std::string_view name;
  std::string_view text;
  std::vector<Oid> parameter_oids;
};

inline ParseMessage read_parse_message(protocol::MessageReader& reader) {
  ParseMessage message{reader.read_c_string(), reader.read_c_string()};
  message.parameter_oids.resize(reader.read_big_endian<uint16_t>());
  for (Oid& oid : message.parameter_oids) {
    oid = reader.read_big_endian<Oid>();
  }
  reader.expect_end();
  return message;
}

inline bool is_copy_message(protocol::FrontendType type) {
  return type == protocol::FrontendType::kCopyData || type == protocol::FrontendType::kCopyDone ||
         type == protocol::FrontendType::kCopyFail;
}

inline bool replaces_unnamed_statement(const protocol::Message& message) {
  return message.type == protocol::FrontendType::kQuery ||
         (message.type == protocol::FrontendType::kParse && message.body.starts_with('\0'));
}

inline std::pair<protocol::BackendType, std::string_view> read_backend_message(
    protocol::MessageReader& output) {
  const auto type = output.read_fixed<protocol::BackendType>();
  return {type, output.read_bytes(output.read_big_endian<uint32_t>() - sizeof(uint32_t))};
}

// Consumes `output` through its next kStatementTypes message, and returns that message's body.
inline std::string_view read_statement_types(protocol::MessageReader& output) {
  while (!output.is_at_end()) {
    if (const auto [type, body] = read_backend_message(output);
        type == protocol::BackendType::kStatementTypes) {
      return body;
    }
  }
  throw Error(sql_state::kProtocolViolation, "the response to a Parse lacks the statement's types");
}

}  // namespace walshift::server
