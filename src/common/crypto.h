#pragma once

#include <string>
#include <string_view>

namespace walshift {

// Returns `size` cryptographically secure random bytes.
std::string generate_random_bytes(size_t size);

std::string compute_hmac_sha256(std::string_view key, std::string_view message);

// Compares in a time that depends only on the sizes.
bool are_secrets_equal(std::string_view left, std::string_view right);

}  // namespace walshift
