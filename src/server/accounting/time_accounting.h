#pragma once

#include "server/accounting/commit_times.h"
#include "server/accounting/wait_sampler.h"

namespace walshift::server {

// Where the time of a node's sessions goes.
struct TimeAccounting {
  CommitTimes commits;
  WaitSampler waits;
};

}  // namespace walshift::server
