#include "common/crypto.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <array>
#include <memory>

#include "common/bytes.h"
#include "common/check.h"

namespace walshift {
namespace {

const unsigned char* get_input(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

unsigned char* get_output(std::string& bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

MacContext create_hmac_context() {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> algorithm(
      EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr), EVP_MAC_free);
  WALSHIFT_CHECK(algorithm != nullptr);
  MacContext context(EVP_MAC_CTX_new(algorithm.get()), EVP_MAC_CTX_free);
  std::string digest_name = OSSL_DIGEST_NAME_SHA2_256;
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  WALSHIFT_CHECK(context != nullptr &&
                 EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
  return context;
}

}  // namespace

std::string generate_random_bytes(size_t size) {
  std::string bytes(size, '\0');
  WALSHIFT_CHECK(RAND_bytes(get_output(bytes), size) == 1);
  return bytes;
}

uint64_t generate_random_number() {
  return ByteReader(generate_random_bytes(sizeof(uint64_t))).read_fixed<uint64_t>();
}

std::string compute_sha256(std::string_view message) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  WALSHIFT_CHECK(SHA256(get_input(message), message.size(), get_output(digest)) != nullptr);
  return digest;
}

std::string compute_hmac_sha256(std::string_view key, std::string_view message) {
  // A new context looks up its algorithms under a global lock, which costs more than the hashes.
  thread_local const MacContext context = create_hmac_context();
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  // A null key would select the previous one.
  WALSHIFT_CHECK(
      EVP_MAC_init(context.get(), get_input(key.empty() ? "" : key), key.size(), nullptr) == 1 &&
      EVP_MAC_update(context.get(), get_input(message), message.size()) == 1 &&
      EVP_MAC_final(context.get(), get_output(digest), nullptr, digest.size()) == 1);
  return digest;
}

std::string compute_pbkdf2_sha256(std::string_view password, std::string_view salt,
                                  int iteration_count) {
  std::string key(SHA256_DIGEST_LENGTH, '\0');
  WALSHIFT_CHECK(PKCS5_PBKDF2_HMAC(password.data(), password.size(), get_input(salt), salt.size(),
                                   iteration_count, EVP_sha256(), key.size(),
                                   get_output(key)) == 1);
  return key;
}

bool are_secrets_equal(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace walshift
