#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/mutex.h"

namespace walshift::runtime {

enum class TlsRole {
  kClient,        // Requires a certificate from a trusted authority, whatever its host name.
  kServer,        // Accepts any client.
  kMutualServer,  // Verifies the client as a client verifies the server.
};

// One end of a TLS connection. It converts bytes and does no I/O. A violation of the
// protocol throws a fatal 08P01. Not thread-safe.
class TlsSession {
 public:
  TlsSession(SSL_CTX& context, TlsRole role);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Makes the handshake fail unless the peer's certificate is for the host name or address `name`,
  // or is the one that all members of a cluster share, which cannot name the hosts added later.
  void require_peer_name(const std::string& name);

  void add_ciphertext(std::string_view ciphertext);

  // Returns true once the handshake is complete, and false if it needs more ciphertext.
  bool continue_handshake();

  // Returns the number of bytes written to `plaintext`, or 0 if more ciphertext is needed.
  size_t decrypt_input(std::span<char> plaintext);

  // Appends any pending handshake messages and alerts, then the encrypted `plaintext`, to
  // `ciphertext`. Discards `plaintext` if the handshake is incomplete or the session has failed.
  void encrypt_output(std::string_view plaintext, std::string& ciphertext);

  // Returns the tls-server-end-point data (RFC 5929) of this end's certificate. It is empty if the
  // certificate's signature algorithm has no single hash function.
  std::string compute_certificate_hash() const;

  // Makes a close_notify alert pending.
  void end_output();

 private:
  // Returns a BIO that reads input_ and appends to output_. OpenSSL's memory BIOs would each add
  // three allocations to the cache misses of every request.
  BIO* create_bio();
  bool is_established() const;
  bool check_result(int result);

  // Ciphertext. Both are freed when they are empty, so the allocator reuses memory that is cached.
  std::string input_;
  size_t input_offset_ = 0;
  std::string output_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  // SSL_is_init_finished is false again during a later handshake message that spans records.
  bool is_handshake_complete_ = false;
  bool has_failed_ = false;
};

// A certificate chain and its private key, and the trusted authorities. Const methods are
// thread-safe.
class TlsContext {
 public:
  // For a client without a certificate.
  TlsContext();

  // Reads two PEM files. Throws F0000 if one is invalid, the key does not match, or other users
  // have access to the key file.
  TlsContext(const std::string& certificate_path, const std::string& key_path);

  TlsContext(const TlsContext& other) : context_(other.get_context()) {}

  // Thread-safe, so that a reload can replace a context in use. Existing sessions are unaffected.
  TlsContext& operator=(const TlsContext& other);

  // Trusts the certificates in a PEM file. Throws F0000.
  void load_authorities(const std::string& path);

  // Returns the Unix time at which the first certificate expires, of the chain and its trusted
  // issuer.
  int64_t get_expiry_seconds() const;

  std::unique_ptr<TlsSession> create_session(TlsRole role) const;

 private:
  std::shared_ptr<SSL_CTX> get_context() const;

  mutable Mutex mutex_;
  std::shared_ptr<SSL_CTX> context_ GUARDED_BY(mutex_);
};

}  // namespace walshift::runtime
