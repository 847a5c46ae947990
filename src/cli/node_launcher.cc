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
  if (stopped_nodes.empty()) {
    return;
  }
  // Held until each new process has locked its directory, where other commands look for it.
  const DirectoryLock lock(nodes.front().configuration_path.parent_path().parent_path());
  std::erase_if(stopped_nodes,
                [](const NodeLayout& node) { return find_node_process(node).has_value(); });
  check_startable(stopped_nodes);
  for (const NodeLayout& node : stopped_nodes) {
    children_[node.configuration_path] = start_node_process(node);
  }
  for (const NodeLayout& node : stopped_nodes) {
    wait_until(
        [&] {
          check_node_process(node, children_[node.configuration_path]);
          return find_node_process(node).has_value();
        },
        node.get_qualified_name() + " to start");
  }
}

}  // namespace walshift::cli
