#include "runtime/tls.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "runtime/certificate.h"
#include "tests/unit/common/test_support.h"

namespace walshift::runtime {
namespace {

std::string take_output(SSL& ssl) {
  std::string output(BIO_ctrl_pending(SSL_get_wbio(&ssl)), '\0');
  BIO_read(SSL_get_wbio(&ssl), output.data(), static_cast<int>(output.size()));
  return output;
}

TEST(TlsSessionTest, OutputDuringAnIncompleteHandshakeMessageIsNotDiscarded) {
  constexpr size_t kFragmentSize = 512;
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "certificates";
  generate_certificate_directory(path, "test", {});
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX_use_certificate_chain_file(context.get(), get_certificate_path(path).c_str());
  SSL_CTX_use_PrivateKey_file(context.get(), get_private_key_path(path).c_str(), SSL_FILETYPE_PEM);
  SSL_CTX_set_max_send_fragment(context.get(), kFragmentSize);
  const auto enlarge_ticket = [](SSL* ssl, void*) {
    const std::string padding(4 * kFragmentSize, 'x');
    return SSL_SESSION_set1_ticket_appdata(SSL_get_session(ssl), padding.data(), padding.size());
  };
  SSL_CTX_set_session_ticket_cb(context.get(), enlarge_ticket, nullptr, nullptr);
  const std::shared_ptr<SSL> server(SSL_new(context.get()), SSL_free);
  SSL_set_bio(server.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));

  const auto client = load_certificate_directory(path)->create_session(TlsRole::kClient);
  const auto exchange_messages = [&] {
    std::string ciphertext;
    client->continue_handshake();
    client->encrypt_output({}, ciphertext);
    BIO_write(SSL_get_rbio(server.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
    SSL_accept(server.get());
    return take_output(*server);
  };
  client->add_ciphertext(exchange_messages());
  client->add_ciphertext(exchange_messages().substr(0, 2 * kFragmentSize));
  ASSERT_TRUE(SSL_is_init_finished(server.get()));

  std::string buffer(1, '\0');
  EXPECT_EQ(client->decrypt_input(buffer), 0);
  EXPECT_THROW(client->encrypt_output("request", buffer), Error);
}

TEST(CertificateTest, RejectsBlankHost) {
  const TemporaryDirectory directory;
  EXPECT_THROW(generate_certificate_directory(directory.get_path(), "test", {" "}), Error);
}

}  // namespace
}  // namespace walshift::runtime
