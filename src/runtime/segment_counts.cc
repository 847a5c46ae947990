#include "runtime/segment_counts.h"

// glibc's <netinet/tcp.h> lacks these fields of tcp_info, and conflicts with this header.
#include <linux/tcp.h>
#include <netinet/in.h>

namespace walshift::runtime {

SegmentCounts read_segment_counts(int socket_descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket_descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans - info.tcpi_dsack_dups};
}

}  // namespace walshift::runtime
