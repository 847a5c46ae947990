#pragma once

#include "common/error.h"

namespace walshift::replication {

// Logs the failures of an operation that is retried, omitting repetitions. Not thread-safe.
class FailureLog {
 public:
  void report_failure(std::string_view operation, const Error& error);

 private:
  std::string previous_message_;
};

}  // namespace walshift::replication
