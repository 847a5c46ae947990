#pragma once

#include <string>
#include <vector>

#include "common/file.h"
#include "common/identifiers.h"

namespace walshift::node {

// Identifies one creation of a cluster slot.
struct SlotCreationId {
  std::string name;
  Lsn create_record_lsn = kInvalidLsn;

  auto operator<=>(const SlotCreationId&) const = default;
};

// An empty file in the node's `directory` marks a creation that may take effect although no client
// has been told of its success. The node undoes such creations after a restart.

// Logs a failure, because it only loses that undo.
void add_creation_marker(const Path& directory, const SlotCreationId& creation);

// The removal is durable when it returns.
void remove_creation_marker(const Path& directory, const SlotCreationId& creation);

std::vector<SlotCreationId> list_creation_markers(const Path& directory);

}  // namespace walshift::node
