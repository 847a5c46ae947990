#include "replication/failure_log.h"

#include "common/log.h"

namespace walshift::replication {

void FailureLog::report_failure(std::string_view operation, const Error& error) {
  if (error.get_state() != sql_state::kAdminShutdown && error.get_message() != previous_message_) {
    previous_message_ = error.get_message();
    log_warning("{} failed: {}", operation, previous_message_);
  }
}

}  // namespace walshift::replication
