#pragma once

#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/error.h"

// A seed's frame after its checksum (8), for a client connection, which has no checksums of its
// own.
namespace walshift::replication {

inline void append_checked_frame(std::string_view frame, std::string& output) {
  ByteWriter(output).write_fixed<uint64_t>(compute_checksum(frame));
  output.append(frame);
}

// Returns a part of `message`.
inline std::string_view decode_checked_frame(std::string_view message) {
  const auto checksum = ByteReader(message, sql_state::kProtocolViolation).read_fixed<uint64_t>();
  const std::string_view frame = message.substr(sizeof(checksum));
  if (compute_checksum(frame) != checksum) {
    throw Error(sql_state::kProtocolViolation, "the backup was corrupted in transit");
  }
  return frame;
}

}  // namespace walshift::replication
