#pragma once

#include "cli/cluster_status.h"

namespace walshift::cli {

// Ends a command's wait for a node that a problem keeps from becoming ready.
class ProblemTimer {
 public:
  // `status` is a result of fetch_status. Throws 57P03 once every call for kProblemTimeout has
  // found such a problem.
  void check_node(const Json& status, const NodeLayout& node);

 private:
  // A problem can end by itself, as at an election.
  static constexpr Duration kProblemTimeout = 10s;

  TimePoint deadline_ = make_deadline(kProblemTimeout);
};

}  // namespace walshift::cli
