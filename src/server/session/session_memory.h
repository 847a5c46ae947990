#pragma once

#include <utility>

#include "common/memory_budget.h"

namespace walshift::server {

// The memory that a session keeps between statements, and that can neither spill nor wait: portals,
// savepoints, settings and the names of prepared statements. All sessions together may take half of
// the work memory. Only the session's task uses it. Must outlive its charges.
class SessionMemory {
 public:
  // One object's part, which is released on destruction.
  class Charge {
   public:
    Charge() = default;
    Charge(Charge&& other) noexcept
        : memory_(other.memory_), size_(std::exchange(other.size_, 0)) {}
    Charge& operator=(Charge&& other) noexcept {
      std::swap(memory_, other.memory_);
      std::swap(size_, other.size_);
      return *this;
    }
    ~Charge() { shrink_to(0); }

    size_t get_size() const { return size_; }

    // Has no effect if the charge is smaller.
    void shrink_to(size_t size) {
      if (size < size_) {
        memory_->set_size(memory_->reservation_.get_size() - (std::exchange(size_, size) - size));
      }
    }

   private:
    friend class SessionMemory;

    SessionMemory* memory_ = nullptr;
    size_t size_ = 0;
  };

  // Raises `charge` to at least `size`. Throws 53200, but never while the session's total is small.
  // `purpose` completes "out of memory for ...".
  void grow_charge(Charge& charge, size_t size, std::string_view purpose);

 private:
  void set_size(size_t size);

  MemoryReservation reservation_;
};

}  // namespace walshift::server
