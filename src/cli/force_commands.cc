#include "cli/force_commands.h"

#include "cli/cluster_commands.h"
#include "cli/directory_guards.h"
#include "cli/membership_commands.h"
#include "cli/node_process.h"
#include "cli/polling.h"
#include "cli/status_report.h"
#include "cli/voter_status.h"
#include "node/node.h"
#include "replication/vote_file.h"

namespace walshift::cli {
namespace {

using sql_state::kObjectNotInPrerequisiteState;

// Exceeds the time for which nodes still report a primary or a peer that has failed.
constexpr Duration kFailureDetectionTimeout = 5s;

// With fewer members, a node whose WAL is corrupt does not start.
constexpr size_t kMinSelfRepairingMemberCount = 3;

// A node that is down has the position of an empty WAL.
wal::LogPosition get_flush_position(const Json& node) {
  return {node.value("flush_term", Term{0}), parse_lsn(node.value("flush_lsn", "0/0")).value()};
}

// A primary keeps its role while its standbys cannot vote, but it commits nothing.
bool is_blocked_primary(const Json& node) {
  return node.value("primary", Json()) == node["name"] && !node.value("has_lease", true);
}

const Json& get_newest_node(const Json& nodes) {
  return *std::max_element(nodes.begin(), nodes.end(), [](const Json& left, const Json& right) {
    return std::pair(get_flush_position(left), is_blocked_primary(left)) <
           std::pair(get_flush_position(right), is_blocked_primary(right));
  });
}

const Json* find_primary(const Json& nodes) {
  const auto primary = std::find_if(nodes.begin(), nodes.end(), [](const Json& node) {
    return node["role"] == "primary" && !is_blocked_primary(node);
  });
  return primary == nodes.end() ? nullptr : &*primary;
}

// Returns evidence of a running member that has not answered this command, or an empty string. The
// nodes can know members that the local files lack, and reach ones that this machine cannot.
std::string find_hidden_member(const Json& nodes) {
  for (const Json& node : nodes) {
    const std::string name = node["name"];
    if (node["role"] == "down" &&
        (!node["pid"].is_null() || node.value("error", "") == kWrongTokenError)) {
      return fmt::format("{} is running but does not report its status", name);
    }
    for (const char* key : {"primary", "upstream"}) {
      const Json source = node.value(key, Json());
      if (!source.is_null() && std::ranges::none_of(nodes, [&](const Json& other) {
            return other["name"] == source && is_blocked_primary(other);
          })) {
        return fmt::format("{} has the {} {}", name, key, source.get<std::string>());
      }
    }
    for (const Json& member : node.value("members", Json::array())) {
      const std::string member_name = member["name"];
      const Json* entry = find_by_name(nodes, member_name);
      if (member["is_reachable"] && (entry == nullptr || (*entry)["role"] == "down")) {
        return fmt::format("{} is connected to {}", name, member_name);
      }
    }
  }
  return "";
}

// Prints and returns the entries of `cluster`. Throws unless it has no working primary, and every
// member that is known to run has answered.
Json fetch_survivors(const std::vector<NodeLayout>& cluster, std::string_view action) {
  Json status;
  Json nodes;
  wait_until(
      [&] {
        status = fetch_status(cluster);
        nodes = status["clusters"][0]["nodes"];
        return find_primary(nodes) != nullptr || (find_hidden_member(nodes).empty() &&
                                                  std::ranges::none_of(nodes, is_blocked_primary));
      },
      "the nodes to detect failures", make_deadline(kFailureDetectionTimeout));
  print_status_table(status);
  if (const Json* primary = find_primary(nodes)) {
    throw Error(kObjectNotInPrerequisiteState, "cannot {}: {} is the primary", action,
                (*primary)["name"].get<std::string>())
        .with_hint("Use walshift cluster switchover.");
  }
  if (const std::string evidence = find_hidden_member(nodes); !evidence.empty()) {
    throw Error(kObjectNotInPrerequisiteState, "cannot {}: {}", action, evidence)
        .with_hint(
            "Update this copy of the cluster's directory if it is stale, or stop that node.");
  }
  return nodes;
}

void confirm_data_loss(const Json& target, bool accepts_data_loss) {
  fmt::print(
      "\nThe WAL of {} ends at {}. Every commit and slot change after that position will be lost,\n"
      "even if it was acknowledged or delivered to a consumer.\n",
      target["name"].get<std::string>(), target.value("flush_lsn", "its last intact record"));
  std::fflush(stdout);
  if (!accepts_data_loss) {
    throw Error(kObjectNotInPrerequisiteState, "nothing was changed")
        .with_hint("Repeat the command with --accept-data-loss.");
  }
}

// Throws unless `node` belongs to this data directory and has the newest WAL of `nodes`.
void check_forced_primary(const Json& nodes, const NodeLayout& node, std::string_view action) {
  const Json& target = *find_by_name(nodes, node.configuration.node_name);
  const auto make_error = [&](const Json& entry, std::string_view cause) {
    return Error(kObjectNotInPrerequisiteState, "cannot {}: {} {}", action,
                 entry["name"].get<std::string>(), cause);
  };
  check_local_host(node);
  if (target["role"] == "down") {
    if (node.configuration.members.size() >= kMinSelfRepairingMemberCount || !node.has_data()) {
      throw make_error(target, "is down").with_hint("Start every node that still has its data.");
    }
  } else if (!find_node_process(node)) {
    throw make_other_directory_error(node);
  } else if (get_flush_position(target).term == 0) {
    throw make_error(target, "has no data");
  }
  const Json& newest = get_newest_node(nodes);
  if (const auto position = get_flush_position(newest);
      position.term > 0 && position > get_flush_position(target)) {
    throw make_error(newest, target["role"] == "down" ? "is running with data" : "has newer WAL")
        .with_hint("Force that node instead.");
  }
}

// Keeps a node running, and so readable, that could not start again.
void check_running_wal(const Json& target, const Path& directory) {
  if (target["role"] == "down") {
    return;
  }
  const Lsn applied_lsn = parse_lsn(target.value("applied_lsn", "0/0")).value();
  const wal::LogExtent extent =
      wal::inspect_log(node::get_wal_directory(directory),
                       node::read_control(directory).value().checkpoint.redo_lsn);
  if (extent.has_lost_records() && extent.end_lsn < applied_lsn) {
    throw Error(sql_state::kDataCorrupted, "the WAL of {} is corrupt at {}, before its rows at {}",
                target["name"].get<std::string>(), format_lsn(extent.end_lsn),
                format_lsn(applied_lsn))
        .with_hint("Run CHECKPOINT on that node, so that it needs no earlier WAL, and try again.");
  }
}

}  // namespace

void force_primary(const Path& data_directory, std::string_view node_name, bool accepts_data_loss) {
  const NodeLayout node = select_one_node(data_directory, node_name);
  const server::Configuration& configuration = node.configuration;
  check_node_directory_owner(configuration.data_directory);
  const std::string action = fmt::format("force {} to be the primary", configuration.node_name);
  bool drops_members = false;
  {
    const DirectoryLock lock(data_directory);
    const Json nodes =
        fetch_survivors(select_cluster_members(load_nodes(data_directory), {node}), action);
    check_forced_primary(nodes, node, action);
    drops_members = is_non_voter(*find_by_name(nodes, configuration.node_name));
    if (drops_members) {
      fmt::print("\n{} will be the only voter, and the members that are down will be removed.\n",
                 configuration.node_name);
    }
    if (!accepts_data_loss && !drops_members) {
      fmt::print("\nIf a whole zone has survived, --confirm-zone-down may recover with no loss.\n");
    }
    confirm_data_loss(*find_by_name(nodes, configuration.node_name), accepts_data_loss);
    Term highest_term = 0;
    for (const Json& member : nodes) {
      highest_term = std::max(highest_term, member.value("term", Term{0}));
    }
    check_running_wal(*find_by_name(nodes, configuration.node_name), configuration.data_directory);
    stop_node_processes({node});
    const auto own_member = std::ranges::find(configuration.members, configuration.node_name,
                                              &server::MemberConfiguration::name);
    const node::Directory directory(configuration.data_directory, configuration.system_identifier,
                                    own_member->id, node::LockHolder::kCommand);
    // Before the vote changes, so that no interruption leaves a force that the node refuses.
    node::check_recovery_files(directory.get_path());
    replication::force_primary_at_next_start(configuration.data_directory, highest_term);
  }
  try {
    start_cluster(data_directory, {}, node.get_qualified_name(), node.get_host());
  } catch (const Error& error) {
    // The start may have truncated the WAL, so only a forced start can follow.
    throw Error(error).with_hint(fmt::format("{} remains forced. Remove the cause, and start it.",
                                             node.get_qualified_name()));
  }
  if (drops_members) {
    remove_absent_nodes(data_directory, node);
    fmt::print("\n{} is forced. Never start the removed members again.\n",
               node.get_qualified_name());
    return;
  }
  fmt::print("\n{} is forced. Start the members that are down only with empty data directories.\n",
             node.get_qualified_name());
}

void elect_survivor(const Path& data_directory, std::string_view node_name,
                    bool confirms_no_earlier_force) {
  const NodeLayout node = select_one_node(data_directory, node_name);
  const std::string& name = node.configuration.node_name;
  const std::string action = fmt::format("make {} the primary", name);
  const Json nodes =
      fetch_survivors(select_cluster_members(load_nodes(data_directory), {node}), action);
  const Json& target = *find_by_name(nodes, name);
  Json voters = Json::array({target});
  std::ranges::copy_if(
      nodes.begin(), nodes.end(), std::back_inserter(voters),
      [](const Json& other) { return !is_non_voter(other) && !is_demoted(other); });
  if (const Json& newest = get_newest_node(voters);
      get_flush_position(newest) > get_flush_position(target)) {
    throw Error(kObjectNotInPrerequisiteState, "cannot {}: {} has newer WAL", action,
                newest["name"].get<std::string>())
        .with_hint("Force that node instead.");
  }
  // A voter is a standby only if it has run since it last had a primary. So its zone was not down,
  // and no true confirmation has let the other one continue alone.
  if (!confirms_no_earlier_force &&
      std::ranges::none_of(voters.begin(), voters.end(),
                           [](const Json& voter) { return voter["role"] == "standby"; })) {
    throw Error(kObjectNotInPrerequisiteState,
                "cannot {}: the absent voters may have continued alone while these were down",
                action)
        .with_hint(
            "If no absent voter was forced since then, add --confirm-no-earlier-force. "
            "Otherwise start the absent voters, or use --accept-data-loss.");
  }
  try {
    request_leadership(node, "/survivor-election", target.value("term", Term{0}));
  } catch (const Error& error) {
    throw Error(error).with_hint(
        "Every voter of the surviving zone must run, on a machine that has not rebooted since the "
        "cluster last had a primary. Otherwise use --accept-data-loss.");
  }
  fmt::print(
      "\n{} is the primary, and no commit or slot was lost. The absent voters are demoted: until\n"
      "they or their replacements have caught up, new commits are stored only in this zone.\n",
      node.get_qualified_name());
}

void force_election(const Path& data_directory, std::string_view cluster_name,
                    bool accepts_data_loss) {
  constexpr std::string_view kAction = "force an election";
  const std::vector<NodeLayout> cluster =
      select_one_cluster(load_nodes(data_directory), cluster_name);
  const Json nodes = fetch_survivors(cluster, kAction);
  const Json& target = get_newest_node(nodes);
  if (get_flush_position(target).term == 0) {
    throw Error(kObjectNotInPrerequisiteState, "cannot {}: no running node has data", kAction);
  }
  confirm_data_loss(target, accepts_data_loss);
  const NodeLayout node = select_nodes(cluster, target["name"].get<std::string>()).front();
  request_leadership(node, "/force-election", target["term"]);
  fmt::print("{} is the primary.\n", node.get_qualified_name());
}

}  // namespace walshift::cli
