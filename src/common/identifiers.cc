#include "common/identifiers.h"

#include <fmt/core.h>

#include <charconv>

namespace walshift {
namespace {

std::optional<uint32_t> parse_lsn_half(std::string_view text) {
  uint32_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, 16);
  if (error != std::errc() || end != text.end() || text.size() > 8) {
    return std::nullopt;
  }
  return value;
}

}  // namespace

std::string format_lsn(Lsn lsn) { return fmt::format("{:X}/{:X}", lsn >> 32, lsn & 0xFFFFFFFF); }

std::optional<Lsn> parse_lsn(std::string_view text) {
  const size_t slash_index = text.find('/');
  if (slash_index == std::string_view::npos) {
    return std::nullopt;
  }
  const auto high = parse_lsn_half(text.substr(0, slash_index));
  const auto low = parse_lsn_half(text.substr(slash_index + 1));
  if (!high || !low) {
    return std::nullopt;
  }
  return Lsn{*high} << 32 | *low;
}

}  // namespace walshift
