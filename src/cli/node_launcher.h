#pragma once

#include <sys/types.h>

#include "cli/cluster_layout.h"
#include "cli/directory_guards.h"

namespace walshift::cli {

// Starts nodes as detached processes, each at most once.
class NodeLauncher {
 public:
  // Starts those of `nodes` that have no process, and throws if one that it has started has exited.
  // Call it until the nodes answer: a process that is exiting still counts as running.
  void start_stopped_nodes(const std::vector<NodeLayout>& nodes);

  // Starts those of `nodes` that have no process. `lock` is that of their data directory, and is
  // needed until each has locked its own directory, where other commands look for it.
  void launch_nodes(std::vector<NodeLayout> nodes, const DirectoryLock& lock);

 private:
  std::map<Path, pid_t> children_;  // By configuration_path.
};

}  // namespace walshift::cli
