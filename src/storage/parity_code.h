#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

// A Reed-Solomon erasure code for a stripe of a file. The stripe is a matrix of sectors, stored by
// rows. Its record has a checksum of each sector, and parity rows that restore any three sectors of
// each column. So they also restore any 192 KiB of consecutive sectors. No I/O.
namespace walshift::storage {

inline constexpr size_t kSectorSize = 4096;
inline constexpr size_t kStripeRowSize = 16 * kSectorSize;
inline constexpr size_t kMaxStripeSize = 240 * kStripeRowSize;

// Returns the size of the record of a stripe of `stripe_size` bytes.
size_t get_stripe_record_size(size_t stripe_size);

class StripeEncoder {
 public:
  // Each call but the last must add whole rows, up to kMaxStripeSize bytes in all.
  void add_bytes(std::string_view bytes);

  std::string encode_record() const;

 private:
  friend class StripeDecoder;

  size_t size_ = 0;
  std::string checksums_;
  std::string parity_;
};

class StripeDecoder {
 public:
  // Returns nullopt if the checksums in `record` are damaged. The result refers to `record`.
  static std::optional<StripeDecoder> decode_record(std::string_view record);

  size_t get_stripe_size() const { return stripe_size_; }
  bool is_parity_intact() const;

  // Restores the damaged sectors of `stripe` that it can, and returns their offsets. It fills the
  // other damaged sectors with arbitrary bytes. `stripe` must have get_stripe_size bytes.
  std::vector<size_t> restore_sectors(std::string& stripe) const;

 private:
  bool is_parity_sector_intact(size_t offset) const;
  void restore_column(const std::vector<size_t>& offsets, std::string_view partial_parity,
                      std::string& stripe) const;

  size_t stripe_size_ = 0;
  std::string_view checksums_;
  std::string_view parity_checksums_;
  std::string_view parity_;
};

}  // namespace walshift::storage
