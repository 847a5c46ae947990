#include "runtime/certificate.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "common/check.h"
#include "common/crypto.h"
#include "common/error.h"
#include "runtime/socket.h"

namespace walshift::runtime {
namespace {

template <typename Object>
using Owner = std::unique_ptr<Object, void (*)(Object*)>;

void add_extension(X509& certificate, X509& issuer, int identifier, const char* value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  const Owner<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, identifier, value),
                                        X509_EXTENSION_free);
  WALSHIFT_CHECK(extension != nullptr && X509_add_ext(&certificate, extension.get(), -1) == 1);
}

void add_host(X509& certificate, const std::string& host) {
  Owner<GENERAL_NAME> name(
      a2i_GENERAL_NAME(nullptr, nullptr, nullptr, is_ip_address(host) ? GEN_IPADD : GEN_DNS,
                       host.c_str(), 0),
      GENERAL_NAME_free);
  if (name == nullptr || host.find_first_not_of(' ') == std::string::npos) {
    throw Error(sql_state::kInvalidParameterValue, "a certificate cannot contain the host \"{}\"",
                host);
  }
  auto* old_names = static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr));
  const Owner<GENERAL_NAMES> names(old_names != nullptr ? old_names : GENERAL_NAMES_new(),
                                   GENERAL_NAMES_free);
  sk_GENERAL_NAME_push(names.get(), name.release());
  WALSHIFT_CHECK(X509_add1_ext_i2d(&certificate, NID_subject_alt_name, names.get(), 0,
                                   X509V3_ADD_REPLACE) == 1);
}

Owner<EVP_PKEY> generate_key() {
  Owner<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  WALSHIFT_CHECK(key != nullptr);
  return key;
}

// Returns an unsigned certificate. A null `issuer` makes it its own.
Owner<X509> make_certificate(EVP_PKEY& key, const std::string& common_name, X509* issuer) {
  Owner<X509> owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  issuer = issuer != nullptr ? issuer : certificate;
  X509_set_version(certificate, X509_VERSION_3);
  // Neither an expiry nor a wrong clock may stop a cluster. RFC 5280 reserves this end date.
  ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z");
  ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z");
  WALSHIFT_CHECK(X509_NAME_add_entry_by_txt(
                     X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                     reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0) == 1);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer));
  X509_set_pubkey(certificate, &key);
  add_extension(*certificate, *issuer, NID_subject_key_identifier, "hash");
  return owner;
}

std::string format_object(const std::function<int(BIO*)>& write_object) {
  const Owner<BIO> output(BIO_new(BIO_s_mem()), BIO_free_all);
  WALSHIFT_CHECK(write_object(output.get()) == 1);
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &text);
  return {text, size};
}

void write_key(const Path& path, EVP_PKEY& key) {
  const auto write_pem = [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, &key, nullptr, nullptr, 0, nullptr, nullptr);
  };
  write_file_atomically(path, format_object(write_pem));
}

void write_signed_certificate(const Path& path, X509& certificate, EVP_PKEY& issuer_key) {
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(&certificate), generate_random_number() | 1);
  WALSHIFT_CHECK(X509_sign(&certificate, &issuer_key, EVP_sha256()) > 0);
  write_file_atomically(
      path, format_object([&](BIO* output) { return PEM_write_bio_X509(output, &certificate); }));
}

// Returns null unless the file has such an object without a passphrase.
template <typename Object>
Object* parse_pem_file(const Path& path,
                       Object* (*parse)(BIO*, Object**, pem_password_cb*, void*)) {
  const std::string text = read_file(path);
  const Owner<BIO> input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free_all);
  return parse(input.get(), nullptr, [](char*, int, int, void*) { return 0; }, nullptr);
}

Owner<X509> read_certificate(const Path& directory) {
  const Path path = get_certificate_path(directory);
  Owner<X509> certificate(parse_pem_file(path, PEM_read_bio_X509_AUX), X509_free);
  if (certificate == nullptr) {
    throw Error(sql_state::kConfigFileError, "file \"{}\" has no PEM certificate", path.native());
  }
  return certificate;
}

}  // namespace

void generate_certificate_directory(const Path& directory, const std::string& common_name,
                                    const std::vector<std::string>& hosts) {
  // Verifiers find an issuer by name, and trust two authorities of a cluster during a rotation.
  const Owner<EVP_PKEY> authority_key = generate_key();
  const Owner<X509> authority = make_certificate(
      *authority_key, fmt::format("{} CA {:016x}", common_name, generate_random_number()), nullptr);
  add_extension(*authority, *authority, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(*authority, *authority, NID_key_usage, "critical,keyCertSign");

  const Owner<EVP_PKEY> key = generate_key();
  const Owner<X509> certificate = make_certificate(*key, common_name, authority.get());
  add_extension(*certificate, *authority, NID_authority_key_identifier, "keyid");
  add_extension(*certificate, *authority, NID_ext_key_usage, "serverAuth,clientAuth");
  add_host(*certificate, "walshift");
  for (const std::string& host : hosts) {
    add_host(*certificate, host);
  }

  create_directories_durably(directory);
  write_key(get_private_key_path(directory), *key);
  write_key(get_authority_key_path(directory), *authority_key);
  write_signed_certificate(get_certificate_path(directory), *certificate, *authority_key);
  write_signed_certificate(get_authority_path(directory), *authority, *authority_key);
}

bool try_add_certificate_host(const Path& directory, const std::string& host) {
  const Owner<X509> certificate = read_certificate(directory);
  if ((is_ip_address(host)
           ? X509_check_ip_asc(certificate.get(), host.c_str(), 0)
           : X509_check_host(certificate.get(), host.data(), host.size(), 0, nullptr)) == 1) {
    return true;
  }
  const Path key_path = get_authority_key_path(directory);
  const Owner<EVP_PKEY> authority_key(
      exists(key_path) ? parse_pem_file(key_path, PEM_read_bio_PrivateKey) : nullptr,
      EVP_PKEY_free);
  if (authority_key == nullptr || X509_verify(certificate.get(), authority_key.get()) != 1) {
    return false;
  }
  add_host(*certificate, host);
  write_signed_certificate(get_certificate_path(directory), *certificate, *authority_key);
  return true;
}

std::string read_issuer_name(const Path& directory) {
  const Owner<X509> certificate = read_certificate(directory);
  return format_object([&](BIO* output) {
    return X509_NAME_print_ex(output, X509_get_issuer_name(certificate.get()), 0,
                              XN_FLAG_RFC2253) >= 0;
  });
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
