#include "runtime/certificate.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "common/check.h"
#include "common/error.h"
#include "runtime/socket.h"

namespace walshift::runtime {
namespace {

template <typename Object>
using Owner = std::unique_ptr<Object, void (*)(Object*)>;

void add_extension(X509& certificate, int identifier, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &certificate, &certificate, nullptr, nullptr, 0);
  const Owner<X509_EXTENSION> extension(
      X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()), X509_EXTENSION_free);
  if (extension == nullptr) {
    throw Error(sql_state::kInvalidParameterValue, "a certificate cannot contain \"{}\"", value);
  }
  WALSHIFT_CHECK(X509_add_ext(&certificate, extension.get(), -1) == 1);
}

Owner<X509> make_certificate(EVP_PKEY& key, const std::string& common_name,
                             const std::vector<std::string>& hosts) {
  Owner<X509> owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1);
  // Neither an expiry nor a wrong clock may stop a cluster. RFC 5280 reserves this end date.
  ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z");
  ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z");
  X509_NAME* name = X509_get_subject_name(certificate);
  WALSHIFT_CHECK(X509_NAME_add_entry_by_txt(
                     name, "CN", MBSTRING_UTF8,
                     reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0) == 1);
  X509_set_issuer_name(certificate, name);
  X509_set_pubkey(certificate, &key);

  std::string alternative_names = "DNS:walshift";
  for (const std::string& host : hosts) {
    alternative_names += (is_ip_address(host) ? ",IP:" : ",DNS:") + host;
  }
  add_extension(*certificate, NID_subject_alt_name, alternative_names);
  add_extension(*certificate, NID_subject_key_identifier, "hash");
  add_extension(*certificate, NID_ext_key_usage, "serverAuth,clientAuth");
  WALSHIFT_CHECK(X509_sign(certificate, &key, EVP_sha256()) > 0);
  return owner;
}

std::string format_pem(const std::function<int(BIO*)>& write_object) {
  const Owner<BIO> output(BIO_new(BIO_s_mem()), BIO_free_all);
  WALSHIFT_CHECK(write_object(output.get()) == 1);
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &text);
  return {text, size};
}

}  // namespace

void generate_certificate_directory(const Path& directory, const std::string& common_name,
                                    const std::vector<std::string>& hosts) {
  const Owner<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  WALSHIFT_CHECK(key != nullptr);
  const Owner<X509> certificate = make_certificate(*key, common_name, hosts);
  const std::string certificate_text =
      format_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); });
  const std::string key_text = format_pem([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  std::filesystem::create_directory(directory);
  write_file_atomically(get_private_key_path(directory), key_text);
  write_file_atomically(get_certificate_path(directory), certificate_text);
  write_file_atomically(get_authority_path(directory), certificate_text);
}

std::shared_ptr<const TlsContext> load_certificate_directory(const Path& directory) {
  if (directory.empty()) {
    return nullptr;
  }
  auto context = std::make_shared<TlsContext>(get_certificate_path(directory),
                                              get_private_key_path(directory));
  context->load_authorities(get_authority_path(directory));
  return context;
}

}  // namespace walshift::runtime
