#pragma once

#include <cstdint>

#include "common/clock.h"

namespace walshift::runtime {

// The data segments that a TCP connection has sent.
struct SegmentCounts {
  uint32_t sent_count = 0;
  uint32_t lost_count = 0;  // Retransmissions that the receiver has not reported as duplicates.
};

SegmentCounts read_segment_counts(int socket_descriptor);

// Returns whether the connection has failed, the peer's machine has answered nothing for `timeout`,
// or the peer has closed its side and there has been no data in either direction for `timeout`.
bool is_tcp_peer_lost(int socket_descriptor, Duration timeout);

// Returns whether unread input may have filled the receive window, the send queue is empty, and
// there has been no data in either direction for `timeout`.
bool is_tcp_input_stalled(int socket_descriptor, Duration timeout);

}  // namespace walshift::runtime
