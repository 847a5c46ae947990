#pragma once

#include "replication/status.h"
#include "runtime/lsn_history.h"

namespace walshift::node {

// Returns the least replay lag of the voters that would remain after the loss of the primary's
// zone, or of all standby voters if there is one zone. A lag is the time from the primary's apply
// of the first record that the standby lacked until its report. Returns 0 on a standby, and if no
// such voter has reported recently, because slower writes would not help it.
Duration compute_successor_lag(const replication::Status& status,
                               const runtime::LsnHistory& applied_history, TimePoint now);

}  // namespace walshift::node
