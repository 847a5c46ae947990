#pragma once

#include <coroutine>
#include <exception>
#include <utility>

namespace walshift::sql {

// The operand of co_yield. The row itself is in the execution's frame.
struct RowReady {};

// A generator of rows. A stream may be destroyed before its end. It may block, which suspends the
// task that called advance.
class RowStream {
 public:
  struct Promise {
    std::exception_ptr exception;

    RowStream get_return_object() { return RowStream(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    std::suspend_always yield_value(RowReady) noexcept { return {}; }
    void return_void() noexcept {}
    void unhandled_exception() noexcept { exception = std::current_exception(); }
  };
  using promise_type = Promise;

  RowStream() = default;
  RowStream(RowStream&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  RowStream& operator=(RowStream other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~RowStream() {
    if (handle_) {
      handle_.destroy();
    }
  }

  // Produces the next row. Returns false at the end, and on every later call.
  bool advance() {
    if (!handle_ || handle_.done()) {
      return false;
    }
    handle_.resume();
    if (!handle_.done()) {
      return true;
    }
    if (handle_.promise().exception) {
      std::rethrow_exception(handle_.promise().exception);
    }
    return false;
  }

 private:
  using Handle = std::coroutine_handle<Promise>;

  explicit RowStream(Handle handle) : handle_(handle) {}

  Handle handle_;
};

}  // namespace walshift::sql
