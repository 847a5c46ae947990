#pragma once

#include <cstdint>

namespace walshift {

// One number versions the WAL's contents, the files and the peer protocol. A binary reads the
// stored data of every version up to kNewestFormatVersion (docs/storage-formats.md).
using FormatVersion = uint32_t;

inline constexpr FormatVersion kFormatVersion1 = 1;  // Walshift 0.1
inline constexpr FormatVersion kFormatVersion2 = 2;  // Walshift 0.2
inline constexpr FormatVersion kFormatVersion3 = 3;  // Walshift 0.3
inline constexpr FormatVersion kFormatVersion4 = 4;
inline constexpr FormatVersion kNewestFormatVersion = kFormatVersion4;

// A rolling upgrade starts from this version. No older node or gateway can connect, and a primary
// raises an older cluster version to it before its first write.
inline constexpr FormatVersion kOldestPeerVersion = kFormatVersion3;

}  // namespace walshift
