#include "transaction/missing_key_filter.h"

#include <algorithm>
#include <array>

#include "common/checksum.h"

namespace walshift::transaction {
namespace {

constexpr size_t kBitCount = size_t{32} << 20;
constexpr size_t kHashCount = 6;

std::array<size_t, kHashCount> compute_bit_indexes(std::string_view key) {
  const uint64_t hash = compute_checksum(key);
  std::array<size_t, kHashCount> indexes{};
  for (size_t i = 0; i < kHashCount; ++i) {
    indexes[i] = (hash + i * (hash >> 32)) % kBitCount;
  }
  return indexes;
}

}  // namespace

void MissingKeyFilter::add_key(std::string_view key) {
  const LockGuard guard(mutex_);
  bits_.resize(kBitCount);
  for (const size_t index : compute_bit_indexes(key)) {
    bits_[index] = true;
  }
}

bool MissingKeyFilter::may_contain_key(std::string_view key) const {
  const LockGuard guard(mutex_);
  return !bits_.empty() &&
         std::ranges::all_of(compute_bit_indexes(key),
                             [&](size_t index) REQUIRES(mutex_) { return bits_[index]; });
}

void MissingKeyFilter::mark_index_scanned(catalog::StorageId storage_id) {
  const LockGuard guard(mutex_);
  scanned_storage_ids_.insert(storage_id);
}

bool MissingKeyFilter::is_index_scanned(catalog::StorageId storage_id) const {
  const LockGuard guard(mutex_);
  return scanned_storage_ids_.contains(storage_id);
}

}  // namespace walshift::transaction
