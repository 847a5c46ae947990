#pragma once

#include <cstddef>

namespace walshift {

// Returns the resident memory of this process that no file backs.
size_t read_anonymous_memory_size();

}  // namespace walshift
