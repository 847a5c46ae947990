#pragma once

#include <cstddef>
#include <string_view>
#include <utility>

// The memory budget of this process, which runs one node. It is a limit, not an allocation. Half is
// for the row store's caches and memtables. The other half is work memory, which write sets, locks,
// sorts, hash tables and consumers' buffers reserve. The functions are thread-safe.
namespace walshift {

// Returns the machine's memory size, or the limit of this process's control group if that is lower.
size_t get_machine_memory_size();

// 0 selects the default, a quarter of get_machine_memory_size(). Existing reservations stay valid.
void set_memory_budget(size_t size);
size_t get_memory_budget();

inline size_t get_store_memory_limit() { return get_memory_budget() / 2; }
inline size_t get_work_memory_limit() { return get_memory_budget() / 2; }

// Returns the sum that all reservations have charged.
size_t get_reserved_work_memory();

// Charges work memory until it is destroyed. Not thread-safe, but it may move between threads.
class MemoryReservation {
 public:
  // The shared counter changes in multiples of this size, rounded down. So a small reservation
  // never touches it and never fails: short transactions proceed while a large one has the budget.
  static constexpr size_t kGranularity = size_t{64} << 10;

  MemoryReservation() = default;
  MemoryReservation(MemoryReservation&& other) noexcept : size_(std::exchange(other.size_, 0)) {}
  MemoryReservation& operator=(MemoryReservation&& other) noexcept {
    const size_t size = std::exchange(other.size_, 0);
    release_all();
    size_ = size;
    return *this;
  }
  ~MemoryReservation() { release_all(); }

  // Returns false, and changes nothing, if `size` exceeds the free work memory. The caller then
  // spills to disk, evicts or waits.
  [[nodiscard]] bool try_add_bytes(size_t size) { return resize(size_ + size, true); }

  // Like try_add_bytes, but throws 53200. `purpose` completes "out of memory for ...".
  void add_bytes(size_t size, std::string_view purpose) {
    if (!try_add_bytes(size)) {
      throw_out_of_memory(size, purpose);
    }
  }

  // Charges memory that the caller cannot do without, even past the limit.
  void force_add_bytes(size_t size) { resize(size_ + size, false); }

  // `size` must not exceed get_size().
  void release_bytes(size_t size) { resize(size_ - size, false); }
  void release_all() { resize(0, false); }

  size_t get_size() const { return size_; }

 private:
  bool resize(size_t new_size, bool is_limited) {
    if (new_size / kGranularity != size_ / kGranularity && !charge_budget(new_size, is_limited)) {
      return false;
    }
    size_ = new_size;
    return true;
  }

  bool charge_budget(size_t new_size, bool is_limited) const;
  [[noreturn]] void throw_out_of_memory(size_t size, std::string_view purpose) const;

  size_t size_ = 0;
};

}  // namespace walshift
