// Parity row j is the sum of row r times (2^j)^(row count - 1 - r), in GF(256). A record is the
// format version (4), the stripe's size (4), a checksum (4) of each sector of the stripe and then
// of the parity, a checksum of all that (8), and the parity.

#include "storage/parity_code.h"

#include <algorithm>
#include <array>
#include <map>

#include "common/bytes.h"
#include "common/check.h"
#include "common/checksum.h"
#include "common/format_version.h"

namespace walshift::storage {
namespace {

constexpr size_t kParityRowCount = 3;
constexpr size_t kPrefixSize = 2 * sizeof(uint32_t);
static_assert(kMaxStripeSize / kStripeRowSize <= 255, "the rows need distinct powers of 2");

size_t count_units(size_t size, size_t unit_size) { return (size + unit_size - 1) / unit_size; }

size_t get_checksums_size(size_t size) { return count_units(size, kSectorSize) * sizeof(uint32_t); }

// A stripe with fewer rows needs fewer parity rows, and the parity of one row is its copy.
size_t get_parity_size(size_t stripe_size) {
  return stripe_size <= kStripeRowSize
             ? stripe_size
             : std::min(count_units(stripe_size, kStripeRowSize), kParityRowCount) * kStripeRowSize;
}

uint32_t compute_sector_checksum(std::string_view bytes, size_t offset) {
  return static_cast<uint32_t>(compute_checksum(bytes.substr(offset, kSectorSize)));
}

void append_checksums(std::string_view bytes, std::string& output) {
  for (size_t offset = 0; offset < bytes.size(); offset += kSectorSize) {
    ByteWriter(output).write_fixed(compute_sector_checksum(bytes, offset));
  }
}

bool is_sector_intact(std::string_view bytes, size_t offset, std::string_view checksums) {
  return offset < bytes.size() &&
         compute_sector_checksum(bytes, offset) ==
             ByteReader(checksums.substr(get_checksums_size(offset))).read_fixed<uint32_t>();
}

uint8_t multiply_by_two(uint8_t value) {
  return static_cast<uint8_t>((value + value) ^ (static_cast<int8_t>(value) < 0 ? 0x1D : 0));
}

uint8_t multiply(uint8_t left, uint8_t right) {
  uint8_t product = 0;
  for (; right != 0; right >>= 1, left = multiply_by_two(left)) {
    product ^= (right & 1) != 0 ? left : 0;
  }
  return product;
}

uint8_t raise_to_power(uint8_t base, size_t exponent) {
  uint8_t power = 1;
  while (exponent-- > 0) {
    power = multiply(power, base);
  }
  return power;
}

// One step of Horner's rule, in a form that the compiler vectorizes.
void add_row(const char* __restrict row, char* __restrict first, char* __restrict second,
             char* __restrict third) {
  for (size_t index = 0; index < kStripeRowSize; ++index) {
    const char byte = row[index];
    first[index] = static_cast<char>(first[index] ^ byte);
    second[index] = static_cast<char>(multiply_by_two(second[index]) ^ byte);
    third[index] = static_cast<char>(multiply_by_two(multiply_by_two(third[index])) ^ byte);
  }
}

// The coefficients of the unknown sectors, followed by the bytes of their sum.
using Equation = std::vector<uint8_t>;

// Gauss-Jordan elimination. No pivot is zero, because every minor of these equations is nonzero.
void solve_equations(std::vector<Equation>& equations) {
  for (size_t pivot = 0; pivot < equations.size(); ++pivot) {
    const uint8_t inverse = raise_to_power(equations[pivot][pivot], 254);
    for (uint8_t& byte : equations[pivot]) {
      byte = multiply(byte, inverse);
    }
    for (Equation& equation : equations) {
      const uint8_t factor = &equation == &equations[pivot] ? 0 : equation[pivot];
      for (size_t index = 0; index < equation.size(); ++index) {
        equation[index] ^= multiply(equations[pivot][index], factor);
      }
    }
  }
}

}  // namespace

size_t get_stripe_record_size(size_t stripe_size) {
  const size_t parity_size = get_parity_size(stripe_size);
  return kPrefixSize + get_checksums_size(stripe_size) + get_checksums_size(parity_size) +
         sizeof(uint64_t) + parity_size;
}

void StripeEncoder::add_bytes(std::string_view bytes) {
  WALSHIFT_CHECK(size_ % kStripeRowSize == 0 && size_ + bytes.size() <= kMaxStripeSize);
  size_ += bytes.size();
  append_checksums(bytes, checksums_);
  parity_.resize(kParityRowCount * kStripeRowSize);
  std::string padded_row;
  for (size_t offset = 0; offset < bytes.size(); offset += kStripeRowSize) {
    std::string_view row = bytes.substr(offset, kStripeRowSize);
    if (row.size() < kStripeRowSize) {
      row = padded_row.assign(row).append(kStripeRowSize - row.size(), '\0');
    }
    add_row(row.data(), parity_.data(), &parity_[kStripeRowSize], &parity_[2 * kStripeRowSize]);
  }
}

std::string StripeEncoder::encode_record() const {
  const std::string_view parity = std::string_view(parity_).substr(0, get_parity_size(size_));
  std::string record;
  ByteWriter writer(record);
  writer.write_fixed<uint32_t>(kFormatVersion4);
  writer.write_fixed(static_cast<uint32_t>(size_));
  writer.write_bytes(checksums_);
  append_checksums(parity, record);
  writer.write_fixed(compute_checksum(record));
  return record.append(parity);
}

std::optional<StripeDecoder> StripeDecoder::decode_record(std::string_view record) {
  ByteReader reader(record);
  if (record.size() < kPrefixSize || reader.read_fixed<uint32_t>() != kFormatVersion4) {
    return std::nullopt;
  }
  StripeDecoder decoder;
  decoder.stripe_size_ = reader.read_fixed<uint32_t>();
  const size_t parity_size = get_parity_size(decoder.stripe_size_);
  const size_t header_size = get_stripe_record_size(decoder.stripe_size_) - parity_size;
  if (decoder.stripe_size_ > kMaxStripeSize || record.size() < header_size) {
    return std::nullopt;
  }
  decoder.checksums_ = reader.read_bytes(get_checksums_size(decoder.stripe_size_));
  decoder.parity_checksums_ = reader.read_bytes(get_checksums_size(parity_size));
  if (reader.read_fixed<uint64_t>() !=
      compute_checksum(record.substr(0, header_size - sizeof(uint64_t)))) {
    return std::nullopt;
  }
  decoder.parity_ = record.substr(header_size, parity_size);
  return decoder;
}

bool StripeDecoder::is_parity_sector_intact(size_t offset) const {
  return is_sector_intact(parity_, offset, parity_checksums_);
}

bool StripeDecoder::is_parity_intact() const {
  for (size_t offset = 0; offset < get_parity_size(stripe_size_); offset += kSectorSize) {
    if (!is_parity_sector_intact(offset)) {
      return false;
    }
  }
  return true;
}

// `partial_parity` is that of `stripe`, in which the sectors at `offsets` are zeros.
void StripeDecoder::restore_column(const std::vector<size_t>& offsets,
                                   std::string_view partial_parity, std::string& stripe) const {
  const size_t last_row_index = (stripe_size_ - 1) / kStripeRowSize;
  std::vector<Equation> equations;
  for (size_t index = 0; index < kParityRowCount && equations.size() < offsets.size(); ++index) {
    const size_t parity_offset = index * kStripeRowSize + offsets.front() % kStripeRowSize;
    if (!is_parity_sector_intact(parity_offset)) {
      continue;
    }
    Equation& equation = equations.emplace_back();
    for (const size_t offset : offsets) {
      equation.push_back(raise_to_power(2, index * (last_row_index - offset / kStripeRowSize)));
    }
    std::ranges::transform(parity_.substr(parity_offset, kSectorSize),
                           partial_parity.substr(parity_offset), std::back_inserter(equation),
                           std::bit_xor<uint8_t>());
    equation.resize(offsets.size() + kSectorSize);
  }
  if (equations.size() < offsets.size()) {
    return;
  }
  solve_equations(equations);
  for (size_t index = 0; index < offsets.size(); ++index) {
    std::copy_n(&equations[index][offsets.size()],
                std::min(kSectorSize, stripe_size_ - offsets[index]), &stripe[offsets[index]]);
  }
}

std::vector<size_t> StripeDecoder::restore_sectors(std::string& stripe) const {
  WALSHIFT_CHECK(stripe.size() == stripe_size_);
  std::map<size_t, std::vector<size_t>> damaged_offsets;  // By their offset within the row.
  for (size_t offset = 0; offset < stripe_size_; offset += kSectorSize) {
    if (!is_sector_intact(stripe, offset, checksums_)) {
      damaged_offsets[offset % kStripeRowSize].push_back(offset);
      std::fill_n(&stripe[offset], std::min(kSectorSize, stripe_size_ - offset), '\0');
    }
  }
  std::vector<size_t> restored_offsets;
  if (damaged_offsets.empty()) {
    return restored_offsets;
  }
  StripeEncoder encoder;
  encoder.add_bytes(stripe);
  for (const auto& [column_offset, offsets] : damaged_offsets) {
    restore_column(offsets, encoder.parity_, stripe);
    std::ranges::copy_if(offsets, std::back_inserter(restored_offsets), [&](size_t offset) {
      return is_sector_intact(stripe, offset, checksums_);
    });
  }
  return restored_offsets;
}

}  // namespace walshift::storage
