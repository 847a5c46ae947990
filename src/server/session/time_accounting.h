#pragma once

#include "server/accounting/commit_times.h"
#include "server/accounting/statement_statistics.h"
#include "server/session/wait_sampler.h"

namespace walshift::server {

// Where the time of a node's sessions goes.
struct TimeAccounting {
  CommitTimes commits;
  WaitSampler waits;
  StatementStatistics statements;
};

}  // namespace walshift::server
