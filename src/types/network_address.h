#pragma once

#include <string>
#include <string_view>

#include "common/bytes.h"
#include "types/type.h"
#include "types/value.h"

namespace walshift::types {

// A value of inet or cidr. Its Value has the address size, the network's bytes, the prefix length
// and the address, and so sorts as bytes in PostgreSQL's order.
struct NetworkAddress {
  std::string bytes;  // 4 or 16.
  int prefix_length = 0;

  // Both throw 22P02 or 22P03, for cidr also if a bit after the prefix is set.
  static NetworkAddress parse_text(std::string_view text, Oid type);
  static NetworkAddress read_binary(ByteReader& reader, Oid type);
  static NetworkAddress from_value(const Value& value);

  Value to_value() const;
  std::string format_host() const;
  // A full prefix length is omitted unless `has_length`.
  std::string format_text(bool has_length) const;
  void append_binary(std::string& output, Oid type) const;

  int get_bit_count() const { return 8 * static_cast<int>(bytes.size()); }
  // Returns the address with each bit after the first `length` set to `bit`.
  std::string fill_host_bits(int length, bool bit) const;
  NetworkAddress get_network() const {
    return {fill_host_bits(prefix_length, false), prefix_length};
  }
  // True if `other` is this network or lies inside it.
  bool contains_network(const NetworkAddress& other) const;
};

}  // namespace walshift::types
