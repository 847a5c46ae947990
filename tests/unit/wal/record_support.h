#pragma once

#include "wal/record.h"

namespace walshift::wal {

inline std::string encode_record(RecordType type, std::string_view payload, Lsn start_lsn) {
  const RecordEncoder encoder(type, payload);
  std::string bytes(encoder.get_size(), '\0');
  encoder.write_to(bytes.data(), start_lsn);
  return bytes;
}

}  // namespace walshift::wal
