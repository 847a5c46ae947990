#include "replication/problems.h"

#include <fmt/format.h>

namespace walshift::replication {

Problem describe_problem(const consensus::DiskWait& wait) {
  std::string remedy = "run \"walshift cluster force-election\", which can lose commits";
  if (!wait.absent_names.empty()) {
    remedy = fmt::format("start {}, or {}", fmt::join(wait.absent_names, " and "), remedy);
  }
  if (wait.recovery_cause.empty()) {
    return {"election_wait",
            "not voting: after a reboot, the data directory may be an older copy that lacks "
            "commits which only an absent member has; " +
                remedy};
  }
  return {"outdated_disk",
          fmt::format("not voting: the data directory is outdated ({}), and the other members "
                      "cannot elect a primary; {}",
                      wait.recovery_cause, remedy)};
}

Problem describe_problem(const consensus::HistoryConflict& conflict) {
  using enum consensus::HistoryConflict::Kind;
  const std::string cause =
      conflict.kind == kUnrelated
          ? fmt::format("this node's WAL, which ends at {}, was written apart from the cluster's",
                        format_lsn(conflict.end_lsn))
          : fmt::format("this node has {}committed WAL from {} to {} that the primary lacks",
                        conflict.kind == kCommitted ? "" : "possibly ",
                        format_lsn(conflict.start_lsn), format_lsn(conflict.end_lsn));
  return {
      "history_conflict",
      cause + "; it keeps its data and answers no client; see \"History conflict\" in the runbook"};
}

Problem describe_missing_quorum() {
  return {"no_quorum",
          "this primary answers no queries, because too few of its standbys can vote; start the "
          "members that are down, or wait until a standby has copied the data"};
}

Problem describe_unreachable_primary(std::string_view primary_name,
                                     std::string_view forwarder_name) {
  return {"primary_unreachable",
          fmt::format("this node has no connection to the primary {}, and receives WAL through {}; "
                      "it counts toward no commit until the network between them is repaired",
                      primary_name, forwarder_name)};
}

Problem describe_stalled_stream(std::string_view cause) {
  return {"replication_stalled",
          fmt::format("no member sends the WAL that this node needs ({}); see the upstream's log, "
                      "and repair its disk or switch over",
                      cause)};
}

Problem describe_address_mismatch(const consensus::Member& member,
                                  std::string_view configured_address) {
  return {
      "address_mismatch",
      fmt::format("not joining the cluster: this is the data directory of {} at {}, but the "
                  "node listens on {}; copy a cluster with \"walshift backup\", and move a node "
                  "with add-node and remove-node",
                  member.name, member.peer_address, configured_address)};
}

}  // namespace walshift::replication
