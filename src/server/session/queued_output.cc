#include "server/session/queued_output.h"

namespace walshift::server {

void QueuedOutput::write_bytes(std::string_view bytes, size_t buffer_size) {
  if (bytes.size() >= buffer_size && !is_backlogged_ && try_flush()) {
    bytes.remove_prefix(connection_.try_write_unbuffered(bytes));
  }
  for (size_t offset = 0; offset < bytes.size(); offset += buffer_size) {
    const std::string_view block = bytes.substr(offset, buffer_size);
    if (is_backlogged_ && tail_.empty() && block.size() == buffer_size) {
      queue_.add_block(block);
    } else if ((get_buffer() += block).size() >= buffer_size) {
      try_flush();
    }
  }
}

bool QueuedOutput::try_flush() {
  while (connection_.try_flush()) {
    if (!queue_.is_empty()) {
      queue_.take_block(connection_.get_output());
    } else if (!tail_.empty()) {
      connection_.get_output() = std::exchange(tail_, {});
    } else {
      is_backlogged_ = false;
      return true;
    }
  }
  queue_.add_block(std::exchange(tail_, {}));
  is_backlogged_ = true;
  return false;
}

void QueuedOutput::flush() {
  while (!try_flush()) {
    connection_.flush();
  }
}

}  // namespace walshift::server
