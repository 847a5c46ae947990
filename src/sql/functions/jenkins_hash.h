#pragma once

#include <cstdint>
#include <string_view>

namespace walshift::sql {

// Bob Jenkins's lookup3, with PostgreSQL's initial state and last block.
uint64_t compute_jenkins_hash(std::string_view bytes, uint64_t seed);

}  // namespace walshift::sql
