#include "node/creation_markers.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "common/error.h"
#include "common/log.h"

namespace walshift::node {
namespace {

constexpr std::string_view kPrefix = "slot_creation";

// A slot name has only letters, digits and underscores.
Path get_marker_path(const Path& directory, const SlotCreationId& creation) {
  return directory / fmt::format("{}.{}.{}", kPrefix, creation.create_record_lsn, creation.name);
}

}  // namespace

void add_creation_marker(const Path& directory, const SlotCreationId& creation) {
  try {
    const File file(get_marker_path(directory, creation), File::Mode::kOverwrite);
    sync_directory(directory);
  } catch (const Error& error) {
    log_warning("cannot mark the creation of slot \"{}\": {}", creation.name, error.what());
  }
}

void remove_creation_marker(const Path& directory, const SlotCreationId& creation) {
  if (std::filesystem::remove(get_marker_path(directory, creation))) {
    sync_directory(directory);
  }
}

std::vector<SlotCreationId> list_creation_markers(const Path& directory) {
  std::vector<SlotCreationId> creations;
  for (const Path& path : std::vector<Path>(std::filesystem::directory_iterator(directory), {})) {
    const std::vector<std::string> parts = absl::StrSplit(path.filename().native(), '.');
    if (Lsn lsn = kInvalidLsn;
        parts.size() == 3 && parts[0] == kPrefix && absl::SimpleAtoi(parts[1], &lsn)) {
      creations.push_back({parts[2], lsn});
    }
  }
  return creations;
}

}  // namespace walshift::node
