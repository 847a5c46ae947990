#include "runtime/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <optional>
#include <system_error>

#include "common/check.h"
#include "common/error.h"

namespace walshift::runtime {
namespace {

// Empties the thread's error queue, which the other sessions of the event loop share.
std::string take_error_reason() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) {
    return std::generic_category().message(ERR_GET_REASON(code));
  }
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown cause";
}

// ERR_clear_error visits all 16 slots of the queue, also of an empty one.
void clear_errors() {
  if (ERR_peek_error() != 0) {
    ERR_clear_error();
  }
}

void check_file_loaded(int result, std::string_view description, const std::string& path) {
  if (result != 1) {
    throw Error(sql_state::kConfigFileError, "cannot load {} file \"{}\": {}", description, path,
                take_error_reason());
  }
}

void check_key_permissions(const std::string& path) {
  using std::filesystem::perms;
  std::error_code error;
  const perms permissions = std::filesystem::status(path, error).permissions();
  if (!error && (permissions & (perms::group_write | perms::others_all)) != perms::none) {
    throw Error(sql_state::kConfigFileError,
                "private key file \"{}\" must have mode 0640 or a stricter one", path);
  }
}

int64_t get_not_after_seconds(const X509* certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time);
  return ::timegm(&time);
}

// Overrides a name mismatch of a member certificate. The certificate must still be trusted.
int accept_member_certificate(int is_valid, X509_STORE_CTX* store) {
  const int error = X509_STORE_CTX_get_error(store);
  X509* certificate = X509_STORE_CTX_get0_cert(store);
  if (is_valid == 0 &&
      (error == X509_V_ERR_HOSTNAME_MISMATCH || error == X509_V_ERR_IP_ADDRESS_MISMATCH) &&
      X509_self_signed(certificate, /*verify_signature=*/1) == 1 &&
      X509_check_host(certificate, "walshift", 0, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr) ==
          1) {
    X509_STORE_CTX_set_error(store, X509_V_OK);
    return 1;
  }
  return is_valid;
}

}  // namespace

TlsSession::TlsSession(SSL_CTX& context, TlsRole role) : ssl_(SSL_new(&context), SSL_free) {
  WALSHIFT_CHECK(ssl_ != nullptr);
  BIO* bio = create_bio();
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
  if (role != TlsRole::kServer) {
    SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    SSL_set_min_proto_version(ssl_.get(), TLS1_3_VERSION);
  }
  if (role == TlsRole::kClient) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

BIO* TlsSession::create_bio() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSession");
    WALSHIFT_CHECK(method != nullptr);
    BIO_meth_set_read_ex(method, [](BIO* bio, char* bytes, size_t capacity, size_t* size) {
      TlsSession& session = *static_cast<TlsSession*>(BIO_get_data(bio));
      *size = session.input_.copy(bytes, capacity, session.input_offset_);
      session.input_offset_ += *size;
      if (session.input_offset_ == session.input_.size()) {
        std::string().swap(session.input_);
        session.input_offset_ = 0;
      }
      if (*size == 0) {
        BIO_set_retry_read(bio);
        return 0;
      }
      BIO_clear_retry_flags(bio);
      return 1;
    });
    BIO_meth_set_write_ex(
        method, [](BIO* bio, const char* bytes, size_t size, size_t* written_size) {
          try {
            static_cast<TlsSession*>(BIO_get_data(bio))->output_.append(bytes, size);
          } catch (const std::bad_alloc&) {
            return 0;
          }
          *written_size = size;
          return 1;
        });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  WALSHIFT_CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  return bio;
}

void TlsSession::require_peer_name(const std::string& name) {
  check_result(SSL_set1_host(ssl_.get(), name.c_str()));
  SSL_set_verify(ssl_.get(), SSL_get_verify_mode(ssl_.get()), accept_member_certificate);
}

void TlsSession::add_ciphertext(std::string_view ciphertext) {
  // OpenSSL would never consume these bytes.
  if ((SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0) {
    throw Error(sql_state::kProtocolViolation, "received data after TLS close_notify").mark_fatal();
  }
  input_.erase(0, std::exchange(input_offset_, 0)).append(ciphertext);
}

bool TlsSession::is_established() const { return !has_failed_ && is_handshake_complete_; }

bool TlsSession::check_result(int result) {
  const int code = SSL_get_error(ssl_.get(), result);
  if (code != SSL_ERROR_NONE && code != SSL_ERROR_WANT_READ && code != SSL_ERROR_ZERO_RETURN) {
    has_failed_ = true;
    throw Error(sql_state::kProtocolViolation, "TLS error: {}", take_error_reason()).mark_fatal();
  }
  is_handshake_complete_ |= SSL_is_init_finished(ssl_.get()) == 1;
  return code == SSL_ERROR_NONE;
}

bool TlsSession::continue_handshake() {
  ERR_clear_error();
  return check_result(SSL_do_handshake(ssl_.get()));
}

size_t TlsSession::decrypt_input(std::span<char> plaintext) {
  // A read without input would allocate the record buffer again.
  if (input_.empty() && SSL_has_pending(ssl_.get()) == 0) {
    return 0;
  }
  clear_errors();
  size_t size = 0;
  return check_result(SSL_read_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size)) ? size
                                                                                          : 0;
}

void TlsSession::encrypt_output(std::string_view plaintext, std::string& ciphertext) {
  ciphertext += std::exchange(output_, {});
  if (plaintext.empty() || !is_established()) {
    return;
  }
  size_t size = 0;
  clear_errors();
  output_.swap(ciphertext);
  const int result = SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size);
  output_.swap(ciphertext);
  if (result != 1) {
    has_failed_ = true;
    throw Error(sql_state::kProtocolViolation, "TLS error: {}", take_error_reason()).mark_fatal();
  }
}

std::string TlsSession::compute_certificate_hash() const {
  X509* certificate = SSL_get_certificate(ssl_.get());
  int digest_id = NID_undef;
  X509_get_signature_info(certificate, &digest_id, nullptr, nullptr, nullptr);
  const EVP_MD* digest =
      EVP_get_digestbynid(digest_id == NID_md5 || digest_id == NID_sha1 ? NID_sha256 : digest_id);
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  unsigned size = 0;
  if (digest == nullptr || X509_digest(certificate, digest, hash.data(), &size) != 1) {
    return {};
  }
  return {hash.begin(), hash.begin() + size};
}

void TlsSession::end_output() {
  if (is_established()) {
    SSL_shutdown(ssl_.get());
  }
}

TlsContext::TlsContext() : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  WALSHIFT_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  // PostgreSQL's default ssl_groups. A handshake with P-384 costs several times as much.
  WALSHIFT_CHECK(SSL_CTX_set1_groups_list(context, "X25519:prime256v1") == 1);
  // As in PostgreSQL, a session is neither resumed nor renegotiated.
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  // The default callback would prompt on the terminal for the passphrase of an encrypted key.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });
}

TlsContext::TlsContext(const std::string& certificate_path, const std::string& key_path)
    : TlsContext() {
  check_key_permissions(key_path);
  ERR_clear_error();
  SSL_CTX* context = context_.get();
  check_file_loaded(SSL_CTX_use_certificate_chain_file(context, certificate_path.c_str()),
                    "certificate", certificate_path);
  check_file_loaded(SSL_CTX_use_PrivateKey_file(context, key_path.c_str(), SSL_FILETYPE_PEM),
                    "private key", key_path);
  check_file_loaded(SSL_CTX_check_private_key(context), "private key", key_path);
}

// No other thread has the context yet.
void TlsContext::load_authorities(const std::string& path) NO_THREAD_SAFETY_ANALYSIS {
  ERR_clear_error();
  check_file_loaded(SSL_CTX_load_verify_file(context_.get(), path.c_str()), "certificate authority",
                    path);
  // Otherwise the first handshake would parse the extensions, and publish them to concurrent
  // handshakes through an atomic flag of OpenSSL that ThreadSanitizer does not see.
  STACK_OF(X509)* authorities = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context_.get()));
  for (int index = 0; index < sk_X509_num(authorities); ++index) {
    X509_get_extension_flags(sk_X509_value(authorities, index));
  }
  sk_X509_pop_free(authorities, X509_free);
}

TlsContext& TlsContext::operator=(const TlsContext& other) {
  std::shared_ptr<SSL_CTX> context = other.get_context();
  const LockGuard lock(mutex_);
  context_.swap(context);
  return *this;
}

std::shared_ptr<SSL_CTX> TlsContext::get_context() const {
  const LockGuard lock(mutex_);
  return context_;
}

int64_t TlsContext::get_expiry_seconds() const {
  const std::shared_ptr<SSL_CTX> context = get_context();
  X509* certificate = SSL_CTX_get0_certificate(context.get());
  int64_t expiry = get_not_after_seconds(certificate);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context.get(), &chain);
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    certificate = sk_X509_value(chain, index);
    expiry = std::min(expiry, get_not_after_seconds(certificate));
  }
  // A renewed authority can be trusted beside its predecessor.
  std::optional<int64_t> issuer_expiry;
  STACK_OF(X509)* authorities = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context.get()));
  for (int index = 0; index < sk_X509_num(authorities); ++index) {
    if (X509* authority = sk_X509_value(authorities, index);
        X509_check_issued(authority, certificate) == X509_V_OK) {
      issuer_expiry = std::max(issuer_expiry.value_or(0), get_not_after_seconds(authority));
    }
  }
  sk_X509_pop_free(authorities, X509_free);
  return std::min(expiry, issuer_expiry.value_or(expiry));
}

std::unique_ptr<TlsSession> TlsContext::create_session(TlsRole role) const {
  return std::make_unique<TlsSession>(*get_context(), role);
}

}  // namespace walshift::runtime
