#pragma once

#include <cstdint>

namespace walshift::runtime {

// The data segments that a TCP connection has sent.
struct SegmentCounts {
  uint32_t sent_count = 0;
  uint32_t lost_count = 0;  // Retransmissions that the receiver has not reported as duplicates.
};

SegmentCounts read_segment_counts(int socket_descriptor);

}  // namespace walshift::runtime
