#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace walshift {

// Returns `size` cryptographically secure random bytes.
std::string generate_random_bytes(size_t size);
uint64_t generate_random_number();

// Each returns 32 bytes.
std::string compute_sha256(std::string_view message);
std::string compute_hmac_sha256(std::string_view key, std::string_view message);
std::string compute_pbkdf2_sha256(std::string_view password, std::string_view salt,
                                  int iteration_count);

// Compares in a time that depends only on the sizes.
bool are_secrets_equal(std::string_view left, std::string_view right);

}  // namespace walshift
