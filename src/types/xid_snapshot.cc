#include "types/xid_snapshot.h"

#include <algorithm>

#include "common/error.h"
#include "types/datetime.h"
#include "types/input_memory.h"

namespace walshift::types {

XidSnapshot XidSnapshot::parse_text(std::string_view text) {
  Scanner scanner(text);
  const auto check_syntax = [&](bool is_valid) {
    if (!is_valid) {
      throw Error(sql_state::kInvalidTextRepresentation,
                  "invalid input syntax for type pg_snapshot: \"{}\"", text);
    }
  };
  const auto read_xid = [&] { return static_cast<Xid>(parse_digits(scanner.read_digits())); };
  XidSnapshot snapshot{.xmin = read_xid()};
  check_syntax(snapshot.xmin != 0 && scanner.consume(':'));
  snapshot.xmax = read_xid();
  check_syntax(snapshot.xmax >= snapshot.xmin && scanner.consume(':'));
  for (Xid previous_xid = 0; !scanner.is_at_end();) {
    const Xid xid = read_xid();
    check_syntax(xid >= std::max(snapshot.xmin, previous_xid) && xid < snapshot.xmax &&
                 (scanner.consume(',') || scanner.is_at_end()));
    if (std::exchange(previous_xid, xid) != xid) {
      snapshot.active_xids.push_back(xid);
    }
    continue_building_value(snapshot.active_xids.size() * sizeof(Xid));
  }
  return snapshot;
}

XidSnapshot XidSnapshot::read_binary(ByteReader& reader) {
  const auto active_count = reader.read_big_endian<uint32_t>();
  XidSnapshot snapshot{reader.read_big_endian<Xid>(), reader.read_big_endian<Xid>()};
  while (snapshot.active_xids.size() < active_count) {
    snapshot.active_xids.push_back(reader.read_big_endian<Xid>());
    continue_building_value(snapshot.active_xids.size() * sizeof(Xid));
  }
  return parse_text(snapshot.format_text());  // Validates the order.
}

std::string XidSnapshot::format_text() const {
  return fmt::format("{}:{}:{}", xmin, xmax, fmt::join(active_xids, ","));
}

void XidSnapshot::append_binary(std::string& output) const {
  ByteWriter writer(output);
  writer.write_big_endian(static_cast<uint32_t>(active_xids.size()));
  writer.write_big_endian(xmin);
  writer.write_big_endian(xmax);
  for (const Xid xid : active_xids) {
    writer.write_big_endian(xid);
  }
}

bool XidSnapshot::is_visible(Xid xid) const {
  return xid < xmax && !std::ranges::binary_search(active_xids, xid);
}

}  // namespace walshift::types
