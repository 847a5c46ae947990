#pragma once

#include "runtime/memory_pool.h"

namespace walshift::runtime {

// Reserves the memory of the large rows that a task reads or writes. Only the lowest layers know a
// row's size, and only the session knows when its copies are gone. An instance serves the task that
// creates it.
class RowAdmission {
 public:
  RowAdmission();
  RowAdmission(const RowAdmission&) = delete;
  RowAdmission& operator=(const RowAdmission&) = delete;
  virtual ~RowAdmission();

  // Returns the current task's instance, or null if it has none or `row_size` needs no admission.
  static RowAdmission* find_for_row(size_t row_size) {
    return row_size > MemoryPool::kMaxExemptSize ? find_current() : nullptr;
  }

  // The first waits and throws as MemoryPool::acquire_memory does. The second returns false
  // instead.
  virtual void admit_row(size_t size) = 0;
  virtual bool try_admit_row(size_t size) = 0;

 private:
  static RowAdmission* find_current();
};

}  // namespace walshift::runtime
