#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace walshift::protocol {

// The server's end of one TLS connection. It converts bytes and does no I/O. A violation of the
// protocol throws a fatal 08P01. Not thread-safe.
class TlsSession {
 public:
  explicit TlsSession(SSL_CTX& context);

  void add_ciphertext(std::string_view ciphertext);

  // Returns true once the handshake is complete, and false if it needs more ciphertext.
  bool continue_handshake();

  // Returns the number of bytes written to `plaintext`, or 0 if more ciphertext is needed.
  size_t decrypt_input(std::span<char> plaintext);

  // Appends any pending handshake messages and alerts, then the encrypted `plaintext`, to
  // `ciphertext`. Discards `plaintext` if the handshake is incomplete or the session has failed.
  void encrypt_output(std::string_view plaintext, std::string& ciphertext);

  // Makes a close_notify alert pending.
  void end_output();

 private:
  bool is_established() const;
  bool check_result(int result);

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  bool has_failed_ = false;
};

// A certificate chain and its private key. Thread-safe.
class TlsContext {
 public:
  // Reads two PEM files. Throws F0000 if one is invalid, the key does not match, or other users
  // have access to the key file.
  TlsContext(const std::string& certificate_path, const std::string& key_path);

  std::unique_ptr<TlsSession> create_session() const;

 private:
  std::shared_ptr<SSL_CTX> context_;
};

}  // namespace walshift::protocol
