#include "runtime/tcp_info.h"

// glibc's <netinet/tcp.h> lacks these fields of tcp_info, and conflicts with <linux/tcp.h>.
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>
#include <array>

namespace walshift::runtime {
namespace {

// Values of tcpi_state, which only <netinet/tcp.h> names.
constexpr uint8_t kCloseState = 7;
constexpr uint8_t kCloseWaitState = 8;

// Well below the kernel's default receive buffer of 128 KiB.
constexpr uint32_t kMinStalledBufferSize = 16 << 10;

tcp_info read_tcp_info(int socket_descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket_descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// A partly read segment keeps all of its memory, so few unread bytes can close the window.
uint32_t read_receive_buffer_usage(int socket_descriptor) {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof(values);
  ::getsockopt(socket_descriptor, SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return values[SK_MEMINFO_RMEM_ALLOC];
}

}  // namespace

SegmentCounts read_segment_counts(int socket_descriptor) {
  const tcp_info info = read_tcp_info(socket_descriptor);
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans - info.tcpi_dsack_dups};
}

bool is_tcp_peer_lost(int socket_descriptor, Duration timeout) {
  const tcp_info info = read_tcp_info(socket_descriptor);
  const auto has_no_input_since = [&](uint32_t elapsed_milliseconds) {
    return std::min(elapsed_milliseconds, info.tcpi_last_data_recv) * 1ms >= timeout;
  };
  // Any acknowledgment resets tcpi_probes, also one with a zero window. One probe can be in flight.
  const bool is_silent = std::max(info.tcpi_probes, info.tcpi_retransmits) >= 2 &&
                         has_no_input_since(info.tcpi_last_ack_recv);
  // A peer that has only stopped sending can still be reading. Otherwise output causes a reset.
  const bool has_closed = info.tcpi_state == kCloseWaitState && info.tcpi_notsent_bytes == 0 &&
                          has_no_input_since(info.tcpi_last_data_sent);
  return info.tcpi_state == kCloseState || is_silent || has_closed;
}

bool is_tcp_input_stalled(int socket_descriptor, Duration timeout) {
  if (read_receive_buffer_usage(socket_descriptor) < kMinStalledBufferSize) {
    return false;
  }
  const tcp_info info = read_tcp_info(socket_descriptor);
  return info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0 &&
         std::min(info.tcpi_last_data_recv, info.tcpi_last_data_sent) * 1ms >= timeout;
}

}  // namespace walshift::runtime
