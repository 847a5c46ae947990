#include "common/crypto.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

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
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  WALSHIFT_CHECK(HMAC(EVP_sha256(), key.data(), key.size(), get_input(message), message.size(),
                      get_output(digest), nullptr) != nullptr);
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
