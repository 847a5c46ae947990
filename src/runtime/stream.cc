#include "runtime/stream.h"

#include <array>

namespace walshift::runtime {

bool Stream::is_tls_requested(TimePoint deadline) {
  constexpr char kHandshakeRecordType = 22;
  if (char byte = 0; socket_.read_some({&byte, 1}, deadline) == 1) {
    first_byte_ = byte;
  }
  return first_byte_ == kHandshakeRecordType;
}

void Stream::start_tls(const TlsContext& context, TlsRole role, TimePoint deadline) {
  tls_ = context.create_session(role);
  std::array<char, 4096> buffer;
  while (!tls_->continue_handshake()) {
    write_all({}, deadline);
    if (!receive_ciphertext(buffer, deadline)) {
      throw Error(sql_state::kConnectionFailure, "peer closed the connection in the TLS handshake")
          .mark_fatal();
    }
  }
  write_all({}, deadline);
}

size_t Stream::read_socket(std::span<char> buffer, TimePoint deadline) {
  if (first_byte_) {
    buffer.front() = *std::exchange(first_byte_, std::nullopt);
    return 1;
  }
  return socket_.read_some(buffer, deadline);
}

bool Stream::receive_ciphertext(std::span<char> buffer, TimePoint deadline) {
  const size_t size = read_socket(buffer, deadline);
  if (size > 0) {
    tls_->add_ciphertext({buffer.data(), size});
  }
  return size > 0;
}

size_t Stream::read_some(std::span<char> buffer, TimePoint deadline) {
  if (tls_ == nullptr) {
    return read_socket(buffer, deadline);
  }
  size_t size = tls_->decrypt_input(buffer);
  while (size == 0 && receive_ciphertext(buffer, deadline)) {
    size = tls_->decrypt_input(buffer);
  }
  return size;
}

void Stream::write_all(std::string_view bytes, TimePoint deadline) {
  if (tls_ != nullptr) {
    ciphertext_.clear();
    tls_->encrypt_output(bytes, ciphertext_);
    bytes = ciphertext_;
  }
  socket_.write_all(bytes, deadline);
}

}  // namespace walshift::runtime
