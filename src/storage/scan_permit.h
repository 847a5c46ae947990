#pragma once

#include <cstddef>

namespace walshift::storage {

// Counts one thread that works for a long scan. All scans of the process share three quarters of
// the cores, or an eighth during frequent writes, so that commits keep theirs. The limit is not
// exact under concurrent calls. Thread-safe.
class ScanPermit {
 public:
  // Negative while there are more permits than the limit allows.
  static std::ptrdiff_t get_free_count();

  static void record_written_keys(size_t key_count);

  ScanPermit();
  ScanPermit(const ScanPermit&) = delete;
  ScanPermit& operator=(const ScanPermit&) = delete;
  ~ScanPermit();
};

}  // namespace walshift::storage
