#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "gateway/messages.h"
#include "protocol/handshake.h"
#include "protocol/message.h"

namespace walshift::gateway {

// Separates a node's messages for the relay from those for the client. It passes a large message on
// without waiting for its end. Not thread-safe.
class OutputFilter {
 public:
  // What the client has been sent since the last resume point.
  enum class Progress {
    kNothing,
    kPartialResult,  // An error can still follow it.
    kIrrevocable,
  };

  using Handler = absl::FunctionRef<void(protocol::BackendType, std::string_view body)>;

  // The caller appends the node's bytes to this buffer.
  std::string& get_input() { return input_; }

  // Appends the client's part of the input to `output`, and calls `handle_message` for each whole
  // message of the relay and for BackendKeyData. Throws 08P01.
  void filter_input(std::string& output, Handler handle_message);

  Progress get_progress() const { return is_inside_message() ? Progress::kIrrevocable : progress_; }
  bool is_inside_message() const { return remaining_size_ > 0; }
  const CompletedWork& get_completed_work() const { return completed_work_; }
  // Returns what undoes the slot creations for which the client has no result yet.
  std::vector<protocol::RollbackRequest> take_rollback_requests() {
    return std::exchange(rollback_requests_, {});
  }

  // Forgets what a node has sent beyond the client's output.
  void discard_input();

 private:
  void reset_progress();
  Progress record_message(protocol::BackendType type, std::string_view body);

  std::string input_;
  size_t remaining_size_ = 0;  // The missing part of the client's current message.
  Progress progress_ = Progress::kNothing;
  CompletedWork completed_work_;
  std::vector<protocol::RollbackRequest> rollback_requests_;
};

}  // namespace walshift::gateway
