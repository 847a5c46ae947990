#include "cli/node_launcher.h"

#include "cli/cluster_status.h"
#include "cli/directory_guards.h"
#include "cli/node_process.h"
#include "cli/polling.h"

namespace walshift::cli {
namespace {

void check_startable(const std::vector<NodeLayout>& nodes) {
  for (const NodeLayout& node : nodes) {
    check_local_host(node);
  }
  const Json status = fetch_status(nodes);
  for (const NodeLayout& node : nodes) {
    const Json& entry = get_node_entry(status, node);
    if (entry["role"] != "down" && !find_node_process(node)) {
      throw make_other_directory_error(node);
    }
  }
}

}  // namespace

void NodeLauncher::start_stopped_nodes(const std::vector<NodeLayout>& nodes) {
  std::vector<NodeLayout> stopped_nodes;
  for (const NodeLayout& node : nodes) {
    if (const auto child = children_.find(node.configuration_path); child != children_.end()) {
      check_node_process(node, child->second);
    } else if (!find_node_process(node)) {
      stopped_nodes.push_back(node);
    }
  }
  if (!stopped_nodes.empty()) {
    launch_nodes(stopped_nodes,
                 DirectoryLock(nodes.front().configuration_path.parent_path().parent_path()));
  }
}

void NodeLauncher::launch_nodes(std::vector<NodeLayout> nodes, const DirectoryLock& /*lock*/) {
  std::erase_if(nodes, [](const NodeLayout& node) { return find_node_process(node).has_value(); });
  check_startable(nodes);
  for (const NodeLayout& node : nodes) {
    children_[node.configuration_path] = start_node_process(node);
  }
  for (const NodeLayout& node : nodes) {
    wait_until(
        [&] {
          check_node_process(node, children_[node.configuration_path]);
          return find_node_process(node).has_value();
        },
        node.get_qualified_name() + " to start");
  }
}

}  // namespace walshift::cli
