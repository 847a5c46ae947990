#pragma once

#include <cstddef>

namespace walshift::transaction {

struct Savepoint {
  size_t write_count = 0;  // Includes reservations.
  size_t key_lock_count = 0;
  size_t object_lock_count = 0;
  size_t catalog_change_count = 0;
  size_t temporary_write_count = 0;
};

}  // namespace walshift::transaction
