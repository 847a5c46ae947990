#pragma once

#include "common/problem.h"
#include "consensus/consensus.h"

// The states of replication that need an operator, with their remedies.
namespace walshift::replication {

Problem describe_problem(const consensus::DiskWait& wait);
Problem describe_problem(const consensus::HistoryConflict& conflict);
Problem describe_missing_quorum();
Problem describe_unreachable_primary(std::string_view primary_name,
                                     std::string_view forwarder_name);
Problem describe_stalled_stream(std::string_view cause);
Problem describe_address_mismatch(const consensus::Member& member,
                                  std::string_view configured_address);

}  // namespace walshift::replication
