#include "types/network_address.h"

#include <arpa/inet.h>

#include <charconv>

#include "common/error.h"
#include "types/text.h"

namespace walshift::types {
namespace {

constexpr size_t kIpv4Size = 4;
constexpr size_t kIpv6Size = 16;
// The address families of the binary format.
constexpr uint8_t kIpv4Family = 2;
constexpr uint8_t kIpv6Family = 3;

// Returns -1 unless `text` is a decimal number up to `maximum`.
int parse_number(std::string_view text, int maximum) {
  int number = -1;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() && !text.starts_with('-') && number <= maximum
             ? number
             : -1;
}

// Returns up to four octets, or none if `text` is invalid.
std::string parse_octets(std::string_view text) {
  std::string bytes;
  for (size_t start = 0; start <= text.size();) {
    const size_t end = std::min(text.find('.', start), text.size());
    const int octet = parse_number(text.substr(start, end - start), UINT8_MAX);
    if (octet < 0 || bytes.size() == kIpv4Size) {
      return {};
    }
    bytes += static_cast<char>(octet);
    start = end + 1;
  }
  return bytes;
}

bool has_host_bits(const NetworkAddress& address) {
  return address.get_network().bytes != address.bytes;
}

}  // namespace

NetworkAddress NetworkAddress::parse_text(std::string_view text, Oid type) {
  const size_t slash = text.find('/');
  const std::string host(text.substr(0, slash));
  NetworkAddress address{std::string(kIpv6Size, '\0')};
  if (host.find(':') == host.npos) {
    address.bytes = parse_octets(host);
  } else if (inet_pton(AF_INET6, host.c_str(), address.bytes.data()) != 1) {
    address.bytes.clear();
  }
  const size_t given_size = address.bytes.size();
  address.bytes.resize(std::max(given_size, kIpv4Size));
  const int bit_count = address.get_bit_count();
  address.prefix_length =
      slash == text.npos ? bit_count : parse_number(text.substr(slash + 1), bit_count);
  const bool is_abbreviated = given_size < address.bytes.size();
  if (type == kCidr && given_size > 0 && is_abbreviated && slash == text.npos) {
    throw_unsupported("an abbreviated cidr value without a prefix length");
  }
  if (given_size == 0 || address.prefix_length < 0 ||
      (type == kCidr ? has_host_bits(address)
                     : std::cmp_greater(address.prefix_length / 8, given_size))) {
    throw_invalid_text(type, text);
  }
  return address;
}

NetworkAddress NetworkAddress::read_binary(ByteReader& reader, Oid type) {
  const auto family = reader.read_fixed<uint8_t>();
  const auto prefix_length = reader.read_fixed<uint8_t>();
  reader.read_fixed<uint8_t>();  // The sender's type.
  NetworkAddress address{std::string(reader.read_bytes(reader.read_fixed<uint8_t>())),
                         prefix_length};
  if ((family != kIpv4Family && family != kIpv6Family) ||
      address.bytes.size() != (family == kIpv4Family ? kIpv4Size : kIpv6Size) ||
      prefix_length > address.get_bit_count() || (type == kCidr && has_host_bits(address))) {
    throw Error(sql_state::kInvalidBinaryRepresentation, "invalid binary value of type {}",
                format_type(type));
  }
  return address;
}

NetworkAddress NetworkAddress::from_value(const Value& value) {
  ByteReader reader(value.get_bytes());
  reader.read_string();
  const int prefix_length = reader.read_fixed<uint8_t>();
  return {std::string(reader.get_remaining()), prefix_length};
}

Value NetworkAddress::to_value() const {
  std::string output;
  ByteWriter writer(output);
  writer.write_string(get_network().bytes);
  writer.write_fixed(static_cast<uint8_t>(prefix_length));
  writer.write_bytes(bytes);
  return Value::from_bytes(output);
}

std::string NetworkAddress::format_host() const {
  char buffer[INET6_ADDRSTRLEN];
  return inet_ntop(bytes.size() == kIpv4Size ? AF_INET : AF_INET6, bytes.data(), buffer,
                   sizeof(buffer));
}

std::string NetworkAddress::format_text(bool has_length) const {
  return has_length || prefix_length < get_bit_count()
             ? fmt::format("{}/{}", format_host(), prefix_length)
             : format_host();
}

void NetworkAddress::append_binary(std::string& output, Oid type) const {
  ByteWriter writer(output);
  writer.write_fixed(bytes.size() == kIpv4Size ? kIpv4Family : kIpv6Family);
  writer.write_fixed(static_cast<uint8_t>(prefix_length));
  writer.write_fixed(type == kCidr);
  writer.write_string(bytes);
}

std::string NetworkAddress::fill_host_bits(int length, bool bit) const {
  std::string result = bytes;
  for (char& byte : result) {
    const int host_mask = UINT8_MAX >> std::clamp(length, 0, 8);
    byte = static_cast<char>(bit ? byte | host_mask : byte & ~host_mask);
    length -= 8;
  }
  return result;
}

bool NetworkAddress::contains_network(const NetworkAddress& other) const {
  return prefix_length <= other.prefix_length &&
         fill_host_bits(prefix_length, false) == other.fill_host_bits(prefix_length, false);
}

}  // namespace walshift::types
