#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/identifiers.h"

namespace walshift::types {

// A value of type pg_snapshot: the transactions below `xmax` have ended, except `active_xids`.
struct XidSnapshot {
  Xid xmin = 0;
  Xid xmax = 0;
  std::vector<Xid> active_xids;  // Ascending, and not below `xmin`.

  // Both throw 22P02.
  static XidSnapshot parse_text(std::string_view text);
  static XidSnapshot read_binary(ByteReader& reader);

  std::string format_text() const;
  void append_binary(std::string& output) const;

  bool is_visible(Xid xid) const;
};

}  // namespace walshift::types
