#pragma once

#include "runtime/socket.h"
#include "runtime/tls.h"

namespace walshift::runtime {

// A Socket that is optionally encrypted. Socket's threading rules and errors apply, and a violation
// of the TLS protocol throws a fatal 08P01.
class Stream {
 public:
  explicit Stream(Socket socket) : socket_(std::move(socket)) {}

  // Waits for the first bytes, and returns whether they begin a TLS handshake. They stay unread.
  bool is_tls_requested(TimePoint deadline);

  // Runs the handshake. Call it before any read or write.
  void start_tls(const TlsContext& context, TlsRole role, TimePoint deadline);

  size_t read_some(std::span<char> buffer, TimePoint deadline);
  void write_all(std::string_view bytes, TimePoint deadline);
  void shut_down() { socket_.shut_down(); }

  const Address& get_peer_address() const { return socket_.get_peer_address(); }
  SegmentCounts get_segment_counts() const { return socket_.get_segment_counts(); }

 private:
  size_t read_socket(std::span<char> buffer, TimePoint deadline);

  // Uses `buffer` as scratch space. Returns false when the peer has closed the connection.
  bool receive_ciphertext(std::span<char> buffer, TimePoint deadline);

  Socket socket_;
  std::optional<char> first_byte_;  // Read from the socket, but not by the caller.
  std::unique_ptr<TlsSession> tls_;
  std::string ciphertext_;
};

}  // namespace walshift::runtime
